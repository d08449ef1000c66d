"""What a fault or an operator procedure works with."""

import logging
import threading
import time
from dataclasses import dataclass
from random import Random

from audit.checking.availability import find_missing_answers
from audit.checking.rules import Rule
from audit.faults.local_cluster import LocalCluster
from audit.record import Fault
from audit.recording.cluster import ProcedureError, retry_until_success, wait_until_ready
from audit.recording.load import Recorder

# Longer than the 2 s of P4, so that a stall for the whole fault is a violation.
FAULT_DURATION_S = 2.4


@dataclass
class Context:
    local: LocalCluster
    recorder: Recorder
    rng: Random
    # Held while a step needs all nodes to keep the same revision of the cluster file.
    revision_lock: threading.Lock

    def choose_node(self, *roles: str) -> str:
        cluster = self.local.cluster
        return self.rng.choice([name for role in roles for name in cluster.read_nodes(role)])

    def choose_lane_members(self) -> list[str]:
        """Return the members of one lane, in random order."""
        members = self.rng.choice(self.local.read_lane_members())
        return self.rng.sample(members, len(members))

    def hold_fault(
        self,
        description: str,
        nodes: list[str],
        rule: Rule | None,
        start_s: float | None = None,
        duration_s: float = FAULT_DURATION_S,
    ) -> None:
        """Wait until `duration_s` after `start_s`, by default now, and record the interval."""
        logging.info(f"    {description}: {', '.join(nodes)}")
        start_s = start_s or time.monotonic()
        time.sleep(max(0, start_s + duration_s - time.monotonic()))
        fault = Fault(description, nodes, start_s, time.monotonic(), rule.name if rule else None)
        self.recorder.record.faults.append(fault)

    def run_operator_command(self, *arguments: object) -> str:
        logging.info(f"    lanecast {' '.join(map(str, arguments))}")
        return self.local.cluster.run_until_success(*arguments)

    def wait_for_revision(self) -> None:
        self.local.cluster.run_until_success("node", "wait", "--timeout", 3)

    def wait_until_ready(self) -> None:
        try:
            wait_until_ready(self.local.cluster, self.recorder.record)
        finally:
            self.local.require_running_nodes()

    def wait_for_new_commit(self) -> None:
        """Wait until a posting that is submitted from now on is ordered."""
        start_s = time.monotonic()

        def require_commit() -> None:
            attempts = self.recorder.record.submissions[-2000:]
            if not any(a.status == "ordered" and a.start_s > start_s for a in attempts):
                raise ProcedureError("nothing is ordered although every lane has a majority")

        retry_until_success(require_commit)

    def wait_for_coverage(self) -> None:
        """Wait until the running load has recorded an answer of every kind."""

        def require_coverage() -> None:
            if descriptions := list(find_missing_answers(self.recorder.record)):
                raise ProcedureError("; ".join(descriptions))

        retry_until_success(require_coverage)
