"""One gateway with an outdated `ca.pem` makes a valid payment `unauthorized` while the other
restarts.

In the control, that gateway has the current `ca.pem` but is stopped.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, build_transfer, run_scenario

import lanecast


def submit_during_restart(binary, is_control):
    with Cluster(binary, gateway_count=2, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        stale_gateway, other_gateway = cluster.list_names("gateway")
        credentials = cluster.directory / "nodes" / stale_gateway / "credentials"
        shutil.copytree(credentials, cluster.root / "old-credentials")
        # The gateway's machine is down during the rotation, so it gets no new file.
        cluster.stop_node(stale_gateway)
        cluster.run_checked("authority", "prepare")
        time.sleep(3)
        cluster.run_checked("authority", "activate", "--force")
        cluster.run_checked("certificate", "rotate", "--client", "bank-1")
        if not is_control:
            shutil.copytree(cluster.root / "old-credentials", credentials, dirs_exist_ok=True)
            cluster.start_node(stale_gateway)
        time.sleep(2)
        if (
            cluster.submit_rows("bank-1", [build_transfer("pay-0", 1, 2, 1)])[0]["result"]
            != "posted"
        ):
            raise SetupError("the new certificate does not work")

        def submit_payment():
            with lanecast.Client(cluster.cluster_file, "bank-1") as bank:
                try:
                    transfer = lanecast.Transfer(debit=1, credit=2, amount=1)
                    return bank.submit(lanecast.Posting("pay-1", transfer)).status
                except lanecast.AuthenticationError as error:
                    return repr(error)

        cluster.stop_node(other_gateway)
        with ThreadPoolExecutor() as executor:
            future = executor.submit(submit_payment)
            time.sleep(1.5)
            cluster.start_node(other_gateway)
            answer = future.result()
        time.sleep(2)
        retry_answer = submit_payment()
        return (
            answer not in ("ordered", "duplicate") and retry_answer == "ordered",
            f"answer={answer}; the same bytes 3 s later have retry_answer={retry_answer}",
        )


run_scenario(submit_during_restart)
