"""A cluster as its operator sees it: the cluster file, credentials and commands."""

import json
import re
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import TypeVar

from audit.record import Epoch, JsonObject, Procedure, Record, StateSample

T = TypeVar("T")


class Timeouts:
    """A bulk load raises `procedure_s`, because its procedures copy a hundred times the data."""

    procedure_s: float = 45


class ProcedureError(Exception):
    """The cluster has not done what its documentation says."""


def retry_until_success(function: Callable[[], T], timeout_s: float = 0) -> T:
    """Call `function` until it raises no ProcedureError, for at least `Timeouts.procedure_s`."""
    deadline_s = time.monotonic() + max(timeout_s, Timeouts.procedure_s)
    while True:
        try:
            return function()
        except ProcedureError:
            if time.monotonic() > deadline_s:
                raise
        time.sleep(0.2)


@contextmanager
def record_procedure(record: Record, name: str) -> Iterator[None]:
    """Record whether the block completes, and suppress its ProcedureError."""
    try:
        yield
    except ProcedureError as error:
        record.procedures.append(Procedure(name, str(error)))
    else:
        record.procedures.append(Procedure(name, None))


def parse_json_lines(text: str) -> list[JsonObject]:
    return [json.loads(line) for line in text.splitlines()]


@dataclass(frozen=True)
class Identity:
    client_id: int
    directory: Path


@dataclass
class Cluster:
    """`binary` runs the commands of the operator and of the clients."""

    binary: Path
    file: Path

    def read_config(self) -> JsonObject:
        return tomllib.loads(self.file.read_text())

    def read_nodes(self, role: str | None = None) -> dict[str, JsonObject]:
        nodes = self.read_config()["nodes"]
        return {node["name"]: node for node in nodes if role is None or role in node["roles"]}

    def read_epochs(self) -> list[Epoch]:
        restores = self.read_config().get("restores", [])
        return [Epoch(restore["epoch"], restore["first_position"]) for restore in restores]

    def read_current_epoch(self) -> int:
        return max((epoch.epoch for epoch in self.read_epochs()), default=0)

    def load_identity(self, name: str) -> Identity:
        directory = self.file.parent / "clients" / name
        certificate = ssl.PEM_cert_to_DER_cert((directory / "certificate.pem").read_text())
        match = re.search(rb"lanecast://[0-9a-f]+/client/(\d+)/", certificate)
        if not match:
            raise ValueError(f"the certificate in {directory} has no client URI")
        return Identity(int(match[1]), directory)

    def build_command(self, *arguments: object) -> list[str]:
        return [str(part) for part in (self.binary, *arguments, "--cluster", self.file)]

    def run_command(self, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = self.build_command(*arguments)
        try:
            return subprocess.run(
                command, input=stdin, capture_output=True, text=True, timeout=Timeouts.procedure_s
            )
        except subprocess.TimeoutExpired as error:
            raise ProcedureError(str(error)) from error

    def run_until_success(self, *arguments: object, stdin: str = "") -> str:
        """Repeat a command until it exits with 0, and return its standard output."""

        def run_once() -> str:
            process = self.run_command(*arguments, stdin=stdin)
            if process.returncode != 0:
                output = (process.stdout + process.stderr)[-2000:]
                raise ProcedureError(f"{arguments} exited with {process.returncode}: {output}")
            return process.stdout

        return retry_until_success(run_once)


def record_hashes(record: Record, source: str, state: JsonObject) -> None:
    for kind in ("chain_hash", "state_digest"):
        if state.get(kind):
            record.state_samples.append(StateSample(source, state["position"], kind, state[kind]))


def sample_status(cluster: Cluster, record: Record) -> JsonObject:
    """Return the report of `lanecast status`, and record the replicas' hashes."""
    process = cluster.run_command("status", "--json")
    if not process.stdout:
        raise ProcedureError(f"status printed no report: {process.stderr}")
    status: JsonObject = json.loads(process.stdout)
    for node in status["nodes"]:
        replica = node["roles"].get("replica") or {}
        record_hashes(record, node["name"], replica)
        if replica.get("halt_reason") or replica.get("differing_peers"):
            record.divergences.append(f"{node['name']}: {replica}")
        if replica.get("snapshots", {}).get("transfer_count"):
            record.add_note("a replica caught up from the snapshot of a peer")
    if any((lane["first_index"] or 0) > 1 for lane in status["lanes"]):
        record.add_note("lanes trimmed their logs")
    return status


def require_compressed_batches(cluster: Cluster) -> None:
    """Fail unless a running lane node has stored fewer bytes than its batches have."""
    for node in cluster.read_nodes("lane").values():
        if "metrics_address" not in node:
            continue
        with (
            suppress(OSError),
            closing(HTTPConnection(node["metrics_address"], timeout=5)) as connection,
        ):
            connection.request("GET", "/metrics")
            metrics = connection.getresponse().read().decode()
            record_bytes, stored_bytes = (
                sum(
                    map(
                        float,
                        re.findall(rf"(?m)^lanecast_lane_{kind}_bytes_total\S* (\S+)", metrics),
                    )
                )
                for kind in ("record", "stored")
            )
            if 0 < stored_bytes < record_bytes:
                return
    raise ProcedureError("no lane node has stored_bytes below record_bytes")


def wait_until_ready(cluster: Cluster, record: Record) -> None:
    def require_readiness() -> None:
        status = sample_status(cluster, record)
        if not (status["is_ready"] and status["is_healthy"]):
            reasons = {
                f"{node['name']}/{role}": reason
                for node in status["nodes"]
                for role, state in node["roles"].items()
                if (reason := (state or {}).get("not_ready_reason", "no answer"))
            }
            raise ProcedureError(f"the cluster is not ready: {reasons}, merge={status['merge']}")

    retry_until_success(require_readiness)
