"""After SIGTERM, an export to a terminal that is read at 1 kB/s must end with its failure line.

It must also add no row to its buffer of 64 KiB. The reader is slow until 12 s after the signal,
which is four times the export's timeout. The control reads 30 times as fast.
"""

import contextlib
import os
import time

from harness import Cluster, build_transfer, run_scenario


def interrupt_export(binary, is_control):
    bytes_per_s = 30_000 if is_control else 1000
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        rows = [build_transfer(f"pay-{index}", 1, 2, 1, memo="m" * 400) for index in range(5000)]
        cluster.submit_rows("bank-1", rows)
        reader, writer = os.openpty()
        export = cluster.spawn_command("export", "--client", "bank-1", stdout=writer)
        os.close(writer)
        output, is_signalled = b"", False
        # The output of a terminal ends with EIO.
        with contextlib.suppress(OSError):
            while chunk := os.read(reader, bytes_per_s // 10):
                output += chunk
                if export.poll() is None and len(output) < 16 * bytes_per_s:
                    time.sleep(len(chunk) / bytes_per_s)
                if len(output) > 4 * bytes_per_s and not is_signalled:
                    export.terminate()
                    is_signalled = True
        has_failure_line = b"INCOMPLETE" in output[-50:]
        has_later_rows = len(output) > 4 * bytes_per_s + 100_000
        return (
            not has_failure_line or has_later_rows,
            f"exit_code={export.wait()} {has_failure_line=} byte_count={len(output)}",
        )


run_scenario(interrupt_export)
