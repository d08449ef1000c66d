"""After SIGTERM, an export whose reader never pauses for 3 s must end with its failure line.

A socket is read at 30 kB/s, and a pipe at 1 kB/s. The control reads 10 times as fast.
"""

import os
import signal
import socket
import time

from harness import Cluster, build_transfer, run_scenario


def interrupt_exports(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        cluster.submit_rows("bank-1", [build_transfer(f"pay-{i}", 1, 2, 1) for i in range(50_000)])
        results = {}
        for kind, bytes_per_s in ("socket", 30_000), ("pipe", 1000):
            bytes_per_s *= 10 if is_control else 1
            reader, writer = (
                os.pipe() if kind == "pipe" else [s.detach() for s in socket.socketpair()]
            )
            export = cluster.spawn_command("export", "--client", "bank-1", stdout=writer)
            os.close(writer)
            output, is_signalled = b"", False
            while chunk := os.read(reader, bytes_per_s // 10):
                output += chunk
                if export.poll() is None:
                    time.sleep(len(chunk) / bytes_per_s)
                if len(output) > bytes_per_s // 2 and not is_signalled:
                    export.send_signal(signal.SIGTERM)
                    is_signalled = True
            results[kind] = (export.wait(), output[-50:])
        return any(b"INCOMPLETE" not in end for _, end in results.values()), str(results)


run_scenario(interrupt_exports)
