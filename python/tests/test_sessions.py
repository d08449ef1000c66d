import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import Accounts

from lanecast import Client


def list_sockets() -> set[str]:
    targets = set()
    for descriptor in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(descriptor.readlink()))
    return {target for target in targets if target.startswith("socket:")}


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
