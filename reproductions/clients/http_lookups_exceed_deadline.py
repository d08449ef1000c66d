"""While lanes have no majority, more than 8 concurrent HTTP lookups get 503 after 20 s. The control
sends 8.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, call_api, run_scenario


def run_lookups(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_all()
        for name in cluster.list_names("lane")[1:]:
            cluster.stop_node(name)
        time.sleep(2)

        def look_up_id(index):
            start = time.monotonic()
            code, _ = call_api(cluster.connect_http("bank-1"), f"transactions/pay-{index}")
            return code, round(time.monotonic() - start)

        request_count = 8 if is_control else 20
        with ThreadPoolExecutor(request_count) as executor:
            counts = Counter(executor.map(look_up_id, range(request_count)))
        return (
            any(code != 200 or duration_s > 15 for code, duration_s in counts),
            f"requests by (code, duration_s): {dict(counts)}",
        )


run_scenario(run_lookups)
