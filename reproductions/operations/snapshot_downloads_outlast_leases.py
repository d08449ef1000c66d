"""Three wiped replicas download a large snapshot slowly, while their donors pin and replace theirs.

They pause for less and for more than a lease, and one donor is killed. Each must end with all
results. The control pauses and kills nothing.
"""

import itertools
import shutil
import signal
import time

from harness import run_scenario, wait_until
from statement_harness import (
    RECOVERY_TIMEOUT_S,
    Load,
    ViolationError,
    get_replica_directory,
    initialize_discarding_cluster,
    open_client,
    submit_until_final,
    wait_for_trim,
)

import lanecast

RANGE_COUNT, RANGE_ACCOUNT_COUNT = 32, 65_536
PAUSES_S = (0.7, 3, 12)
RUN_S = 0.03
FAULT_S = 30


def check_downloads(cluster, is_control):
    initialize_discarding_cluster(cluster, 6, 6)
    cluster.start_cluster()
    load, names = Load(cluster, 0), list(cluster.list_nodes("replica"))
    openings = [
        lanecast.OpenAccounts(
            first=(index + 1) << 20, count=RANGE_ACCOUNT_COUNT, owner=2, overdraft_limit=index
        )
        for index in range(RANGE_COUNT)
    ]
    with open_client(cluster, "operator") as operator:
        submit_until_final(operator, [lanecast.Posting(f"open-{o.first}", o) for o in openings])
    load.start_threads()
    if not wait_for_trim(cluster):
        raise ViolationError("the healthy cluster has not trimmed")
    wiped_names = [name for name in names if name.endswith("-2")]
    for name in wiped_names:
        cluster.stop_node(name)
        shutil.rmtree(get_replica_directory(cluster, name).parent)
        cluster.start_node(name)
        wait_until(lambda n=name: "downloading a snapshot" in cluster.read_log(n), 30, 0.005)
        cluster.processes[name].send_signal(signal.SIGCONT if is_control else signal.SIGSTOP)
    resume_times, end_s = dict.fromkeys(wiped_names, 0), time.monotonic() + FAULT_S
    for step, (name, pause_s) in enumerate(
        itertools.cycle(zip(wiped_names, PAUSES_S, strict=True))
    ):
        if is_control or time.monotonic() > end_s:
            break
        if step == 600:
            cluster.stop_node(names[0])
            cluster.start_node(names[0])
        if time.monotonic() >= resume_times[name]:
            cluster.processes[name].send_signal(signal.SIGCONT)
            time.sleep(RUN_S)
            cluster.processes[name].send_signal(signal.SIGSTOP)
            resume_times[name] = time.monotonic() + pause_s
        time.sleep(0.02)
    for name in wiped_names:
        cluster.processes[name].send_signal(signal.SIGCONT)
    start_s = time.monotonic()
    if not wait_until(lambda: cluster.get_status().get("is_ready"), RECOVERY_TIMEOUT_S):
        raise ViolationError("the cluster is not ready")
    ready_s = time.monotonic() - start_s
    if not wait_for_trim(cluster):
        raise ViolationError("the lanes have not trimmed after the downloads")
    load.stop_threads()
    for name in names:
        load.check_replica(name, [100, 139], result_stride=20)
    counts = [cluster.read_log(name).count("downloading a snapshot") for name in wiped_names]
    return f"ready after {ready_s:.1f} s; download_counts={counts}; {len(load.postings)} results"


def run_downloads(cluster, is_control):
    try:
        return False, check_downloads(cluster, is_control)
    except ViolationError as error:
        print(cluster.run_command("status", check=False).output)
        return True, error


run_scenario(run_downloads)
