import asyncio
import contextlib
import time
from pathlib import Path

import pytest
from conftest import Accounts, run_cluster

import lanecast
from lanecast import AsyncClient


def test_concurrent_tasks_get_their_own_answers(cluster: Path, accounts: Accounts) -> None:
    async def run_tasks() -> None:
        postings = accounts.build_postings(2000)
        async with AsyncClient(cluster, "bank-1") as bank:
            outcomes = await asyncio.gather(*map(bank.submit, postings))
            lookups = await asyncio.gather(
                *(bank.look_up_ids([posting.transaction_id]) for posting in postings[:12])
            )
            assert [row.position for [row] in lookups] == [row.position for row in outcomes[:12]]
            subscription = bank.subscribe(accounts.start, await bank.fetch_head_position())
            positions = {row.transaction_id: row.position async for row in subscription}
            assert positions == {row.transaction_id: row.position for row in outcomes}
            assert (await bank.fetch_balances([accounts.debit]))[0].balance == -len(postings)
            with pytest.raises(lanecast.UnauthorizedError):
                await bank.fetch_balances([accounts.credit])
            with pytest.raises(lanecast.UnauthorizedError):
                await bank.look_up_ids(["a"], owner=2)
            waiting = asyncio.create_task(bank.fetch_balances([], min_position=2**60))
            await asyncio.sleep(0)
        with pytest.raises(lanecast.ClosedError):
            await waiting

    asyncio.run(run_tasks())


def test_cancelled_waits_lose_no_transaction(cluster: Path, accounts: Accounts) -> None:
    async def read_positions() -> list[int]:
        async with AsyncClient(cluster, "bank-1") as bank:
            await bank.submit_many(accounts.build_postings(100))
            subscription = bank.subscribe(accounts.start, accounts.start + 100)
            task = asyncio.ensure_future(anext(subscription))
            await asyncio.sleep(0)
            # The batch arrives while the loop is blocked, so the cancellation discards it.
            time.sleep(0.5)  # noqa: ASYNC251
            assert task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            return [row.position async for row in subscription]

    assert asyncio.run(read_positions()) == list(range(accounts.start, accounts.start + 100))


def test_a_cancelled_batch_stops_and_is_safe_to_repeat(cluster: Path, accounts: Accounts) -> None:
    async def cancel_and_repeat() -> None:
        postings = accounts.build_postings(60_000)
        async with AsyncClient(cluster, "bank-1") as bank:
            task = asyncio.create_task(bank.submit_many(postings))
            await asyncio.sleep(0)
            await bank.submit(postings[0])
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            assert all(outcome.is_posted for outcome in await bank.submit_many(postings[:-1]))
            assert (await bank.look_up_ids([postings[-1].transaction_id]))[0].status == "not_seen"
            assert (await bank.fetch_balances([accounts.debit]))[0].balance == 1 - len(postings)

    asyncio.run(cancel_and_repeat())


def test_concurrent_reads_without_replicas_end_at_their_timeout(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "cluster") as path:
        pass

    async def measure_reads() -> float:
        async with AsyncClient(path, "bank-1", timeout=0.5) as bank:
            start_s = time.monotonic()
            reads = [bank.fetch_balances([1]) for _ in range(80)]
            errors = await asyncio.gather(*reads, return_exceptions=True)
            assert all(isinstance(error, lanecast.UnavailableError) for error in errors)
            return time.monotonic() - start_s

    # Groups of four reads, each with its own timeout, would take 10 s.
    assert asyncio.run(measure_reads()) < 5
