"""Write a cluster with an earlier release, upgrade it by the changelog, and compare all answers."""

import argparse
import json
import logging
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
import uuid
from contextlib import ExitStack
from itertools import zip_longest
from pathlib import Path
from random import Random

from audit.faults.local_cluster import REGIONS, LocalCluster, add_node_keys
from audit.record import JsonObject, Record
from audit.recording.cluster import (
    Cluster,
    ProcedureError,
    parse_json_lines,
    retry_until_success,
    wait_until_ready,
)
from audit.recording.postings import EXPIRY_HORIZON_MS

BANK_IDS = (1, 2, 3)
ACCOUNTS = [bank_id * 10 + index for bank_id in (0, *BANK_IDS) for index in range(1, 5)]
ROW_COUNT = 3000
TRIMMING_TIMEOUT_S = 240
Rows = dict[str, list[JsonObject]]


def generate_rows(rng: Random, bank_id: int, count: int) -> list[JsonObject]:
    """Return transfers of which many are rejected. Some have UUIDv7 IDs beside the horizon."""

    def generate_leg() -> JsonObject:
        debit, credit = (bank_id * 10 + index for index in rng.sample(range(1, 5), 2))
        # The banks submit in turn, so frequent payments to others would exhaust each one's limits.
        credit = rng.choice(ACCOUNTS[4:]) if rng.random() < 0.002 else credit
        return {"debit": debit, "credit": credit, "amount": rng.randrange(1000)}

    rows = []
    for _ in range(count):
        row = {"transaction_id": f"p{rng.getrandbits(60):x}", "memo": f"m{rng.randrange(100)}"}
        if rng.random() < 0.1:
            time_ms = EXPIRY_HORIZON_MS + rng.choice((-1, 0))
            bits = time_ms << 80 | 7 << 76 | 2 << 62 | rng.getrandbits(62)
            row["transaction_id"] = str(uuid.UUID(int=bits))
        operation = {"operation": "transfer", **generate_leg()}
        if rng.random() < 0.1:
            operation = {"operation": "multi_transfer", "legs": [generate_leg(), generate_leg()]}
        rows.append(row | operation)
    return rows


def format_rows(rows: list[JsonObject]) -> str:
    return "".join(json.dumps(row) + "\n" for row in rows)


def read_answers(cluster: Cluster, client: str, rows: list[JsonObject], *command: str) -> Rows:
    """Repeat `command` with `rows` as its input until each has a conclusive answer."""

    def run_once() -> list[JsonObject]:
        flags = ("--client", client, "--format", "jsonl")
        process = cluster.run_command(*command, *flags, stdin=format_rows(rows))
        answers = parse_json_lines(process.stdout)
        statuses = ("conflict", "too_old", "expired")
        open_answers = [a for a in answers if not a.get("result") and a["status"] not in statuses]
        if open_answers or len(answers) != len(rows):
            raise ProcedureError(f"{command} of {client}: {open_answers[:3]} {process.stderr}")
        return answers

    return {f"{command[0]} of {client}": retry_until_success(run_once)}


class UpgradeRun:
    def __init__(self, local: LocalCluster, history: str, rng: Random) -> None:
        self.local, self.cluster = local, local.cluster
        self.history = history
        self.rng = rng
        self.old_binary = local.cluster.binary
        version = subprocess.check_output([self.old_binary, "--version"], text=True).split()[1]
        self.is_first_release = version == "0.1.0"
        self.rows_by_client: Rows = {}
        self.first_answers: Rows = {}

    def start_cluster(self) -> None:
        options: dict[str, object] = {"history": self.history, "lane-node-count": 3}
        options |= {"lane-count": 6, "replica-count": 3, "bank-count": len(BANK_IDS)}
        options |= {"dir": self.cluster.file.parent, "regions": ",".join(REGIONS)}
        options |= {"addresses": self.local.allocate_addresses(6), "log-retention-s": 1}
        options |= {"snapshot-interval-s": 4, "checkpoint-interval-s": 2}
        if self.history == "archive":
            self.local.archive_directory.mkdir()
            options["archive-url"] = self.local.archive_directory
        self.local.run_init(options)
        self.local.start_founding_nodes()
        openings: list[JsonObject] = [
            {"transaction_id": f"open-{owner}", "operation": "open_accounts", "owner": owner}
            | {"first": owner * 10 + 1, "count": 4, "overdraft_limit": 2000}
            for owner in (0, *BANK_IDS)
        ]
        self.submit_rows("operator", openings)

    def submit_rows(self, client: str, rows: list[JsonObject]) -> list[JsonObject]:
        self.rows_by_client.setdefault(client, []).extend(rows)
        (answers,) = read_answers(self.cluster, client, rows, "submit", *self.flags).values()
        self.first_answers.setdefault(client, []).extend(answers)
        return answers

    @property
    def flags(self) -> tuple[str, ...]:
        is_unordered = self.is_first_release and self.cluster.binary == self.old_binary
        return () if is_unordered else ("--unordered",)

    def submit_business_day(self, row_count: int) -> None:
        for bank_id in BANK_IDS:
            self.submit_rows(f"bank-{bank_id}", generate_rows(self.rng, bank_id, row_count))
        year = 1970 + len(self.rows_by_client["operator"]) // 2
        interest = {"rate_ppb": 10**7, "business_date": f"{year}-01-01", "funding_account": 1}
        limit = {"account": self.rng.choice(ACCOUNTS), "overdraft_limit": self.rng.randrange(4000)}
        rows = [
            {"transaction_id": f"interest-{year}", "operation": "interest_run", **interest},
            {"transaction_id": f"limit-{year}", "operation": "set_limit", **limit},
        ]
        self.submit_rows("operator", rows)

    def wait_for_trimming(self) -> None:
        def require_trimmed_logs() -> None:
            status = json.loads(self.cluster.run_command("status", "--json").stdout)
            if min(lane["first_index"] or 0 for lane in status["lanes"]) <= 1:
                self.submit_rows("bank-1", generate_rows(self.rng, 1, 100))
                raise ProcedureError("not every lane has trimmed its log")

        retry_until_success(require_trimmed_logs, TRIMMING_TIMEOUT_S)

    def collect_answers(self, rows_by_client: Rows, last_position: int | None = None) -> Rows:
        """Without `last_position`, read the whole order and the balances at its end."""
        answers: Rows = {}
        for client, rows in rows_by_client.items():
            answers |= read_answers(self.cluster, client, rows, "submit", *self.flags)
            answers |= read_answers(self.cluster, client, rows, "lookup")
            changed_rows = [row | {"memo": "changed"} for row in rows[::10]]
            conflicts = read_answers(self.cluster, client, changed_rows, "submit", *self.flags)
            answers |= {f"conflicting {name}": value for name, value in conflicts.items()}
            bound = ("--no-follow",) if last_position is None else ("--to", str(last_position))
            if self.history != "discard":
                answers[f"tail of {client}"] = self.read_rows(
                    "tail", "--from", "0", *bound, "--client", client
                )
            if self.is_first_release and self.history != "discard" and client != "operator":
                # By step 10 of 0.2.0, a bank skips these rows, which 0.1.0 did not send it.
                answers[f"tail of {client}"] = [
                    row
                    for row in answers[f"tail of {client}"]
                    if row["operation"] not in ("open_accounts", "set_limit")
                ]
        if not self.is_first_release:
            bounds = () if last_position is None else ("--to", str(last_position))
            answers["statements"] = self.read_rows("statement", *bounds)
        if last_position is None:
            answers["balances"] = self.read_rows("balance", *map(str, ACCOUNTS))
        return answers

    def read_rows(self, *command: str) -> list[JsonObject]:
        return parse_json_lines(self.cluster.run_until_success(*command, "--format", "jsonl"))

    def upgrade_cluster(self, binary: Path, stop_signal: signal.Signals) -> None:
        """Follow the changelog's steps of all later releases, with one stop."""
        local, names = self.local, list(self.cluster.read_nodes())
        local.signal_nodes(names, stop_signal)
        for name in names:
            if stop_signal == signal.SIGTERM:
                local.wait_for_clean_exit(name)
            else:
                local.kill_nodes([name])
            local.disks[name].save_files()
        if self.is_first_release:
            text = self.cluster.file.read_text()
            for name in self.cluster.read_nodes("replica"):
                text = add_node_keys(text, name, "statements = true")
            local.write_revision(text)
        self.cluster.binary = binary
        if self.history != "archive":
            os.environ["LANECAST_PREVIOUS_STATE_MACHINE"] = "ledger"
        local.start_nodes(names)
        os.environ.pop("LANECAST_PREVIOUS_STATE_MACHINE", None)
        wait_until_ready(self.cluster, Record())
        self.cluster.run_until_success("set-id-policy", "uuid-v7", *BANK_IDS)

    def require_hold_result(self, expected_result: str) -> None:
        row = {"transaction_id": f"hold-{expected_result}", "operation": "reserve", "amount": 1}
        row |= {"debit": 2, "credit": 11, "hold": 1, "timeout_ms": 10**9}
        limit = {"transaction_id": "limit", "operation": "set_limit", "account": 2}
        self.submit_rows("operator", [limit | {"overdraft_limit": 10**6}])
        (answer,) = self.submit_rows("operator", [row])
        if answer["result"] != expected_result:
            raise ProcedureError(f"{expected_result=}: {answer}")

    def replace_all_disks(self) -> None:
        for name in self.cluster.read_nodes():
            self.local.kill_nodes([name])
            self.local.start_empty_nodes([name])
            wait_until_ready(self.cluster, Record())


def compare_answers(phase: str, expected_answers: Rows, actual_answers: Rows) -> None:
    """A later release may add fields."""
    for name, actual_rows in actual_answers.items():
        for expected, actual in zip_longest(expected_answers[name], actual_rows):
            if not (expected and actual and expected.items() <= actual.items()):
                raise ProcedureError(f"{phase}: {name}: {expected=}, {actual=}")
    counts = {re.sub(r" of .*", "", name): 0 for name in actual_answers}
    for name, rows in actual_answers.items():
        counts[re.sub(r" of .*", "", name)] += len(rows)
    logging.info(f"{phase}: equal answers: {counts}")


def compare_first_answers(run: UpgradeRun, answers: Rows) -> None:
    """Each retry has the first answer's position and result, unless its ID has expired."""
    for client, first_answers in run.first_answers.items():
        for first, retry in zip(first_answers, answers[f"submit of {client}"], strict=True):
            is_expired = first["transaction_id"].replace("-", "") < f"{EXPIRY_HORIZON_MS:012x}"
            expected = ("duplicate", first.get("position"), first.get("result"))
            actual = (retry["status"], retry.get("position"), retry.get("result"))
            if actual != (("too_old", None, None) if is_expired else expected):
                raise ProcedureError(f"{first=}, {retry=}")


def check_upgrade(run: UpgradeRun, binary: Path, stop_signal: signal.Signals) -> None:
    run.start_cluster()
    run.submit_business_day(ROW_COUNT)
    run.cluster.run_until_success("expire-ids", "--before", "2020-01-01T00:00:00Z")
    if run.history != "keep":
        run.wait_for_trimming()
    run.submit_business_day(ROW_COUNT // 10)
    old_rows = {client: list(rows) for client, rows in run.rows_by_client.items()}
    expected = run.collect_answers(old_rows)
    compare_first_answers(run, expected)
    last_position = expected["balances"][0]["position"] - 1
    run.upgrade_cluster(binary, stop_signal)
    compare_answers("after the upgrade", expected, run.collect_answers(old_rows))
    run.require_hold_result("malformed_operation")
    run.cluster.run_until_success("upgrade", "finalize")
    run.require_hold_result("posted")
    run.submit_business_day(ROW_COUNT // 10)
    compare_answers("after finalize", expected, run.collect_answers(old_rows, last_position))
    if not run.is_first_release:
        run.cluster.binary = run.old_binary
        answers = run.collect_answers(old_rows, last_position)
        compare_answers("with the earlier client", expected, answers)
        run.cluster.binary = binary
    all_expected = run.collect_answers(run.rows_by_client)
    compare_first_answers(run, all_expected)
    run.replace_all_disks()
    compare_answers("with new disks", all_expected, run.collect_answers(run.rows_by_client))
    if run.history == "archive":
        run.cluster.run_until_success("verify", "--to", all_expected["balances"][0]["position"] - 1)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m audit.release_upgrade",
        description=__doc__,
        epilog="Exits with 1 if an answer differs or a step fails, and 2 if it cannot run.",
    )
    parser.add_argument("old_binary", type=Path, help="that of 0.1.0, 0.2.0 or 0.3.0")
    parser.add_argument("binary", type=Path)
    parser.add_argument("--history", choices=("keep", "archive", "discard"), default="keep")
    parser.add_argument("--kill", action="store_true", help="stop the old nodes with SIGKILL")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="lanecast-upgrade-")).resolve()
    logging.info(f"Writing the cluster and the logs to {directory}")
    try:
        with ExitStack() as cleanup:
            local = LocalCluster(arguments.old_binary.resolve(), directory, False, cleanup)
            run = UpgradeRun(local, arguments.history, Random(arguments.seed))
            stop_signal = signal.SIGKILL if arguments.kill else signal.SIGTERM
            check_upgrade(run, arguments.binary.resolve(), stop_signal)
    except ProcedureError as error:
        print(f"FAILED: {error}")
        return 1
    shutil.rmtree(directory)
    print("ok: every answer is unchanged")
    return 0


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        sys.exit(2)
