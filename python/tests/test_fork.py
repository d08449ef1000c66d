import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from test_sessions import list_established_sockets

PROLOGUE = """
import contextlib, multiprocessing, os, signal, socket, subprocess, sys, time, lanecast
from pathlib import Path
from test_sessions import list_established_sockets, list_socket_descriptors, list_sockets
client = lanecast.Client(sys.argv[1])
client.fetch_balances([])
"""

ORPHAN_PROGRAM = """
subscription = client.subscribe()
next(subscription)
print(*(list_sockets() & list_established_sockets()), flush=True)
if os.fork() != 0:
    os.kill(os.getpid(), signal.SIGKILL)
sys.stdin.read()
print(lanecast.Client(sys.argv[1]).fetch_balances([]))
"""

SUBSCRIPTION_PROGRAM = """
def list_polled_sockets():
    fields = []
    for path in Path("/proc/self/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            fields += path.read_text().split(" ")
    return {f"socket:[{int(field[4:], 16)}]" for field in fields if field.startswith("ino:")}

subscription = client.subscribe()
next(subscription)
if os.fork() == 0:
    del subscription
    sys.exit()
assert os.wait()[1] == 0
deadline = time.monotonic() + 10
while (list_sockets() & list_established_sockets()) - list_polled_sockets():
    assert time.monotonic() < deadline, "the child has removed a socket from the epoll instance"
    time.sleep(0.1)
"""

REUSE_PROGRAM = """
descriptors = list_socket_descriptors()
sessions = descriptors.keys() & list_established_sockets()
assert sessions
reader, writer = socket.socketpair()
client.close()
while sessions & list_sockets():
    time.sleep(0.01)
copies = [os.dup(writer.fileno()) for _ in range(max(descriptors.values()))]
if os.fork() == 0:
    sys.exit(not all(os.path.sameopenfile(copy, writer.fileno()) for copy in copies))
assert os.wait()[1] == 0
"""

WORKER_PROGRAM = """
def read_balances():
    with lanecast.Client(sys.argv[1]) as own_client:
        assert own_client.fetch_balances([]) == []
        subprocess.run(["true"], check=True, preexec_fn=os.getpid)
        assert own_client.fetch_balances([]) == []

worker = multiprocessing.get_context("fork").Process(target=read_balances)
worker.start()
worker.join()
assert worker.exitcode == 0
assert client.fetch_balances([]) == []
"""

COROUTINE_PROGRAM = """
import asyncio

async def fork_beside_a_waiting_task():
    async with lanecast.AsyncClient(sys.argv[1]) as async_client:
        task = asyncio.ensure_future(anext(async_client.subscribe(start=1 << 40)))
        await asyncio.sleep(0)
        if os.fork() == 0:
            sys.exit()
        assert os.wait()[1] == 0
        assert await asyncio.wait_for(async_client.fetch_balances([]), 20) == []
        task.cancel()

asyncio.run(fork_beside_a_waiting_task())
"""

ENVIRONMENT = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}


def build_command(program: str, cluster: Path) -> list[str]:
    return [sys.executable, "-c", PROLOGUE + program, str(cluster)]


def run_program(program: str, cluster: Path) -> None:
    subprocess.run(build_command(program, cluster), env=ENVIRONMENT, timeout=60, check=True)


@pytest.mark.usefixtures("accounts")
def test_sessions_end_with_a_killed_parent(cluster: Path) -> None:
    command, pipe = build_command(ORPHAN_PROGRAM, cluster), subprocess.PIPE
    with subprocess.Popen(command, env=ENVIRONMENT, stdin=pipe, stdout=pipe, text=True) as parent:
        assert parent.stdout is not None
        sockets = set(parent.stdout.readline().split())
        assert sockets
        assert parent.wait(60) == -signal.SIGKILL
        deadline = time.monotonic() + 10
        while sockets & list_established_sockets():
            assert time.monotonic() < deadline, "the child keeps a session open"
            time.sleep(0.1)
        assert parent.communicate(timeout=60)[0] == "[]\n"


@pytest.mark.usefixtures("accounts")
def test_an_exiting_child_leaves_a_subscription_registered(cluster: Path) -> None:
    run_program(SUBSCRIPTION_PROGRAM, cluster)


def test_a_child_keeps_files_that_reuse_session_descriptors(cluster: Path) -> None:
    run_program(REUSE_PROGRAM, cluster)


def test_a_multiprocessing_worker_can_connect_and_fork(cluster: Path) -> None:
    run_program(WORKER_PROGRAM, cluster)


def test_an_exiting_child_leaves_an_async_client_working(cluster: Path) -> None:
    run_program(COROUTINE_PROGRAM, cluster)
