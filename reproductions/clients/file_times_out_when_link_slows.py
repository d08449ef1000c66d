"""A file must be acknowledged although its link falls from 10 to 0.5 Mbit/s.

The rows in flight then need longer than `--timeout`. The control keeps the rate.
"""

import subprocess

from harness import Cluster, run_scenario
from packet_link_harness import PacketLink, enter_namespace

ROW_COUNT, FAST_ROW_COUNT = 5500, 2500


def submit_over_link(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        path = cluster.root / "payments.csv"
        rows = (f"pay-{index:030},1,2,1,{'m' * 500}\n" for index in range(ROW_COUNT))
        path.write_text("transaction_id,debit,credit,amount,memo\n" + "".join(rows))
        link = PacketLink(10, 0.03, 0.2)
        arguments = ["submit", path, "--client", "bank-1", "--timeout", 15]
        command = cluster.spawn_command(
            *arguments, prefix=link.prefix, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        line = b""
        for index, line in enumerate(command.stdout):  # noqa: B007
            if index == FAST_ROW_COUNT and not is_control:
                link.set_minimum_rate()
        link.close()
        return command.wait() != 0, f"summary={line}"


enter_namespace()
run_scenario(submit_over_link)
