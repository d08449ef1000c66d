"""The Java client behind the common interface. It retries each call on all HTTP nodes."""

import json
import subprocess
import threading
from collections.abc import Generator
from concurrent.futures import Future
from itertools import count
from pathlib import Path

from audit.record import JsonObject
from audit.recording.cluster import Cluster, Identity, ProcedureError, Timeouts

CLIENT_TIMEOUT_S = 3
# The JVM shares its CPUs with the nodes, whose delivery gaps are measured.
JVM_FLAGS = ("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")


class JavaBridge:
    """One JVM for all calls. It exits once its standard input is closed."""

    def __init__(self, classpath: str) -> None:
        source = Path(__file__).with_name("JavaBridge.java")
        self._process = subprocess.Popen(
            ["java", *JVM_FLAGS, "-cp", classpath, source],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._lock = threading.Lock()
        self._request_ids = count()
        self._answers: dict[int, Future[JsonObject]] = {}
        threading.Thread(target=self._read_answers, daemon=True).start()

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def allocate_id(self) -> int:
        return next(self._request_ids)

    def _read_answers(self) -> None:
        for line in self._process.stdout or ():
            # The JVM also prints its warnings here.
            if line.startswith("{"):
                answer = json.loads(line)
                self._answers.pop(answer["id"]).set_result(answer)

    def call_method(self, request: JsonObject) -> list[JsonObject]:
        request_id = self.allocate_id()
        future = self._answers[request_id] = Future()
        try:
            with self._lock:
                print(
                    json.dumps(request | {"id": request_id}), file=self._process.stdin, flush=True
                )
            answer = future.result(Timeouts.procedure_s)
        except OSError as error:
            raise ProcedureError(f"no answer to Java's {request['method']}: {error!r}") from error
        if "error" in answer:
            raise ProcedureError(f"Java's {request['method']} has thrown {answer['error']}")
        return list(answer["rows"])


class JavaInterface:
    """Opens another client whenever the HTTP nodes or the credentials change."""

    def __init__(self, identity: Identity, cluster: Cluster, bridge: JavaBridge) -> None:
        self.identity = identity
        self.endpoint = "Java"
        self._cluster = cluster
        self._bridge = bridge

    def _describe_client(self) -> JsonObject:
        nodes = self._cluster.read_nodes("http").values()
        names = ("certificate.pem", "private-key.pem")
        return {
            "addresses": [f"https://{node['http_address']}" for node in nodes],
            "directory": str(self.identity.directory),
            "file_times": [(self.identity.directory / name).stat().st_mtime_ns for name in names],
            "timeout_s": CLIENT_TIMEOUT_S,
        }

    def _call_method(self, method: str, **arguments: object) -> list[JsonObject]:
        request = {"client": self._describe_client(), "method": method, **arguments}
        return self._bridge.call_method(request)

    def submit_postings(self, postings: list[JsonObject]) -> list[JsonObject]:
        outcomes = self._call_method("submit", postings=postings)
        return outcomes or [{"status": "not_sent"}] * len(postings)

    def look_up_ids(
        self, owner_id: int, transaction_ids: list[str], date: str | None
    ) -> list[JsonObject]:
        fields: JsonObject = {"transaction_id_date": date} if date else {}
        if owner_id != self.identity.client_id:
            fields["client_id"] = owner_id
        return self._call_method("look_up", transaction_ids=transaction_ids, fields=fields)

    def read_balances(self, accounts: list[int], min_position: int | None) -> list[JsonObject]:
        """The client has no parameter for a `min_position`."""
        return [] if min_position else self._call_method("balances", accounts=accounts)

    def list_accounts(self, accounts: range) -> list[JsonObject]:
        return [row for row in self._call_method("accounts") if int(row["account"]) in accounts]

    def read_statement(self, account: int, bounds: JsonObject, page_size: int) -> list[JsonObject]:
        """The client has no parameter for a `page_size`."""
        return self._call_method("statement", account=account, bounds=bounds)

    def stream_lines(
        self, from_position: int, epoch: int, follow: bool, timeout_s: float
    ) -> Generator[JsonObject, None, None]:
        """A silent stream ends after `CLIENT_TIMEOUT_S`."""
        request = {"client": self._describe_client(), "subscription": self._bridge.allocate_id()}
        start = {"from": from_position, "epoch": epoch, "follow": follow}
        if not self._bridge.call_method(request | start | {"method": "subscribe"}):
            return
        try:
            while lines := self._bridge.call_method(request | {"method": "receive"}):
                yield from lines
                if lines[-1]["type"] != "progress":
                    return
        finally:
            self._bridge.call_method(request | {"method": "close"})
