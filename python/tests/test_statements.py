"""Lists of accounts, statements and commit times."""

import asyncio
import datetime
from pathlib import Path

import pytest
from conftest import Accounts

import lanecast
from lanecast import AsyncClient, Client, InterestRun, OpenAccounts, Posting, SetLimit


def test_statement_adds_up_after_refusals_and_interest(
    cluster: Path, operator: Client, bank: Client, accounts: Accounts
) -> None:
    # They fill more than one page.
    postings = accounts.build_postings(10_050, amount=100)
    last_position = max(outcome.position or 0 for outcome in bank.submit_many(postings))
    operator.submit(Posting("limit", SetLimit(account=accounts.debit, overdraft_limit=0)))
    assert bank.submit(accounts.build_postings(1)[0]).result == "overdraft_limit_exceeded"
    operator.submit(Posting("fund", OpenAccounts(first=999, count=1, owner=0, overdraft_limit=0)))
    today = datetime.datetime.now(datetime.UTC).date()
    for year, expected in (today.year + 20, "business_date_too_far"), (today.year - 1, "posted"):
        run = InterestRun(
            rate_ppb=10**7, business_date=datetime.date(year, 12, 31), funding_account=999
        )
        assert operator.submit(Posting(f"interest-{year}", run)).result == expected

    pages = list(bank.iter_statement_pages(accounts.debit))
    entries = [entry for page in pages for entry in page.entries]
    balance = {row.account: row.balance for row in bank.iter_accounts()}[accounts.debit]
    assert len(pages) > 1
    assert sum(entry.amount for entry in entries) == pages[-1].closing_balance == balance
    assert (pages[0].opening_balance, balance) == (0, -1_015_050)
    assert [entry.kind for entry in entries[-2:]] == ["limit_changed", "interest"]

    for until, is_interim in (entries[-1].time, False), (datetime.date(2200, 1, 1), True):
        bounded_pages = bank.iter_statement_pages(accounts.debit, until=until)
        assert {page.is_interim for page in bounded_pages} == {is_interim}

    [page] = bank.iter_statement_pages(accounts.debit, since=entries[-1].time)
    assert (page.opening_balance, page.entries) == (-1_005_000, entries[-1:])
    [page] = bank.iter_statement_pages(accounts.debit, start=last_position, stop=last_position + 1)
    [entry] = page.entries
    [lookup] = bank.look_up_ids([entry.transaction_id])
    assert entry.time == lookup.time == next(bank.subscribe(last_position)).time
    assert entry.time is not None
    assert abs(datetime.datetime.now(datetime.UTC) - entry.time) < datetime.timedelta(minutes=5)

    async def read_with_asyncio() -> None:
        async with AsyncClient(cluster, "bank-1") as client:
            assert [page async for page in client.iter_statement_pages(accounts.debit)] == pages
            assert {row.owner async for row in client.iter_accounts()} == {1}

    asyncio.run(read_with_asyncio())


def test_bad_statement_requests_raise(bank: Client, accounts: Accounts) -> None:
    with pytest.raises(lanecast.UnauthorizedError):
        next(bank.iter_statement_pages(accounts.credit))
    with pytest.raises(lanecast.UnauthorizedError):
        next(bank.iter_accounts(owner=2))
    with pytest.raises(lanecast.InvalidRequestError, match="nonempty range"):
        next(bank.iter_statement_pages(accounts.debit, start=5, stop=5))
    with pytest.raises(lanecast.InvalidRequestError, match="is not a time"):
        next(bank.iter_statement_pages(accounts.debit, since=datetime.datetime(2026, 3, 31)))
    with pytest.raises(TypeError, match="must be date or datetime"):
        next(bank.iter_statement_pages(accounts.debit, since="2026-03-31"))  # type: ignore[arg-type]
