"""A cold backup and a restore of the whole cluster, with the mistakes that the manual lists."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product

from audit.checking.rules import Rule
from audit.faults.context import FAULT_DURATION_S, Context
from audit.faults.local_cluster import REGIONS, LocalCluster
from audit.record import Record
from audit.recording.client import RecordingClient
from audit.recording.cluster import ProcedureError, retry_until_success
from audit.recording.load import Load, Recorder


def take_cold_backup(context: Context) -> float:
    """Return a time at which all nodes were stopped. Some later commits are then to be lost."""
    local = context.local
    names = list(local.cluster.read_nodes())
    local.kill_nodes(names)
    backup_s = time.monotonic()
    for name in list_data_nodes(local, names):
        local.disks[name].save_files()
    if local.archive_directory.exists():
        shutil.copytree(local.archive_directory, local.archive_directory.with_suffix(".backup"))
    local.start_nodes(names)
    context.wait_until_ready()
    context.wait_for_new_commit()
    time.sleep(1)
    return backup_s


def restore_cluster(context: Context, backup_s: float, rate: float) -> Recorder:
    """Restore all nodes but a lane node and a replica, which keep running. The load has ended."""
    local, old_record = context.local, context.recorder.record
    record = _start_restored_record(old_record, backup_s)
    context = replace(context, recorder=replace(context.recorder, record=record))
    region = context.rng.choice(REGIONS)
    stale_names = [
        next(name for name, node in nodes.items() if node["region"] == region)
        for nodes in map(local.cluster.read_nodes, ("lane", "replica"))
    ]
    names = [name for name in local.cluster.read_nodes() if name not in stale_names]
    old_epoch = local.cluster.read_current_epoch()
    local.kill_nodes(names)
    _extract_backup(local, names)
    _submit_to_copies(context, names)
    run_restore_steps(context, list_data_nodes(local, names))
    local.start_nodes(names)
    with Load(context.recorder, context.rng) as load:
        load.start_all_clients(rate)
        context.wait_for_new_commit()
        context.hold_fault("processes from before the restore", stale_names, None)
        local.kill_nodes(stale_names)
        local.start_empty_nodes(stale_names)
        context.wait_until_ready()
        resume_old_subscriptions(context.recorder, old_epoch, old_record.end_position)
        context.wait_for_coverage()
    return context.recorder


def list_data_nodes(local: LocalCluster, names: list[str]) -> list[str]:
    """Return the lane nodes among `names`, and then the replicas."""
    nodes = local.cluster.read_nodes("lane") | local.cluster.read_nodes("replica")
    return [name for name in nodes if name in names]


def _start_restored_record(record: Record, backup_s: float) -> Record:
    """Keep the answers from before the backup. Later attempts must leave no trace."""
    submissions = [
        attempt
        if attempt.end_s < backup_s
        else replace(attempt, status="unknown", position=None, result=None)
        for attempt in record.submissions
        if attempt.start_s < backup_s
    ]
    return record.start_restored_record(submissions)


def _extract_backup(local: LocalCluster, names: list[str]) -> None:
    for name in list_data_nodes(local, names):
        local.disks[name].restore_files()
    if local.archive_directory.exists():
        local.archive_directory.rename(local.archive_directory.with_suffix(".before-restore"))
        local.archive_directory.with_suffix(".backup").rename(local.archive_directory)


def _submit_to_copies(context: Context, names: list[str]) -> None:
    """Start the copies without `lanecast restore`, and stop them again."""
    recorder, start_s = context.recorder, time.monotonic()
    context.local.start_nodes(names)
    while time.monotonic() < start_s + 2 * FAULT_DURATION_S:
        identity = context.rng.choice(recorder.identities[:-1])
        client = context.rng.choice(recorder.create_command_clients(identity, timeout_s=1))
        generate_posting = partial(recorder.generator.generate_new_posting, context.rng)
        client.submit_postings([generate_posting(client.client_id) for _ in range(20)])
    context.hold_fault("copies", names, Rule.NO_COPY_VOTE, start_s)
    context.local.kill_nodes(names)


def run_restore_steps(context: Context, names: list[str], *flags: str) -> None:
    """Inspect and apply with one command per node, as on separate machines."""
    directories = {name: context.local.disks[name].data_directory for name in names}
    for name, directory in directories.items():
        context.run_operator_command(
            "restore", "inspect", name, *flags, "--data-directory", directory
        )
    context.run_operator_command("restore", "plan", *flags)
    for name, directory in directories.items():
        context.run_operator_command("restore", "apply", name, "--data-directory", directory)
    if context.recorder.bulk_load:
        context.recorder.bulk_load.discard_answers(
            context.local.cluster.read_epochs()[-1].first_position
        )


def resume_old_subscriptions(recorder: Recorder, old_epoch: int, old_end_position: int) -> None:
    """Resume on each interface at, just above and far above the last unchanged position."""
    resume_position = recorder.cluster.read_epochs()[-1].first_position
    operator, bank = recorder.identities[:2]
    clients = recorder.create_clients(operator) + recorder.create_command_clients(bank, 10)[:1]
    clients += recorder.create_java_clients()[:1]
    positions = (resume_position, resume_position + 1, old_end_position)

    def resume_client(client: RecordingClient) -> None:
        for position, epoch in product(positions, {0, old_epoch}):
            retry_until_success(partial(_require_answer, client, position, epoch))

    with ThreadPoolExecutor() as executor:
        list(executor.map(resume_client, clients))


def _require_answer(client: RecordingClient, position: int, epoch: int) -> None:
    subscription = client.read_stream(position, epoch, follow=True, duration_s=1)
    if not subscription.rows and subscription.resume_position is None:
        raise ProcedureError(f"neither a row nor the restore is reported: {subscription}")
