"""A whole run on a local cluster."""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import cycle
from random import Random

from audit.faults import archive_restore, client_access, failures, operations, restore
from audit.faults.context import Context
from audit.faults.local_cluster import BANK_NAMES, LocalCluster, Topology, choose_topology
from audit.record import Record
from audit.recording.bulk_load import BulkLoad
from audit.recording.cluster import (
    record_procedure,
    require_compressed_batches,
    retry_until_success,
)
from audit.recording.load import Load, Recorder
from audit.recording.phases import finish_recording, start_recording, verify_archive

STEPS: dict[str, Callable[[Context], None]] = {
    step.__name__: step
    for step in (
        failures.pause_lane_node,
        failures.pause_replica_or_relay,
        failures.stutter_node,
        failures.pause_majority,
        failures.power_off_cluster,
        failures.lose_lane_data,
        failures.lose_replica_data,
        failures.lose_data_after_trimming,
        failures.lose_all_replica_data,
        failures.lose_quorum_member_data,
        failures.isolate_region,
        failures.destroy_region,
        failures.block_random_directions,
        operations.move_lane_members,
        operations.drain_and_restart_node,
        operations.replace_machine,
        operations.add_and_remove_replica_and_relay,
        operations.rotate_node_certificates,
        operations.recover_lost_majority,
        operations.edit_cluster_file,
        operations.start_upgrade,
        operations.finish_upgrade,
    )
}
UPGRADE_STEPS = (operations.start_upgrade.__name__, operations.finish_upgrade.__name__)
# Stands for all of STEPS, in an order that the seed selects, and RESTORE_STEP.
DEFAULT_STEPS = "default"
# Each needs a record of its own, so they always run last.
RESTORE_STEP = restore.restore_cluster.__name__
ARCHIVE_RESTORE_STEPS = {
    step.__name__: step
    for step in (archive_restore.restore_from_archive, archive_restore.restore_from_checkpoint)
}
RESTORE_STEPS = (RESTORE_STEP, *ARCHIVE_RESTORE_STEPS)
DATING_BANK_COUNT = 2
BACKGROUND_PROCEDURES = (
    client_access.suspend_bank,
    client_access.rotate_bank_certificate,
    client_access.take_snapshots,
    client_access.expire_ids,
)


def record_local_run(
    local: LocalCluster,
    record: Record,
    seed: int,
    rate: float,
    step_names: list[str],
    capacity_ratio: float | None,
) -> None:
    """Run `step_names` under load, which includes a bulk load if `capacity_ratio` is set.

    The restores from the archive run only if named, since each reads the whole order again.
    """
    rng = Random(seed)
    if DEFAULT_STEPS in step_names:
        step_names = [*_choose_steps(seed, bool(local.next_binary)), *step_names, RESTORE_STEP]
    backup_s = None
    topology = choose_topology(seed)
    record.add_note(f"{seed=}, {topology}")
    local.start_cluster(topology)
    cluster = local.cluster
    cluster.run_until_success("client", "enrol", "auditor", "--region", "west", "--auditor")
    names = [*BANK_NAMES, "auditor"]
    bulk_load = BulkLoad(cluster, capacity_ratio) if capacity_ratio else None
    recorder = start_recording(cluster, record, names, is_cluster_disposable=True)
    recorder.java_bridge = local.java_bridge
    recorder.generator.dating_client_ids = recorder.generator.owner_ids[-DATING_BANK_COUNT:]
    if bulk_load:
        recorder.bulk_load = bulk_load
        record.monitor_id = recorder.identities[1].client_id
    context = Context(local, recorder, Random(rng.random()), threading.Lock())
    stop_event = threading.Event()
    context.wait_until_ready()
    with Load(recorder, rng) as load, ThreadPoolExecutor() as executor:
        load.start_all_clients(rate)
        context.wait_for_new_commit()
        if recorder.bulk_load:
            recorder.bulk_load.measure_capacity()
            context.wait_until_ready()
        future = executor.submit(_run_background_procedures, context, stop_event)
        try:
            is_healthy = _run_steps(context, seed, [n for n in step_names if n in STEPS])
        finally:
            stop_event.set()
        future.result()
        if recorder.bulk_load:
            recorder.bulk_load.measure_answer_rate()
        with record_procedure(record, "leaders compress batches"):
            retry_until_success(lambda: require_compressed_batches(cluster))
        with record_procedure(record, "clients get answers of every kind"):
            context.wait_for_coverage()
        if is_healthy and RESTORE_STEP in step_names:
            with record_procedure(record, "the cluster continues after a cold backup"):
                backup_s = restore.take_cold_backup(context)
    _finish_local_recording(recorder, topology, rng)
    if backup_s is not None and record.order:
        with record_procedure(record, RESTORE_STEP):
            recorder = restore.restore_cluster(context, backup_s, rate)
            _finish_local_recording(recorder, topology, rng)
    for name, restore_archive in ARCHIVE_RESTORE_STEPS.items():
        if name not in step_names:
            continue
        if not topology.has_archive:
            record.add_note(f"SKIPPED without an archive: {name}")
        elif is_healthy and recorder.record.order and not recorder.record.restored_record:
            with record_procedure(record, name):
                logging.info(name)
                recorder = restore_archive(replace(context, recorder=recorder), rate)
                _finish_local_recording(recorder, topology, rng)


def _finish_local_recording(recorder: Recorder, topology: Topology, rng: Random) -> None:
    finish_recording(recorder, rng)
    if topology.has_archive and recorder.record.order:
        with record_procedure(recorder.record, "the archive holds the whole order"):
            verify_archive(recorder, recorder.cluster.file.with_name("archive-balances.csv"))


def _choose_steps(seed: int, has_upgrade: bool) -> list[str]:
    trimming_step = failures.lose_data_after_trimming.__name__
    replay_step = failures.lose_all_replica_data.__name__
    edit_step = operations.edit_cluster_file.__name__
    fixed_steps = (trimming_step, replay_step, edit_step, *UPGRADE_STEPS)
    names = [name for name in STEPS if name not in fixed_steps]
    Random(seed).shuffle(names)
    # It can make an apply-only replica a full one, so most steps precede it.
    names.insert(-2, edit_step)
    if has_upgrade:
        names.insert(12, UPGRADE_STEPS[1])
        names.insert(6, UPGRADE_STEPS[0])
    if choose_topology(seed).has_archive:
        # It waits for trimming, so an early index makes most steps run on trimmed logs.
        names.insert(3, trimming_step)
        names.append(replay_step)
    return names


def _run_steps(context: Context, seed: int, step_names: list[str]) -> bool:
    """Return whether the cluster has recovered from every step."""
    record = context.recorder.record
    for index, name in enumerate(step_names):
        logging.info(name)
        # A step makes the same choices when it is run without the others.
        rng = Random(f"{seed} {name} {step_names[:index].count(name)}")
        has_recovered = False
        with record_procedure(record, name):
            STEPS[name](replace(context, rng=rng))
            context.wait_until_ready()
            context.wait_for_new_commit()
            has_recovered = True
        if not has_recovered:
            # A further fault could exceed what the promises tolerate.
            record.add_note(f"SKIPPED after the failure of {name}: {step_names[index + 1 :]}")
            return False
    return True


def _run_background_procedures(context: Context, stop_event: threading.Event) -> None:
    stop_event.wait(context.rng.uniform(1, 4))
    with record_procedure(context.recorder.record, client_access.set_date_policy.__name__):
        client_access.set_date_policy(context)
    for procedure in cycle(BACKGROUND_PROCEDURES):
        if stop_event.wait(context.rng.uniform(1, 4)):
            return
        with record_procedure(context.recorder.record, procedure.__name__):
            procedure(context)
