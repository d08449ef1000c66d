"""`submit_many` must return all outcomes if its certificate is revoked during the call.

In the control, the client is suspended instead.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, run_scenario, wait_until

import lanecast

POSTING_COUNT = 100_000


def revoke_during_batch(binary, is_control):
    limits = "[[limits.clients]]\nclient_id = 1\ntransactions_per_s = 5000\n"
    with Cluster(binary, lane_count=3, extra_toml=limits) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        transfer = lanecast.Transfer(debit=1, credit=2, amount=1)
        postings = [lanecast.Posting(f"pay-{index}", transfer) for index in range(POSTING_COUNT)]
        bank = lanecast.Client(cluster.cluster_file, "bank-1", timeout=5)
        operator = lanecast.Client(cluster.cluster_file, "operator")

        def get_paid_count():
            return operator.fetch_balances([2])[0].balance

        with ThreadPoolExecutor() as executor:
            future = executor.submit(bank.submit_many, postings)
            if not wait_until(lambda: get_paid_count() > 5000, 20):
                raise SetupError("the batch makes no progress")
            if is_control:
                cluster.run_checked("client", "suspend", "bank-1")
            else:
                cluster.run_checked("certificate", "revoke", "--client", "bank-1")
            try:
                counts = collections.Counter(outcome.status for outcome in future.result())
            except lanecast.LanecastError as error:
                time.sleep(0.5)
                return True, f"paid_count={get_paid_count()}, but no outcome: {error!r}"
        return False, f"paid_count={get_paid_count()} outcomes={dict(counts)}"


run_scenario(revoke_during_batch)
