"""`export` delivered nothing on a link of 0.5 Mbit/s whose router queues 3 s of packets.

The link has a round trip of 50 ms and no random loss. The control has a queue of 0.1 s.
"""

import subprocess

from harness import Cluster, build_transfer, run_scenario
from packet_link_harness import PacketLink, enter_namespace

ROW_COUNT = 1500


def export_over_link(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        rows = [
            build_transfer(f"pay-{index}", 1, 2, 1, memo="m" * 1000) for index in range(ROW_COUNT)
        ]
        cluster.submit_rows("bank-1", rows)
        link = PacketLink(0.5, 0.05, 0.1 if is_control else 3)
        export = cluster.spawn_command(
            "export",
            "--client",
            "bank-1",
            prefix=link.prefix,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        output, message = export.communicate()
        link.close()
        row_count = output.count("pay-")
        return (export.returncode, row_count) != (0, ROW_COUNT), (
            f"exit_code={export.returncode} row_count={row_count} {message.strip()}"
        )


enter_namespace()
run_scenario(export_over_link)
