"""The HTTP API and the command line behind one interface. Neither repeats a submission."""

import json
import re
import ssl
import subprocess
import threading
from collections.abc import Generator
from contextlib import closing, suppress
from http import HTTPStatus
from http.client import HTTPException, HTTPSConnection
from typing import Protocol
from urllib.parse import urlencode

from audit.record import JsonObject
from audit.recording.cluster import Cluster, Identity, parse_json_lines

HTTP_TIMEOUT_S = 15
RESTORE_ERROR_PATTERN = re.compile(rb"from position (\d+) on, and resume there with epoch=(\d+)")


class Interface(Protocol):
    """A read that fails returns nothing."""

    identity: Identity
    endpoint: str

    def submit_postings(self, postings: list[JsonObject]) -> list[JsonObject]:
        """Return one outcome per posting."""

    def look_up_ids(
        self, owner_id: int, transaction_ids: list[str], date: str | None
    ) -> list[JsonObject]: ...

    def read_balances(self, accounts: list[int], min_position: int | None) -> list[JsonObject]:
        """Return one object per account, each with `position`."""

    def list_accounts(self, accounts: range) -> list[JsonObject]:
        """Return the readable accounts among `accounts`, in the form of `read_balances`."""

    def read_statement(self, account: int, bounds: JsonObject, page_size: int) -> list[JsonObject]:
        """Return all pages in the HTTP API's form."""

    def stream_lines(
        self, from_position: int, epoch: int, follow: bool, timeout_s: float
    ) -> Generator[JsonObject, None, None]:
        """Yield lines in the HTTP API's form. A silent stream ends after at most `timeout_s`."""


class HttpInterface:
    """Keeps its connection between requests, so that a revocation meets open connections."""

    def __init__(self, identity: Identity, node: JsonObject) -> None:
        self.identity = identity
        self.endpoint: str = node["name"]
        self._address: str = node["http_address"]
        self._connection: HTTPSConnection | None = None

    def _open_connection(self, timeout_s: float) -> HTTPSConnection:
        directory = self.identity.directory
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "certificate.pem", directory / "private-key.pem")
        connection = HTTPSConnection(self._address, timeout=timeout_s, context=context)
        connection.connect()
        return connection

    def _send_request(self, path: str, body: JsonObject | None = None) -> JsonObject:
        try:
            connection = self._connection or self._open_connection(HTTP_TIMEOUT_S)
        except OSError:
            return {"status": "not_sent"}
        self._connection = None
        try:
            if body is None:
                connection.request("GET", path)
            else:
                headers = {"Content-Type": "application/json"}
                connection.request("POST", path, json.dumps(body).encode(), headers)
            response = connection.getresponse()
            answer: JsonObject = json.loads(response.read())
        except (OSError, HTTPException):
            connection.close()
            return {"status": "unknown"}
        self._connection = None if response.will_close else connection
        return answer

    def submit_postings(self, postings: list[JsonObject]) -> list[JsonObject]:
        if len(postings) == 1:
            return [self._send_request("/v1/transactions", postings[0])]
        answer = self._send_request("/v1/batches", {"transactions": postings})
        if "index" in answer:
            # The invalid postings have kept the others from being submitted.
            indexes = {error["index"] for error in (answer, *answer.get("further_errors", ()))}
            others = [posting for index, posting in enumerate(postings) if index not in indexes]
            outcomes = iter(self.submit_postings(others) if others else ())
            return [answer if i in indexes else next(outcomes) for i in range(len(postings))]
        return list(answer.get("outcomes", [answer] * len(postings)))

    def look_up_ids(
        self, owner_id: int, transaction_ids: list[str], date: str | None
    ) -> list[JsonObject]:
        body: JsonObject = {"transaction_ids": transaction_ids}
        if date:
            body["transaction_id_date"] = date
        if owner_id != self.identity.client_id:
            body["client_id"] = owner_id
        return list(self._send_request("/v1/lookups", body).get("answers", []))

    def read_balances(self, accounts: list[int], min_position: int | None) -> list[JsonObject]:
        path = f"/v1/balances?timeout_ms=2000&accounts={','.join(map(str, accounts))}"
        if min_position is not None:
            path += f"&min_position={min_position}"
        answer = self._send_request(path)
        return [entry | {"position": answer["position"]} for entry in answer.get("balances", [])]

    def list_accounts(self, accounts: range) -> list[JsonObject]:
        answer = self._send_request(f"/v1/accounts?from={accounts.start}&limit={len(accounts)}")
        entries = [e for e in answer.get("accounts", []) if int(e["account"]) in accounts]
        return [entry | {"position": answer["position"]} for entry in entries]

    def read_statement(self, account: int, bounds: JsonObject, page_size: int) -> list[JsonObject]:
        pages = []
        query = urlencode({"account": account, "limit": page_size, **bounds})
        while query:
            page = self._send_request(f"/v1/statement?{query}")
            if "entries" not in page:
                return []
            pages.append(page)
            query = page["next"]
        return pages

    def stream_lines(
        self, from_position: int, epoch: int, follow: bool, timeout_s: float
    ) -> Generator[JsonObject, None, None]:
        path = f"/v1/stream?from={from_position}&epoch={epoch}&follow={json.dumps(follow)}"
        with (
            suppress(OSError, HTTPException),
            closing(self._open_connection(timeout_s)) as connection,
        ):
            connection.request("GET", path)
            with connection.getresponse() as response:
                if response.status == HTTPStatus.OK:
                    yield from (json.loads(line) for line in response if line.endswith(b"\n"))
                elif response.status == HTTPStatus.PRECONDITION_FAILED:
                    yield json.loads(response.read()) | {"type": "error"}


class CommandLineInterface:
    """Starts a new process for each call."""

    def __init__(self, identity: Identity, cluster: Cluster, region: str, timeout_s: int) -> None:
        self.identity = identity
        self.endpoint = f"command line in {region}"
        self._cluster = cluster
        self._flags = (
            *("--credentials", identity.directory, "--region", region),
            *("--timeout", timeout_s, "--format", "jsonl"),
        )

    def _run_command(self, *arguments: object, stdin: str = "") -> list[JsonObject]:
        process = self._cluster.run_command(*arguments, *self._flags, stdin=stdin)
        return parse_json_lines(process.stdout)

    def submit_postings(self, postings: list[JsonObject]) -> list[JsonObject]:
        text = "".join(json.dumps(posting) + "\n" for posting in postings)
        outcomes = self._run_command("submit", "--unordered", stdin=text)
        return outcomes + [{"status": "unknown"}] * (len(postings) - len(outcomes))

    def look_up_ids(
        self, owner_id: int, transaction_ids: list[str], date: str | None
    ) -> list[JsonObject]:
        flags = [] if owner_id == self.identity.client_id else [f"--owner={owner_id}"]
        flags += [f"--id-date={date}"] if date else []
        return self._run_command("lookup", *flags, *transaction_ids)

    def read_balances(self, accounts: list[int], min_position: int | None) -> list[JsonObject]:
        flags = () if min_position is None else ("--min-position", min_position)
        return self._run_command("balance", *flags, *accounts)

    def list_accounts(self, accounts: range) -> list[JsonObject]:
        return [entry for entry in self._run_command("accounts") if entry["account"] in accounts]

    def read_statement(self, account: int, bounds: JsonObject, page_size: int) -> list[JsonObject]:
        """The command joins its pages, and has no `page_size`."""
        flags = [f"--{name}={value}" for name, value in bounds.items()]
        process = self._cluster.run_command("statement", account, *flags, *self._flags)
        if process.returncode != 0:
            return []
        opening, *entries, closing_row = parse_json_lines(process.stdout)
        page = {
            "start_position": opening["position"],
            "end_position": closing_row["position"],
            "opening_balance": opening["balance"],
            "closing_balance": closing_row["balance"],
            "entries": entries,
        }
        return [page]

    def stream_lines(
        self, from_position: int, epoch: int, follow: bool, timeout_s: float
    ) -> Generator[JsonObject, None, None]:
        flags = self._flags if follow else (*self._flags, "--no-follow")
        command = self._cluster.build_command(
            "tail", "--from", from_position, "--epoch", epoch, *flags
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as tail:
            timer = threading.Timer(timeout_s, tail.kill)
            timer.start()
            try:
                for line in tail.stdout or ():
                    # A kill truncates the last line, and a failure appends one that is not JSON.
                    if line.startswith(b"{") and line.endswith(b"}\n"):
                        row = json.loads(line)
                        yield row | {"type": "transaction", "next_position": row["position"] + 1}
                    elif match := RESTORE_ERROR_PATTERN.search(line):
                        position, resume_epoch = map(int, match.groups())
                        yield {
                            "type": "error",
                            "resume_position": position,
                            "resume_epoch": resume_epoch,
                        }
                if tail.wait() == 0:
                    yield {"type": "end"}
            finally:
                timer.cancel()
                tail.kill()
