"""The operator's procedures that stop no node, and so can run beside any fault."""

import logging
import shutil
import time
from datetime import UTC, datetime
from math import inf

from audit.faults.context import Context
from audit.faults.local_cluster import BANK_NAMES
from audit.record import OPERATOR_ID, DatePolicy, Denial, IdExpiry
from audit.recording.cluster import (
    ProcedureError,
    parse_json_lines,
    record_hashes,
    retry_until_success,
)
from audit.recording.load import Load
from audit.recording.postings import EXPIRY_HORIZON_MS

DENIAL_DURATION_S = 2


def _change_access(context: Context, *arguments: str) -> float:
    """Return the time of success. The lock is free between attempts, which need every node."""
    logging.info(f"    lanecast {' '.join(arguments)}")

    def run_once() -> float:
        with context.revision_lock:
            process = context.local.cluster.run_command(*arguments, "--timeout", 2)
        if process.returncode != 0:
            raise ProcedureError(f"{arguments} exited with {process.returncode}: {process.stderr}")
        return time.monotonic()

    success_s = retry_until_success(run_once)
    context.wait_for_revision()
    return success_s


def _choose_bank(context: Context) -> str:
    """The subscriptions on which delivery gaps are measured must stay open."""
    cluster, monitor_id = context.local.cluster, context.recorder.record.monitor_id
    names = [name for name in BANK_NAMES if cluster.load_identity(name).client_id != monitor_id]
    return context.rng.choice(names)


def set_date_policy(context: Context) -> None:
    """The banks add dates as the command starts, so payments of both forms race with it."""
    client_ids = context.recorder.generator.dating_client_ids
    policies = [DatePolicy(client_id, time.monotonic(), inf) for client_id in client_ids]
    context.recorder.record.date_policies += policies
    context.recorder.generator.is_dating = True
    context.run_operator_command("set-id-policy", "business-date", *client_ids, "--timeout", 5)
    for policy in policies:
        policy.end_s = time.monotonic()


def suspend_bank(context: Context) -> None:
    name = _choose_bank(context)
    start_s = _change_access(context, "client", "suspend", name)
    time.sleep(DENIAL_DURATION_S)
    context.recorder.record.denials.append(Denial(name, start_s, time.monotonic()))
    _change_access(context, "client", "resume", name)


def rotate_bank_certificate(context: Context) -> None:
    """Revoke a bank's old certificate while additional clients keep using it."""
    cluster, record = context.local.cluster, context.recorder.record
    name = _choose_bank(context)
    copy_name = f"{name}-superseded-{len(record.denials)}"
    directory = cluster.load_identity(name).directory
    shutil.copytree(directory, directory.with_name(copy_name))
    with Load(context.recorder, context.rng) as load:
        load.start_client(cluster.load_identity(copy_name), rate=100)
        context.run_operator_command("certificate", "rotate", "--client", name)
        time.sleep(1)
        start_s = _change_access(context, "certificate", "revoke", "--client", name, "--superseded")
        record.denials.append(Denial(copy_name, start_s, inf))
        time.sleep(DENIAL_DURATION_S)


def take_snapshots(context: Context) -> None:
    """A replica under a fault stores no snapshot, so the exit code is not checked."""
    process = context.local.cluster.run_command("snapshot", "--format", "jsonl", "--timeout-s", 4)
    for snapshot in parse_json_lines(process.stdout):
        record_hashes(context.recorder.record, f"snapshot of {snapshot['replica']}", snapshot)


def expire_ids(context: Context) -> None:
    horizon = datetime.fromtimestamp(EXPIRY_HORIZON_MS // 1000, UTC)
    expiry = IdExpiry(EXPIRY_HORIZON_MS, time.monotonic(), inf)
    context.recorder.record.id_expiries.append(expiry)
    client_ids = [context.local.cluster.load_identity(name).client_id for name in BANK_NAMES]
    client_ids.append(OPERATOR_ID)
    context.run_operator_command("set-id-policy", "uuid-v7", *client_ids, "--timeout", 5)
    context.run_operator_command("expire-ids", "--before", f"{horizon:%FT%TZ}", "--timeout", 5)
    expiry.end_s = time.monotonic()
