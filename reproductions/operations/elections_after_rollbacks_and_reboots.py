"""All lane nodes crash under load, some reboot, and one is rolled back in place.

They return in a random order, and the operator confirms a disk that is current. Once all run, each
lane must elect a leader, and no acknowledged position may change. The control rolls back nothing.
"""

import contextlib
import os
import random
import shutil
import time
from pathlib import Path

from harness import run_scenario, wait_until
from statement_harness import BATCH_COUNT, Load, ViolationError

ROUND_COUNT = 16
ELECTION_TIMEOUT_S = 15
PROOF_BYTES = 32


def remove_proof(directory):
    root = Path(os.environ.get("LANECAST_VOLATILE_DIRECTORY", "/dev/shm"))
    for path in (root / f"lanecast-{os.geteuid()}").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.read_bytes()[PROOF_BYTES:].startswith(bytes(directory.resolve()) + b"\0"):
                path.unlink()


def roll_back_files(directory, copy):
    """Keep the inode and the times of each unchanged file, so that the node detects no copy."""
    for path in directory.rglob("*"):
        if path.is_file() and not (copy / path.relative_to(directory)).exists():
            path.unlink()
    for source in copy.rglob("*"):
        path = directory / source.relative_to(copy)
        if source.is_file() and (not path.exists() or path.read_bytes() != source.read_bytes()):
            shutil.copyfile(source, path)


def wait_for_answers(load):
    expected_count = len(load.postings) + 3 * BATCH_COUNT
    if not wait_until(lambda: len(load.postings) >= expected_count, ELECTION_TIMEOUT_S, 0.05):
        load.raise_errors()
        raise ViolationError(f"no answer within {ELECTION_TIMEOUT_S} s")


def run_round(cluster, load, rng, is_control):
    """Return the time from the last start to the next answer."""
    names = rng.sample(list(cluster.list_nodes("lane")), 3)
    old_name, lagging_name, holder_name = names
    directories = {n: cluster.machine_directories[n] / "nodes" / n / "data" for n in names}
    copy = cluster.root / "copy"
    # The copy is longer than the log of `lagging_name`, and lacks acknowledged entries.
    cluster.stop_node(lagging_name)
    wait_for_answers(load)
    cluster.stop_node(old_name)
    shutil.copytree(directories[old_name], copy)
    cluster.start_node(old_name)
    wait_for_answers(load)
    for name in (old_name, holder_name):
        cluster.stop_node(name)
    if not is_control:
        roll_back_files(directories[old_name], copy)
    shutil.rmtree(copy)
    for name in [old_name, *rng.sample(names[1:], rng.randrange(3))]:
        remove_proof(directories[name])
    for name in rng.sample(names, 3):
        time.sleep(rng.choice((0, 0.3, 1.5)))
        cluster.start_node(name)
        if name == lagging_name and rng.random() < 0.7:
            wait_until(lambda: cluster.fetch_endpoint(lagging_name, "/metrics")[0] == 200, 5)
            time.sleep(0.3)
            cluster.run_command("node", "confirm-disk", name, check=False)
    start_s = time.monotonic()
    wait_for_answers(load)
    duration_s = time.monotonic() - start_s
    cluster.wait_until_ready()
    return duration_s


def run_rounds(cluster, is_control):
    cluster.initialize_cluster(http_count=0)
    cluster.start_cluster()
    load, rng = Load(cluster, 0), random.Random(0)
    load.start_threads()
    try:
        durations_s = [run_round(cluster, load, rng, is_control) for _ in range(ROUND_COUNT)]
        load.stop_threads()
        load.check_replica(next(iter(cluster.list_nodes("replica"))))
    except ViolationError as error:
        print(cluster.run_command("status", "--lanes", check=False).output)
        return True, error
    return False, f"{len(load.postings)} positions stayed; longest wait {max(durations_s):.1f} s"


run_scenario(run_rounds)
