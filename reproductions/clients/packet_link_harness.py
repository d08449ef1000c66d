"""An IP link between two private network namespaces, with a rate, a delay and a drop-tail queue."""

import collections
import fcntl
import os
import select
import signal
import struct
import subprocess
import sys
import time

from harness import set_parent_death_signal

CLUSTER_HOST, CLIENT_HOST = "10.13.0.1", "10.13.1.2"
TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
BYTES_PER_S_MIN = 62_500


def enter_namespace():
    """Restarts this script in a new network namespace."""
    if os.environ.get("CLUSTER_HOST") != CLUSTER_HOST:
        os.environ["CLUSTER_HOST"] = CLUSTER_HOST
        os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv])
    run_shell(f"ip link set lo up; ip addr add {CLUSTER_HOST}/32 dev lo")


def run_shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


def open_tun(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(
        descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
    )
    return descriptor


class PacketLink:
    """`prefix` runs a command on the client's side. `queue_s` is the queue's length at the rate."""

    def __init__(self, mbit_per_s, round_trip_s, queue_s):
        self.holder = subprocess.Popen(
            ["unshare", "-n", "sleep", "3600"], preexec_fn=set_parent_death_signal
        )
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.prefix = ["nsenter", "-t", str(self.holder.pid), "-n"]
        descriptors = [open_tun("near"), open_tun("far")]
        run_shell(
            f"ip link set far netns {self.holder.pid}; ip link set near up;"
            f"ip route add {CLIENT_HOST} dev near src {CLUSTER_HOST}"
        )
        run_shell(
            f"ip link set lo up; ip addr add {CLIENT_HOST}/32 dev far; ip link set far up;"
            f"ip route add {CLUSTER_HOST} dev far",
            self.prefix,
        )
        arguments = [*descriptors, mbit_per_s * 125_000, round_trip_s / 2, queue_s]
        self.forwarder = subprocess.Popen(
            [sys.executable, "-B", __file__, *map(str, arguments)],
            pass_fds=descriptors,
            preexec_fn=set_parent_death_signal,
        )
        for descriptor in descriptors:
            os.close(descriptor)

    def set_minimum_rate(self):
        """Reduces the rate to `BYTES_PER_S_MIN`."""
        self.forwarder.send_signal(signal.SIGUSR1)

    def close(self):
        for process in self.forwarder, self.holder:
            process.kill()
            process.wait()


def forward_packets(first, second, bytes_per_s, delay_s, queue_s):
    peers = {int(first): int(second), int(second): int(first)}
    queues = {source: collections.deque() for source in peers}
    free_times = dict.fromkeys(peers, 0.0)

    def reduce_rate(signal_number, frame):
        nonlocal bytes_per_s
        bytes_per_s = BYTES_PER_S_MIN

    signal.signal(signal.SIGUSR1, reduce_rate)
    while True:
        due_time = min((queue[0][0] for queue in queues.values() if queue), default=None)
        timeout_s = None if due_time is None else max(0, due_time - time.monotonic())
        for source in select.select(list(peers), [], [], timeout_s)[0]:
            packet, now = os.read(source, 2048), time.monotonic()
            if free_times[source] - now <= queue_s:
                free_times[source] = max(free_times[source], now) + len(packet) / bytes_per_s
                queues[source].append((free_times[source] + delay_s, packet))
        for source, queue in queues.items():
            while queue and queue[0][0] <= time.monotonic():
                os.write(peers[source], queue.popleft()[1])


if __name__ == "__main__":
    forward_packets(*map(float, sys.argv[1:]))
