"""The loss of every disk under load, and a restore from the archive."""

import json
import time
from dataclasses import replace

from audit.faults.context import Context
from audit.faults.restore import list_data_nodes, resume_old_subscriptions, run_restore_steps
from audit.record import Record
from audit.recording.cluster import ProcedureError
from audit.recording.load import Load, Recorder
from audit.recording.phases import read_whole_statements

# Longer than the archive's lag, so that the restore keeps a part of this load.
LOAD_DURATION_S = 3


def restore_from_archive(context: Context, rate: float) -> Recorder:
    return _lose_and_restore_disks(context, rate, has_checkpoint=False)


def restore_from_checkpoint(context: Context, rate: float) -> Recorder:
    return _lose_and_restore_disks(context, rate, has_checkpoint=True)


def _lose_and_restore_disks(context: Context, rate: float, *, has_checkpoint: bool) -> Recorder:
    """Requires that the load has ended, and that the record has its final order."""
    local, old_record = context.local, context.recorder.record
    record = old_record.start_restored_record(list(old_record.submissions))
    context = replace(context, recorder=replace(context.recorder, record=record))
    names = list(local.cluster.read_nodes())
    old_epoch = local.cluster.read_current_epoch()
    with Load(context.recorder, context.rng) as load:
        load.start_all_clients(rate)
        if has_checkpoint:
            context.run_operator_command("archive", "checkpoint")
        time.sleep(LOAD_DURATION_S)
        load.request_stop()
        local.kill_nodes(names)
    old_end_position = context.recorder.get_recent_position()
    for name in list_data_nodes(local, names):
        local.disks[name].wipe_files()
    _discard_lost_answers(record, _restore_lane_nodes(context))
    local.start_nodes(names)
    with Load(context.recorder, context.rng) as load:
        load.start_all_clients(rate)
        context.wait_for_new_commit()
        context.wait_until_ready()
        resume_old_subscriptions(context.recorder, old_epoch, old_end_position)
        context.wait_for_coverage()
    read_whole_statements(context.recorder, context.rng)
    logs = {name: local.read_log(name) for name in local.cluster.read_nodes("replica")}
    loading_names = [name for name, log in logs.items() if "loading a checkpoint" in log]
    if bool(loading_names) != has_checkpoint:
        raise ProcedureError(f"{loading_names=} with {has_checkpoint=}")
    return context.recorder


def _restore_lane_nodes(context: Context) -> int:
    """Return the first position of the new epoch."""
    local = context.local
    archive_end = json.loads(local.cluster.run_until_success("verify", "--format", "jsonl"))
    run_restore_steps(context, list(local.cluster.read_nodes("lane")), "--from-archive")
    epoch = local.cluster.read_epochs()[-1]
    if epoch.first_position != archive_end["position"]:
        raise ProcedureError(f"{epoch} does not begin at {archive_end=}")
    return epoch.first_position


def _discard_lost_answers(record: Record, lost_position: int) -> None:
    """Keep the answers below `lost_position`. The other transactions must leave no trace."""
    record.submissions = [a for a in record.submissions if (a.position or 0) < lost_position]
    record.look_ups = [
        look_up
        for look_up in record.look_ups
        if look_up.status == "final" and (look_up.position or 0) < lost_position
    ]
    record.balance_reads = [r for r in record.balance_reads if r.position <= lost_position]
    record.state_samples = [s for s in record.state_samples if s.position <= lost_position]
    record.statement_reads = [
        read for read in record.statement_reads if read.pages[-1].end_position <= lost_position
    ]
    record.subscriptions = [s for s in record.subscriptions if s.from_position <= lost_position]
    for subscription in record.subscriptions:
        subscription.next_position = min(subscription.next_position, lost_position)
        subscription.rows = [row for row in subscription.rows if row.position < lost_position]
        del subscription.arrival_times_s[len(subscription.rows) :]
