import datetime
import itertools
import os
import pickle
import re
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from conftest import Accounts

import lanecast
from lanecast import Client, Posting, Transfer


def test_a_retry_gets_the_original_outcome(bank: Client, accounts: Accounts) -> None:
    amount = 2**62 - 1
    first, second = accounts.build_postings(2, amount)
    outcome = bank.submit(first)
    assert (outcome.position, outcome.is_posted) == (accounts.start, True)
    outcomes = bank.submit_many([first, replace(first, memo="changed"), second])
    assert outcomes[0] == replace(outcome, status="duplicate")
    assert outcomes[1] == replace(outcome, status="conflict", result=None)
    assert (outcomes[2].is_acknowledged, outcomes[2].result) == (True, "overdraft_limit_exceeded")
    [balance] = bank.fetch_balances([accounts.debit])
    assert (balance.balance, balance.position) == (-amount, accounts.start + 2)


def test_look_ups_and_a_resumed_subscription_agree_with_a_batch(
    bank: Client, accounts: Accounts
) -> None:
    outcomes = bank.submit_many(accounts.build_postings(10_000))
    expected = [(outcome.position, outcome.transaction_id, "posted") for outcome in outcomes]
    *lookups, missing = bank.look_up_ids(
        [outcome.transaction_id for outcome in outcomes] + [b"\xff"]
    )
    assert [
        (lookup.position, lookup.transaction_id, lookup.result) for lookup in lookups
    ] == expected
    stop = bank.fetch_head_position()
    assert missing == lanecast.Lookup(b"\xff", "not_seen", None, None, stop)

    subscription = bank.subscribe(accounts.start)
    transactions = [next(subscription) for _ in range(1234)]
    transactions += bank.subscribe(subscription.next_position, stop)
    assert [(row.position, row.transaction_id, row.result) for row in transactions] == sorted(
        expected
    )


def test_every_operation_is_read_back_as_submitted(bank: Client, accounts: Accounts) -> None:
    transfer = Transfer(debit=accounts.debit, credit=2**64 - 1, amount=3)
    date = datetime.date(2026, 3, 31)
    postings = [
        Posting(b"\xfe", transfer, b"\x00\xff"),
        Posting("é", lanecast.MultiTransfer([transfer, transfer]), "é"),
        Posting("open", lanecast.OpenAccounts(first=1, count=2, owner=3, overdraft_limit=4)),
        Posting("limit", lanecast.SetLimit(account=1, overdraft_limit=2)),
        Posting("run", lanecast.InterestRun(rate_ppb=-1, business_date=date, funding_account=2)),
    ]
    bank.submit_many(postings)
    transactions = bank.subscribe(accounts.start, bank.fetch_head_position())
    assert {(row.transaction_id, row.operation, row.memo) for row in transactions} == {
        (posting.transaction_id, posting.operation, posting.memo) for posting in postings
    }


def test_a_bank_cannot_reach_the_data_of_another(
    cluster: Path, operator: Client, bank: Client, accounts: Accounts
) -> None:
    posting, foreign_debit = accounts.build_postings(2)
    assert bank.submit(posting).is_posted
    ids = [posting.transaction_id]
    with Client(cluster, "bank-2") as recipient, Client(cluster, "bank-3") as other:
        stop = other.fetch_head_position()
        assert [row.transaction_id for row in recipient.subscribe(accounts.start, stop)] == ids
        assert list(other.subscribe(0, stop)) == []
        assert other.look_up_ids(ids)[0].status == "not_seen"
        assert operator.look_up_ids(ids, owner=bank.client_id)[0].status == "final"
        for client in recipient, other:
            with pytest.raises(lanecast.UnauthorizedError):
                client.look_up_ids(ids, owner=bank.client_id)
            with pytest.raises(lanecast.UnauthorizedError):
                client.fetch_balances([accounts.debit], min_position=stop)
            assert client.submit(foreign_debit).result == "account_not_owned"
        limit = lanecast.SetLimit(account=accounts.debit, overdraft_limit=0)
        assert other.submit(Posting("limit", limit)).result == "operator_required"
    assert bank.fetch_balances([accounts.debit])[0].balance == -1


def test_one_invalid_posting_keeps_the_batch_from_being_sent(
    bank: Client, accounts: Accounts
) -> None:
    [valid] = accounts.build_postings(1)
    cases: list[tuple[Any, Any, type[Exception]]] = [
        *[("a", amount, TypeError) for amount in [12.5, 1250.0, Decimal(5), "5", True, None]],
        *[("a", amount, lanecast.InvalidRequestError) for amount in [-1, 2**64]],
        *[(id_, 5, lanecast.InvalidRequestError) for id_ in ["", "x" * 65]],
        (7, 5, TypeError),
    ]
    for id_, amount, expected in cases:
        with pytest.raises(expected, match=r"postings\[1\]"):
            bank.submit_many([valid, Posting(id_, Transfer(debit=1, credit=2, amount=amount))])
    with pytest.raises(TypeError, match="not one ID"):
        bank.look_up_ids("pay-1")
    assert bank.fetch_head_position() == accounts.start


def test_setup_failures_have_their_own_exceptions(cluster: Path) -> None:
    with pytest.raises(lanecast.ConfigurationError, match="bank-999"):
        Client(cluster, "bank-999")
    with pytest.raises(lanecast.ConfigurationError, match="north"):
        Client(cluster, region="north")
    with Client(cluster, timeout=0.2) as client, pytest.raises(lanecast.UnavailableError):
        client.fetch_balances([], min_position=2**60)
    error = pickle.loads(pickle.dumps(lanecast.HistoryUnavailableError("discarded", 7)))
    assert (str(error), error.earliest_position) == ("discarded", 7)


def test_credentials_of_another_cluster_are_refused(cluster: Path, tmp_path: Path) -> None:
    subprocess.run(["lanecast", "init", "--bank-count=1", f"--dir={tmp_path}"], check=True)
    with pytest.raises(lanecast.ConfigurationError, match="cluster"):
        Client(cluster, credentials=tmp_path / "clients" / "bank-1")


def test_a_revoked_certificate_ends_a_subscription(cluster: Path) -> None:
    with ThreadPoolExecutor(1) as pool, Client(cluster, "bank-6") as client:
        waiting = pool.submit(next, client.subscribe(client.fetch_head_position()))
        command = ["lanecast", "certificate", "revoke", "--client=bank-6", f"--cluster={cluster}"]
        subprocess.run(command, check=True)
        assert isinstance(waiting.exception(60), lanecast.AuthenticationError)


def test_a_waiting_call_releases_the_gil_and_ends_at_close(
    bank: Client, accounts: Accounts
) -> None:
    subscription = bank.subscribe(accounts.start)
    with ThreadPoolExecutor(1) as pool, bank:
        first, second = pool.submit(next, subscription), pool.submit(next, subscription)
        outcome = bank.submit(*accounts.build_postings(1))
        assert first.result(60).position == outcome.position
    assert isinstance(second.exception(), lanecast.ClosedError)


def test_sigint_interrupts_a_call_and_the_subscription_continues(
    bank: Client, accounts: Accounts
) -> None:
    # A shell's background job inherits an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    subscription = bank.subscribe(accounts.start)
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    with pytest.raises(KeyboardInterrupt):
        next(subscription)
    outcome = bank.submit(*accounts.build_postings(1))
    assert next(subscription).position == outcome.position


def test_an_interrupt_after_a_native_call_loses_no_transaction(
    bank: Client, accounts: Accounts
) -> None:
    def raise_interrupt(frame: FrameType, event: str, argument: object) -> None:
        """CPython runs signal handlers when a native call returns."""
        if event == "c_return" and frame.f_globals["__name__"].startswith("lanecast"):
            raise KeyboardInterrupt

    expected = sorted(
        outcome.position or 0 for outcome in bank.submit_many(accounts.build_postings(20))
    )
    subscription, positions = bank.subscribe(expected[0], expected[-1] + 1), []
    # The exception removes the profile function, so that every other attempt completes.
    for profile_function in itertools.cycle([raise_interrupt, None]):
        sys.setprofile(profile_function)
        try:
            positions.append(next(subscription).position)
        except KeyboardInterrupt:
            pass
        except StopIteration:
            break
        finally:
            sys.setprofile(None)
    assert positions == expected


FORK_PROGRAM = """
import os, sys, lanecast
client = lanecast.Client(sys.argv[1])
client.fetch_balances([])
if os.fork() == 0:
    try:
        client.fetch_balances([])
    except lanecast.ClosedError as error:
        sys.exit(f"{error} {lanecast.Client(sys.argv[1]).fetch_balances([])}")
os.wait()
client.fetch_balances([])
"""


REVOCATION_PROGRAM = """
import os, subprocess, sys, time, lanecast
path, credentials = sys.argv[1:]
parent_client = lanecast.Client(path, credentials=credentials)
if os.fork() != 0:
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
client = lanecast.Client(path, credentials=credentials, timeout=10)
client.fetch_balances([])
for region in "east", "central", "west":
    revocation = ["certificate", "revoke", f"--node=replica-{region}-1", f"--cluster={path}"]
    subprocess.run(["lanecast", *revocation], check=True)
for _ in range(200):
    client.fetch_balances([])
    time.sleep(0.1)
"""


def test_a_forked_process_leaves_revoked_nodes(cluster: Path, tmp_path: Path) -> None:
    # Only this copy gets the revocations, so the nodes keep answering.
    for name in "cluster.toml", "issued-certificates.pem":
        shutil.copy(cluster.with_name(name), tmp_path)
    paths = [tmp_path / "cluster.toml", cluster.parent / "clients" / "operator"]
    command = [sys.executable, "-c", REVOCATION_PROGRAM, *map(str, paths)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert re.search(r"lanecast\.errors\..* is revoked", process.stderr), process


def test_a_forked_process_needs_its_own_client(cluster: Path) -> None:
    command = [sys.executable, "-c", FORK_PROGRAM, str(cluster)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    assert re.search(r"after fork.* \[\]", process.stderr)
