import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import Accounts

from lanecast import Client


def list_socket_descriptors() -> dict[str, int]:
    targets = {}
    for descriptor in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets[str(descriptor.readlink())] = int(descriptor.name)
    return {target: number for target, number in targets.items() if target.startswith("socket:")}


def list_sockets() -> set[str]:
    return set(list_socket_descriptors())


def list_established_sockets() -> set[str]:
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}


def test_an_idle_client_closes_its_sessions_and_reconnects(
    bank: Client, accounts: Accounts
) -> None:
    initial_sockets = list_sockets()
    first, second = accounts.build_postings(2)
    assert bank.submit(first).is_posted
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(bank.fetch_balances, [[accounts.debit]] * 8))
    assert list_sockets() - initial_sockets
    deadline = time.monotonic() + 30
    while sockets := list_sockets() - initial_sockets:
        assert time.monotonic() < deadline, f"socket_count={len(sockets)} remain open"
        time.sleep(0.1)
    assert bank.submit(second).is_posted
    assert bank.fetch_balances([accounts.debit])[0].balance == -2


def test_sessions_end_although_a_child_process_has_their_sockets(
    bank: Client, accounts: Accounts
) -> None:
    initial_sockets = list_sockets()
    bank.fetch_balances([accounts.debit])
    descriptors = list_socket_descriptors()
    sockets = descriptors.keys() - initial_sockets
    assert sockets & list_established_sockets()
    with subprocess.Popen(
        ["cat"], stdin=subprocess.PIPE, pass_fds=[descriptors[socket] for socket in sockets]
    ):
        bank.close()
        deadline = time.monotonic() + 10
        while sockets & list_established_sockets():
            assert time.monotonic() < deadline, "the child keeps a session open"
            time.sleep(0.1)
