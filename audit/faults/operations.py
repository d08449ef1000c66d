"""The operator's changes to nodes, as the manuals describe them, with concurrent faults."""

import logging
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from math import inf
from pathlib import Path
from random import Random

from audit.checking.rules import Rule
from audit.faults.context import Context
from audit.faults.failures import inject_short_fault
from audit.faults.local_cluster import REGIONS, add_node_keys
from audit.record import Finalization


@contextmanager
def _inject_concurrent_faults(context: Context, excluded_node: str = "") -> Iterator[None]:
    names = [name for name in context.local.cluster.read_nodes() if name != excluded_node]
    fault_context = replace(context, rng=Random(context.rng.random()))

    def inject_faults() -> None:
        for _ in range(2):
            time.sleep(fault_context.rng.uniform(0.1, 0.6))
            inject_short_fault(fault_context, names)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(inject_faults)
        yield
        future.result()


def _add_node(context: Context, region: str, roles: list[str]) -> str:
    local = context.local
    name = f"{roles[0]}-{region}-{len(local.disks)}"
    context.run_operator_command(
        *("node", "add", name, "--region", region, "--roles", ",".join(roles)),
        *("--address", local.allocate_address()),
    )
    local.create_disk(name)
    local.start_nodes([name])
    context.wait_for_revision()
    return name


def _remove_node(context: Context, name: str) -> None:
    context.run_operator_command("node", "remove", name)
    context.local.wait_for_clean_exit(name)


def move_lane_members(context: Context) -> None:
    old_name = context.choose_node("lane")
    old_node = context.local.cluster.read_nodes()[old_name]
    new_name = _add_node(context, old_node["region"], old_node["roles"])
    with _inject_concurrent_faults(context):
        context.run_operator_command(
            "lane", "move", "--from", old_name, "--to", new_name, "--no-wait"
        )
        context.run_operator_command("lane", "wait", "--timeout", 10)
    _remove_node(context, old_name)


def drain_and_restart_node(context: Context) -> None:
    name = context.choose_node("lane")
    with _inject_concurrent_faults(context, excluded_node=name):
        context.run_operator_command("node", "drain", name, "--timeout", 10)
        context.local.restart_node(name)
        context.run_operator_command("node", "undrain", name)


def replace_machine(context: Context) -> None:
    local, name = context.local, context.choose_node("lane")
    local.kill_nodes([name])
    local.disks[name].wipe_files()
    with _inject_concurrent_faults(context, excluded_node=name):
        context.run_operator_command(
            *("node", "replace", name, "--address", local.allocate_address()),
            *("--metrics-address", local.allocate_address()),
        )
        local.start_nodes([name])


def add_and_remove_replica_and_relay(context: Context) -> None:
    region = context.rng.choice(REGIONS)
    with _inject_concurrent_faults(context):
        names = [_add_node(context, region, [role]) for role in ("relay", "replica")]
    context.wait_until_ready()
    for name in names:
        _remove_node(context, name)


def rotate_node_certificates(context: Context) -> None:
    with _inject_concurrent_faults(context):
        context.run_operator_command("certificate", "rotate", "--all-nodes")
        context.wait_for_revision()
        context.run_operator_command("certificate", "revoke", "--all-nodes", "--superseded")
        context.wait_for_revision()


def edit_cluster_file(context: Context) -> None:
    """Change the rate limit of all banks, and the kind of a replica, which then restarts."""
    local, replicas = context.local, context.local.cluster.read_nodes("replica")
    # With an archive, each region needs its full replica.
    names = [name for name, node in replicas.items() if node.get("apply_only")]
    name = context.rng.choice(names or list(replicas))
    with _inject_concurrent_faults(context, excluded_node=name), context.revision_lock:
        text = local.cluster.file.read_text()
        text = re.sub(
            r"(?m)^(transactions_per_s = )(\d+)", lambda m: f"{m[1]}{int(m[2]) + 1}", text
        )
        if names:
            keys = r"^(apply_only|tail_shard) = .*\n"
            tables = text.split("\n\n")
            text = "\n\n".join(
                re.sub(keys, "", f"{table}\n", flags=re.MULTILINE).rstrip("\n")
                if f'name = "{name}"' in table
                else table
                for table in tables
            )
        elif "archive_url" not in local.cluster.read_config()["retention"]:
            text = add_node_keys(text, name, "apply_only = true")
        local.write_revision(text)
        local.restart_node(name)
        context.wait_for_revision()


def _roll_nodes(context: Context, names: list[str], binary: Path) -> None:
    for name in names:
        start_s = time.monotonic()
        context.local.node_binaries[name] = binary
        context.local.restart_node(name)
        context.wait_until_ready()
        context.hold_fault("upgrade", [name], Rule.NODE_RECOVERY_TIME, start_s, duration_s=0)


def start_upgrade(context: Context) -> None:
    """Upgrade half of the nodes, and roll one back. The next steps run on mixed binaries."""
    local = context.local
    assert local.next_binary
    names = list(local.cluster.read_nodes())
    names = context.rng.sample(names, len(names) // 2 + 1)
    _roll_nodes(context, names, local.next_binary)
    _roll_nodes(context, names[:1], local.cluster.binary)


def finish_upgrade(context: Context) -> None:
    """Upgrade the remaining nodes, finalize, and only then upgrade the commands."""
    local = context.local
    assert local.next_binary
    names = [
        n for n in local.cluster.read_nodes() if local.node_binaries.get(n) != local.next_binary
    ]
    _roll_nodes(context, names, local.next_binary)
    finalization = Finalization(time.monotonic(), inf)
    context.recorder.record.finalizations.append(finalization)
    with _inject_concurrent_faults(context):
        time.sleep(context.rng.uniform(0, 1))
        context.run_operator_command("upgrade", "finalize", "--timeout", 10)
        finalization.end_s = time.monotonic()
    local.cluster.binary = local.next_binary


def recover_lost_majority(context: Context) -> None:
    """Follow docs/recovery.md. Members fail in turn, so nothing acknowledged may be lost."""
    local = context.local
    members = context.choose_lane_members()
    lost_nodes = members[len(members) // 2 :]
    local.kill_nodes(lost_nodes[1:])
    context.wait_for_new_commit()
    local.kill_nodes(lost_nodes[:1])
    local.start_empty_nodes(lost_nodes)
    context.hold_fault("empty disk", lost_nodes, Rule.LOST_DISK)
    nodes_to_recover: set[str] = set()
    for lane_members in local.read_lane_members():
        remaining_members = set(lane_members) - set(lost_nodes)
        if len(remaining_members) <= len(lane_members) // 2:
            nodes_to_recover |= remaining_members
    for name in sorted(nodes_to_recover):
        _recover_from_member(context, name)
    context.run_operator_command("lane", "wait", "--timeout", 10)


def _recover_from_member(context: Context, name: str) -> None:
    """A refusal is no error here, because another member may have the later log."""
    local = context.local
    with context.revision_lock:
        context.wait_for_revision()
        local.kill_nodes([name])
        command = ("lane", "recover", name, "--data-directory", local.disks[name].data_directory)
        process = local.cluster.run_command(*command)
        match = re.search(r"(--accept-loss-after-round) (\d+)", process.stdout + process.stderr)
        if match:
            process = local.cluster.run_command(*command, *match.groups())
    logging.info(f"    lanecast lane recover {name}: exit code {process.returncode}")
    if process.returncode != 0:
        logging.info(process.stdout + process.stderr)
    local.start_nodes([name])
