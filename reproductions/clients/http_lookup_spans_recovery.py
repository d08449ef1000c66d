"""An HTTP lookup that spans `lane recover` must keep no status of the old epoch.

Two transfers are ordered while one member is down. The second has no confirmed result, so the
lookup keeps asking for it. Meanwhile every node that knows them loses its data, and the remaining
member is recovered. The control loses nothing.
"""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, build_transfer, call_api, run_scenario, wait_until

IDS = ["kept", "lost", "unconfirmed"]
REGIONS = ["us-east", "us-central", "us-west"]
FLEET = [(region, ["lane", "gateway", "aggregator"]) for region in REGIONS]
FLEET += [(region, ["replica"]) for region in REGIONS[:2]] + [(REGIONS[0], ["http"])]


def look_up_ids(cluster):
    connection = cluster.connect_http("bank-1")
    connection.port = 23100 + len(FLEET) - 1
    _, body = call_api(connection, "lookups", {"transaction_ids": IDS})
    return [answer["status"] for answer in body["answers"]]


def recover_lanes(cluster, remaining_name, lost_names):
    for name in lost_names:
        if name in cluster.processes:
            cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_directory(name))
    for name in lost_names:
        cluster.start_node(name)
    outputs = []

    def find_round():
        completed = cluster.run_command("lane", "recover", remaining_name)
        outputs.append(completed.stdout + completed.stderr)
        return re.search(r"--accept-loss-after-round (\d+)", outputs[-1])

    if not wait_until(lambda: outputs.append(find_round()) or outputs[-1], 30):
        raise SetupError(outputs[-2])
    cluster.run_checked("lane", "recover", remaining_name, *outputs[-1][0].split())
    cluster.start_node(remaining_name)


def run_lookup(binary, is_control):
    with (
        Cluster(binary, lane_count=1, fleet=FLEET, init_arguments=["--force"]) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        cluster.submit_rows("bank-1", [build_transfer("kept", 1, 2, 1)])
        *lost_members, remaining_member = cluster.list_names("lane")
        replicas = cluster.list_names("replica")
        time.sleep(1)
        cluster.stop_node(remaining_member)
        cluster.submit_rows("bank-1", [build_transfer("lost", 1, 2, 1)])
        cluster.stop_node(replicas[1])
        row = "transaction_id,debit,credit,amount\nunconfirmed,1,2,1\n"
        cluster.run_command("submit", "--client", "bank-1", "--timeout", 2, input=row)

        start, lookup = time.monotonic(), executor.submit(look_up_ids, cluster)
        # The gateway gives its first answer once it has stopped waiting for the result.
        time.sleep(3)
        if lookup.done():
            raise SetupError(f"the lookup did not wait: {lookup.result()}")
        if is_control:
            cluster.start_node(replicas[1])
        else:
            recover_lanes(cluster, remaining_member, lost_members + replicas)
        recovery_s, statuses = time.monotonic() - start, lookup.result()
        print(f"{recovery_s=} lookup_s={time.monotonic() - start}")
        return statuses[1] != statuses[2], f"{statuses=}"


if __name__ == "__main__":
    run_scenario(run_lookup)
