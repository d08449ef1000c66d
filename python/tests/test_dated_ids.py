"""IDs that are scoped by a business date."""

import datetime
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

import lanecast
from lanecast import Client, OpenAccounts, Posting, Transfer

# No other test uses this bank, whose policy is permanent.
BANK, ACCOUNT = 5, 987_000
DATES = [datetime.date(2026, 3, 30), datetime.date(2026, 3, 31)]


def test_each_date_is_a_scope_and_every_answer_has_it(cluster: Path, operator: Client) -> None:
    opening = OpenAccounts(first=ACCOUNT, count=2, owner=BANK, overdraft_limit=100)
    assert operator.submit(Posting("open-dated", opening)).is_posted
    posting = Posting("pay-1", Transfer(debit=ACCOUNT, credit=ACCOUNT + 1, amount=1))
    postings = [replace(posting, transaction_id_date=date) for date in DATES]
    with Client(cluster, f"bank-{BANK}") as bank:
        assert bank.submit(postings[0]).status == "invalid"
        command = ["lanecast", "set-id-policy", "business-date", str(BANK), "--cluster", cluster]
        subprocess.run([str(argument) for argument in command], check=True)
        first, second = (bank.submit(posting) for posting in postings)
        assert (first.result, second.result) == ("posted", "posted")
        assert first.position is not None
        assert bank.submit(postings[0]) == replace(first, status="duplicate")
        assert bank.submit(posting).status == "invalid"

        [lookup] = bank.look_up_ids(["pay-1"], date=DATES[1])
        assert (lookup.position, lookup.transaction_id_date) == (second.position, DATES[1])
        with pytest.raises(lanecast.InvalidRequestError, match="look it up with its date"):
            bank.look_up_ids(["pay-1"])
        with pytest.raises(lanecast.InvalidRequestError, match="is not a business date"):
            bank.submit(replace(posting, transaction_id_date=datetime.datetime(2026, 3, 31)))

        expected = [("pay-1", date) for date in DATES]
        assert [
            (row.transaction_id, row.transaction_id_date) for row in (first, second)
        ] == expected
        subscription = bank.subscribe(first.position)
        rows = [next(subscription) for _ in DATES]
        assert [(row.transaction_id, row.transaction_id_date) for row in rows] == expected
        [page] = bank.iter_statement_pages(ACCOUNT, start=first.position)
        assert [(row.transaction_id, row.transaction_id_date) for row in page.entries] == expected
