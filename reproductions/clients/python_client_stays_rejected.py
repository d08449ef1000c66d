"""A Python client that was once rejected never submits again, although its credentials have been
replaced.

The operator follows the manual for a stolen key: revoke first, rotate afterwards. One payment falls
between the two. The control submits nothing between them. `--chdir` shows a second cause with a
routine rotation: the client was opened with a relative path, and the process has changed its
working directory.
"""

import os
import sys
import time

from harness import Cluster, SetupError, run_scenario

import lanecast


def submit_payment(client, transaction_id):
    try:
        return client.submit(
            lanecast.Posting(transaction_id, lanecast.Transfer(debit=1, credit=2, amount=1))
        ).status
    except lanecast.LanecastError as error:
        return repr(error)


def run_rotation(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        os.chdir(cluster.root)
        client = lanecast.Client("cluster/cluster.toml", "bank-1", timeout=5)
        if submit_payment(client, "first") not in ("ordered", "duplicate"):
            raise SetupError("the first payment was not acknowledged")
        if "--chdir" in sys.argv:
            os.chdir(cluster.root if is_control else cluster.directory)
            cluster.run_checked("certificate", "rotate", "--client", "bank-1")
            cluster.run_checked("certificate", "revoke", "--client", "bank-1", "--superseded")
        else:
            cluster.run_checked("certificate", "revoke", "--client", "bank-1")
            cluster.run_checked("node", "wait")
            if not is_control:
                print("while revoked:", submit_payment(client, "second"))
            cluster.run_checked("certificate", "rotate", "--client", "bank-1")
        cluster.run_checked("node", "wait")
        statuses = []
        for _ in range(4):
            time.sleep(1)
            statuses.append(submit_payment(client, "second"))
        new_status = submit_payment(lanecast.Client(cluster.cluster_file, "bank-1"), "third")
        if new_status not in ("ordered", "duplicate"):
            raise SetupError(f"a new client has status={new_status}")
        return (
            statuses[-1] not in ("ordered", "duplicate"),
            (
                f"with valid credentials in place, a new client gets {new_status}; the running one"
                f" gets {statuses[-1]}"
            ),
        )


run_scenario(run_rotation)
