"""After SIGTERM, an export whose reader keeps reading must end with its failure line.

The reader takes 125 kB/s (1 Mbit/s, as `export | ssh` would), and never pauses. The control reads 1
MB/s.
"""

import os
import signal
import subprocess
import time

from harness import Cluster, SetupError, build_transfer, run_scenario


def interrupt_export(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        cluster.submit_rows(
            "bank-1", [build_transfer(f"pay-{index}", 1, 2, 1) for index in range(100_000)]
        )
        export = cluster.spawn_command("export", "--client", "bank-1", stdout=subprocess.PIPE)
        output, is_signalled = b"", False
        while chunk := os.read(export.stdout.fileno(), 8192):
            output += chunk
            time.sleep(len(chunk) / (1_000_000 if is_control else 125_000))
            if len(output) > 100_000 and not is_signalled:
                export.send_signal(signal.SIGTERM)
                is_signalled = True
        if export.wait() != 2:
            raise SetupError(f"exit_code={export.returncode}")
        return b"INCOMPLETE" not in output, f"byte_count={len(output)} end={output[-110:]}"


run_scenario(interrupt_export)
