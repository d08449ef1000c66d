"""One real cluster for all tests, from the `lanecast` command on PATH."""

import contextlib
import itertools
import shutil
import subprocess
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from lanecast import Client, OpenAccounts, Posting, Transfer

FIRST_ACCOUNTS = itertools.count(1000, 2)


@dataclass
class Accounts:
    """A new account of bank 1, one of bank 2, and the position after their opening."""

    debit: int
    credit: int
    start: int

    def build_postings(self, count: int, amount: int = 1) -> list[Posting]:
        transfer = Transfer(debit=self.debit, credit=self.credit, amount=amount)
        prefix = uuid.uuid4().hex
        return [Posting(f"{prefix}-{index}", transfer) for index in range(count)]


@contextlib.contextmanager
def run_cluster(directory: Path) -> Iterator[Path]:
    command = ["lanecast", "local", "start", "--dir", str(directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert process.stdout.readline().startswith("The cluster is ready")
            yield directory / "cluster.toml"
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("lanecast") / "cluster"
    with run_cluster(directory) as path:
        yield path
    shutil.rmtree(directory)


@pytest.fixture
def operator(cluster: Path) -> Iterator[Client]:
    with Client(cluster) as client:
        yield client


@pytest.fixture
def bank(cluster: Path) -> Iterator[Client]:
    with Client(cluster, "bank-1") as client:
        yield client


@pytest.fixture
def accounts(operator: Client) -> Accounts:
    first = next(FIRST_ACCOUNTS)
    outcomes = operator.submit_many(
        Posting(
            f"open-{account}",
            OpenAccounts(first=account, count=1, owner=owner, overdraft_limit=2**62),
        )
        for account, owner in [(first, 1), (first + 1, 2)]
    )
    assert all(outcome.is_posted for outcome in outcomes)
    return Accounts(first, first + 1, 1 + max(outcome.position or 0 for outcome in outcomes))
