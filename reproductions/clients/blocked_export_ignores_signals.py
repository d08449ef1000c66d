"""`lanecast export` must end after SIGTERM while the reader of its output pipe does not read.

The control runs `tail --no-follow` in the same state.
"""

import subprocess
import time

from harness import Cluster, SetupError, build_transfer, run_scenario


def terminate_blocked_command(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        cluster.submit_rows("bank-1", [build_transfer(f"pay-{i}", 1, 2, 1) for i in range(10_000)])
        arguments = ["tail", "--no-follow"] if is_control else ["export"]
        process = cluster.spawn_command(*arguments, stdout=subprocess.PIPE)
        if not process.stdout.read(2000):
            raise SetupError("the command has no output")
        time.sleep(1.5)
        process.terminate()
        try:
            return False, f"exit_code={process.wait(8)}"
        except subprocess.TimeoutExpired:
            process.kill()
            return True, "the command still runs 8 s after SIGTERM"


run_scenario(terminate_blocked_command)
