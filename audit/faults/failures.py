"""Faults within the fault model. Each function ends its fault before it returns."""

import signal
import time
from collections.abc import Callable

from audit.checking.rules import Rule
from audit.faults.context import FAULT_DURATION_S, Context
from audit.faults.local_cluster import REGIONS
from audit.recording.cluster import ProcedureError, retry_until_success, sample_status
from audit.recording.phases import read_whole_statements

# Lanes first trim about 50 s after their start.
TRIMMING_TIMEOUT_S = 150


def _pause_nodes(context: Context, names: list[str], rule: Rule) -> None:
    context.local.signal_nodes(names, signal.SIGSTOP)
    if rule is Rule.NO_MAJORITY:
        # A signal is delivered asynchronously, and the interval requires stopped nodes.
        time.sleep(0.2)
    context.hold_fault("pause", names, rule)
    context.local.signal_nodes(names, signal.SIGCONT)


def pause_lane_node(context: Context) -> None:
    _pause_nodes(context, [context.choose_node("lane")], Rule.NODE_RECOVERY_TIME)


def pause_replica_or_relay(context: Context) -> None:
    _pause_nodes(context, [context.choose_node("replica", "relay")], Rule.NODE_RECOVERY_TIME)


def stutter_node(context: Context) -> None:
    """Stop and continue one node in turn, with pauses on both sides of the failure timeout."""
    local, names = context.local, [context.choose_node("lane", "lane", "replica", "relay")]
    start_s = time.monotonic()
    while time.monotonic() < start_s + 2 * FAULT_DURATION_S:
        local.signal_nodes(names, signal.SIGSTOP)
        time.sleep(context.rng.uniform(0.01, 0.2))
        local.signal_nodes(names, signal.SIGCONT)
        time.sleep(context.rng.uniform(0.002, 0.05))
    context.hold_fault("stutter", names, Rule.NODE_RECOVERY_TIME, start_s)


def pause_majority(context: Context) -> None:
    members = context.choose_lane_members()
    _pause_nodes(context, members[len(members) // 2 :], Rule.NO_MAJORITY)


def power_off_cluster(context: Context) -> None:
    names = list(context.local.cluster.read_nodes())
    context.local.power_off_nodes(names)
    context.hold_fault("power loss", names, None, duration_s=0)
    context.local.start_nodes(names)


def _prepare_data_loss(
    context: Context, name: str, *, allow_damage: bool
) -> tuple[str, Callable[[], None]]:
    """Return a kind of data loss, and the function that causes it once the node is stopped."""
    local, disk = context.local, context.local.disks[name]
    kinds: list[tuple[str, Callable[[], None] | None, Callable[[], None]]] = [
        ("empty disk", None, disk.wipe_files),
        ("old copy", disk.save_files, disk.restore_files),
    ]
    if allow_damage:
        kinds.append(("damaged files", None, lambda: disk.flip_bits(context.rng)))

    def roll_back_and_reboot() -> None:
        disk.restore_image()
        disk.remove_proof()

    if local.has_images:
        kinds.append(("rollback in place", disk.save_image, disk.restore_image))
        kinds.append(("rollback in place with a reboot", disk.save_image, roll_back_and_reboot))
    description, save_state, lose_data = context.rng.choice(kinds)
    if save_state:
        local.kill_nodes([name])
        save_state()
        local.start_nodes([name])
        context.wait_until_ready()
    return description, lose_data


def _lose_node_data(context: Context, name: str) -> None:
    description, lose_data = _prepare_data_loss(context, name, allow_damage=True)
    start_s = time.monotonic()
    context.local.kill_nodes([name])
    context.hold_fault(f"kill and {description}", [name], Rule.NODE_RECOVERY_TIME, start_s)
    lose_data()
    context.local.start_nodes([name])


def lose_lane_data(context: Context) -> None:
    _lose_node_data(context, context.choose_node("lane"))


def lose_replica_data(context: Context) -> None:
    _lose_node_data(context, context.choose_node("replica"))


def _wait_for_trimming(context: Context) -> None:
    local, record = context.local, context.recorder.record

    def require_trimmed_logs() -> None:
        lanes = sample_status(local.cluster, record)["lanes"]
        first_indexes = [lane["first_index"] or 0 for lane in lanes]
        if min(first_indexes) <= 1:
            raise ProcedureError(f"not every lane has trimmed its log: {first_indexes=}")

    retry_until_success(require_trimmed_logs, TRIMMING_TIMEOUT_S)


def lose_data_after_trimming(context: Context) -> None:
    """Force a snapshot transfer and a copy of IDs. Requires a topology with an archive."""
    local = context.local
    _wait_for_trimming(context)
    names = [context.choose_node("lane"), context.choose_node("replica")]
    local.kill_nodes(names)
    context.hold_fault("kill and empty disk", names, None, duration_s=0)
    local.start_empty_nodes(names)


def lose_all_replica_data(context: Context) -> None:
    """Force a replay of the archive, which must rebuild the statements too."""
    local = context.local
    _wait_for_trimming(context)
    names = list(local.cluster.read_nodes("replica"))
    local.kill_nodes(names)
    context.hold_fault("kill and empty disk", names, None, duration_s=0)
    local.start_empty_nodes(names)
    read_whole_statements(context.recorder, context.rng)


def lose_quorum_member_data(context: Context) -> None:
    """Commit on a bare majority, then run only the minority and one member that lost its data."""
    local = context.local
    members = context.choose_lane_members()
    minority, majority = members[: len(members) // 2], members[len(members) // 2 :]
    description, lose_data = _prepare_data_loss(context, majority[0], allow_damage=False)
    local.kill_nodes(minority)
    context.wait_for_new_commit()
    local.kill_nodes(majority)
    lose_data()
    local.start_nodes([*minority, majority[0]])
    context.hold_fault(f"{description} on {majority[0]}, and kill", majority[1:], Rule.LOST_DISK)
    local.start_nodes(majority[1:])


def _choose_region(context: Context) -> tuple[list[str], list[tuple[str, str]]]:
    """Return a region's nodes, and the directions from and to it."""
    region = context.rng.choice(REGIONS)
    nodes = context.local.cluster.read_nodes()
    outgoing = [(region, other) for other in REGIONS if other != region]
    names = [name for name, node in nodes.items() if node["region"] == region]
    return names, outgoing + [(other, region) for _, other in outgoing]


def isolate_region(context: Context) -> None:
    names, directions = _choose_region(context)
    context.local.block_directions(directions)
    context.hold_fault("isolation", names, Rule.REGION_RECOVERY_TIME)
    context.local.block_directions([])


def destroy_region(context: Context) -> None:
    names, _ = _choose_region(context)
    start_s = time.monotonic()
    context.local.kill_nodes(names)
    context.hold_fault("kill and empty disk", names, Rule.REGION_RECOVERY_TIME, start_s)
    context.local.start_empty_nodes(names)


def block_random_directions(context: Context) -> None:
    all_directions = [(source, other) for source in REGIONS for other in REGIONS if source != other]
    for _ in range(3):
        directions = context.rng.sample(all_directions, context.rng.randint(1, 4))
        context.local.block_directions(directions)
        labels = [f"{source} to {destination}" for source, destination in directions]
        context.hold_fault("partition", labels, None, duration_s=context.rng.uniform(0.1, 0.8))
    context.local.block_directions([])


def inject_short_fault(context: Context, names: list[str]) -> None:
    """Pause, kill or power off one of `names`, or partition the regions. No data is lost."""
    local, targets = context.local, [context.rng.choice(names)]
    kind = context.rng.choice(("pause", "kill", "power loss", "partition"))
    duration_s = context.rng.uniform(0.02, 0.8)
    if kind == "partition":
        block_random_directions(context)
    elif kind == "pause":
        local.signal_nodes(targets, signal.SIGSTOP)
        context.hold_fault(kind, targets, None, duration_s=duration_s)
        local.signal_nodes(targets, signal.SIGCONT)
    else:
        stop_nodes = local.kill_nodes if kind == "kill" else local.power_off_nodes
        stop_nodes(targets)
        context.hold_fault(kind, targets, None, duration_s=duration_s)
        log_length = len(local.read_log(targets[0]))
        local.start_nodes(targets)
        if kind == "power loss" and targets[0] in local.cluster.read_nodes("lane"):
            _confirm_disk_if_waiting(context, targets[0], log_length)


def _confirm_disk_if_waiting(context: Context, name: str, log_length: int) -> None:
    """A concurrent procedure may have stopped or emptied another member of the node's lanes."""

    def require_end_of_check() -> None:
        log = context.local.read_log(name)[log_length:]
        if "disk check finished" in log or "no longer has this node" in log:
            return
        if "this node has no proof" in log:
            context.local.cluster.run_command("node", "confirm-disk", name)
        raise ProcedureError(f"{name} has not finished its disk check")

    retry_until_success(require_end_of_check)
