"""Subscriptions across a restore of the cluster."""

import asyncio
import json
import pickle
import shutil
import subprocess
import time
from operator import sub
from pathlib import Path

import pytest
from conftest import run_cluster

from lanecast import (
    AsyncClient,
    Client,
    InvalidRequestError,
    OpenAccounts,
    Posting,
    RestoredError,
    Transfer,
)


def submit_transfers(bank: Client, id_prefix: str) -> int:
    """Orders five transfers, and returns the end of the order."""
    transfer = Transfer(debit=1, credit=2, amount=1)
    bank.submit_many(Posting(f"{id_prefix}-{index}", transfer) for index in range(5))
    return bank.fetch_head_position()


def fetch_commit_indexes(cluster: Path) -> list[int]:
    command = ["lanecast", "status", "--json", "--timeout=30", f"--cluster={cluster}"]
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    return [lane["commit_index"] for lane in status["lanes"]]


def wait_until_positions_are_logged(cluster: Path) -> None:
    """An epoch keeps only the positions that the logs state, a few entries after their batches."""
    start_indexes, deadline = fetch_commit_indexes(cluster), time.monotonic() + 60
    while min(map(sub, fetch_commit_indexes(cluster), start_indexes)) < 50:
        assert time.monotonic() < deadline, f"a lane stays near start_indexes={start_indexes}"
        time.sleep(0.1)


def restore_cluster(directory: Path, backup_directory: Path, first_position: int) -> None:
    shutil.rmtree(directory / "nodes")
    backup_directory.rename(directory / "nodes")
    command = ["lanecast", "restore", "--new-epoch", "--cluster", str(directory / "cluster.toml")]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    assert f"below position {first_position}." in output


async def count_transactions(cluster: Path, start: int, stop: int) -> int:
    async with AsyncClient(cluster, "bank-1") as bank:
        subscription = bank.subscribe(start, stop, epoch=await bank.fetch_epoch())
        return len([transaction async for transaction in subscription])


def test_a_subscription_reports_a_restore_and_resumes(tmp_path: Path) -> None:
    directory, backup_directory = tmp_path / "cluster", tmp_path / "backup"
    with run_cluster(directory) as cluster, Client(cluster, "bank-1") as bank:
        kept_end = submit_transfers(bank, "kept")
        wait_until_positions_are_logged(cluster)
    shutil.copytree(directory / "nodes", backup_directory)
    with run_cluster(directory), Client(cluster, "bank-1") as bank:
        stale_end = submit_transfers(bank, "lost")
        subscription = bank.subscribe(0, stale_end)
        assert (len(list(subscription)), subscription.epoch, bank.fetch_epoch()) == (10, 0, 0)
    restore_cluster(directory, backup_directory, kept_end)

    with run_cluster(directory), Client(cluster, "bank-1") as bank:
        epoch = bank.fetch_epoch()
        for stop in None, stale_end, kept_end:
            stale = bank.subscribe(stale_end, stop)
            with pytest.raises(RestoredError, match=f"still holds is {kept_end - 1};") as raised:
                next(stale)
            error = pickle.loads(pickle.dumps(raised.value))
            assert (error.resume_position, error.resume_epoch, stale.epoch) == (kept_end, epoch, 0)

        end = submit_transfers(bank, "new")
        resumed = bank.subscribe(kept_end, end)
        assert (len(list(resumed)), resumed.epoch) == (5, epoch)
        assert asyncio.run(count_transactions(cluster, end - 1, end)) == 1
        with pytest.raises(InvalidRequestError, match="is below start"):
            next(bank.subscribe(end + 1, end, epoch=epoch))
    shutil.rmtree(directory)


def test_a_statement_does_not_continue_across_a_restore(tmp_path: Path) -> None:
    directory, backup_directory = tmp_path / "cluster", tmp_path / "backup"
    with run_cluster(directory) as cluster:
        bank = Client(cluster, "bank-1")
        with Client(cluster) as operator:
            opening = OpenAccounts(first=7001, count=2, owner=1, overdraft_limit=10**6)
            assert operator.submit(Posting("open", opening)).is_posted
        wait_until_positions_are_logged(cluster)
    shutil.copytree(directory / "nodes", backup_directory)
    with bank:
        with run_cluster(directory):
            # These entries fill more than one page.
            transfer = Transfer(debit=7001, credit=7002, amount=1)
            bank.submit_many(Posting(f"lost-{index}", transfer) for index in range(10_100))
            pages = bank.iter_statement_pages(7001)
            next(pages)
        restore_cluster(directory, backup_directory, 1)
        with run_cluster(directory), pytest.raises(RestoredError) as raised:
            next(pages)
    assert raised.value.resume_position == 1
    shutil.rmtree(directory)
