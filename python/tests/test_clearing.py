"""Holds, currencies and controls."""

import asyncio
import datetime
from pathlib import Path

import pytest
from conftest import Accounts

import lanecast as lc
from lanecast import Client, Posting, Transfer


def test_each_operation_is_posted_and_read_back(
    cluster: Path, operator: Client, bank: Client
) -> None:
    start = operator.fetch_head_position()
    pounds, francs = (
        Transfer(debit=501, credit=502, amount=7),
        Transfer(debit=504, credit=503, amount=9),
    )
    with Client(cluster, "bank-2") as payee:
        steps: list[tuple[Client, lc.Operation]] = [
            (
                operator,
                lc.OpenAccounts(first=500 + n, count=1, owner=o, overdraft_limit=99, currency=c),
            )
            for n, o, c in [
                (0, 0, "GBP"),
                (1, 1, "GBP"),
                (2, 2, "GBP"),
                (3, 1, "CHF"),
                (4, 2, "CHF"),
            ]
        ]
        steps += [
            (bank, lc.Reserve(debit=501, credit=502, amount=50, hold=1, timeout_ms=10**6)),
            (bank, lc.Reserve(debit=501, credit=502, amount=5, hold=2, timeout_ms=10**6)),
            (bank, lc.Reserve(debit=501, credit=502, amount=6, hold=3, timeout_ms=10**6)),
            (payee, lc.Post(debit=501, credit=502, amount=43, hold=1)),
            (payee, lc.Void(debit=501, credit=502, hold=2)),
            (
                bank,
                lc.ReserveExchange(
                    debit=501,
                    credit=502,
                    amount=7,
                    hold=4,
                    timeout_ms=10**6,
                    counter_account=503,
                    counter_amount=9,
                ),
            ),
            (
                payee,
                lc.ReserveExchange(
                    debit=504,
                    credit=503,
                    amount=9,
                    hold=4,
                    timeout_ms=10**6,
                    counter_account=502,
                    counter_amount=7,
                ),
            ),
            (bank, lc.PostExchange(hold=4, legs=[pounds, francs])),
            (
                operator,
                lc.InterestRun(
                    rate_ppb=10**8,
                    business_date=datetime.date(2026, 3, 31),
                    funding_account=500,
                    debit_rate_ppb=2 * 10**8,
                    currency="GBP",
                ),
            ),
            (operator, lc.FreezeAccount(account=502, frozen="debits")),
            (operator, lc.FreezeBank(owner=77, frozen="both")),
            (operator, lc.MoveBalance(debit=502, credit=500, amount=55, reason="Décision 7")),
            (operator, lc.CloseAccount(account=502)),
            (bank, lc.Reserve(debit=503, credit=504, amount=1, hold=1, timeout_ms=1)),
        ]
        for index, (client, operation) in enumerate(steps):
            assert client.submit(Posting(f"clearing-{index}", operation)).result == "posted"
        subscription = operator.subscribe(start)
        expected = [operation for _, operation in steps] + [
            lc.Expire(debit=503, credit=504, hold=1)
        ]
        posted = (row.operation for row in subscription if row.result == "posted")
        assert [next(posted) for _ in expected] == expected

        [payer] = bank.fetch_balances([501])
        assert (payer.currency, payer.balance, payer.reserved, payer.available) == (
            "GBP",
            -60,
            6,
            -66,
        )
        assert payee.fetch_balances([502])[0].status == "closed"
        [page] = payee.iter_statement_pages(502)
        rows = [
            (row.kind, row.amount, row.hold, row.hold_amount, row.frozen) for row in page.entries
        ]
        assert rows[3:] == [
            ("reserved", 0, 3, 6, None),
            ("hold_posted", 43, 1, None, None),
            ("voided", 0, 2, None, None),
            ("reserved", 0, 4, 7, None),
            ("hold_posted", 7, 4, None, None),
            ("interest", 5, None, None, None),
            ("freeze_changed", 0, None, None, "debits"),
            ("moved", -55, None, None, None),
            ("closed", 0, None, None, None),
        ]


def test_invalid_fields_raise(operator: Client) -> None:
    operations: list[lc.Operation] = [
        lc.OpenAccounts(first=0, count=1, owner=1, overdraft_limit=0, currency="EURO"),
        lc.FreezeBank(owner=1, frozen="all"),  # type: ignore[arg-type]
        lc.PostExchange(hold=1, legs=[]),
    ]
    for operation in operations:
        with pytest.raises(lc.InvalidRequestError):
            operator.submit(Posting("invalid", operation))


def test_cancelled_id_is_never_paid(cluster: Path, bank: Client, accounts: Accounts) -> None:
    paid, lost = accounts.build_postings(2)
    position, ids = bank.submit(paid).position, [paid.transaction_id, lost.transaction_id]
    answers = bank.cancel_ids(ids)
    assert [answer.result for answer in answers] == ["posted", "cancelled"]
    assert answers[0].position == position
    assert bank.submit(lost).status == "conflict"

    async def cancel_again() -> list[lc.Lookup]:
        async with lc.AsyncClient(cluster, "bank-1") as client:
            return await client.cancel_ids(ids)

    assert asyncio.run(cancel_again()) == answers


def test_wrong_id_or_client_cancels_nothing(
    cluster: Path, bank: Client, accounts: Accounts
) -> None:
    paid, lost = accounts.build_postings(2)
    bank.submit(paid)
    with pytest.raises(lc.InvalidRequestError, match=r"ids\[1\].* is posted at position"):
        bank.cancel_ids([lost.transaction_id, f"{paid.transaction_id!s} "])
    assert bank.look_up_ids([lost.transaction_id])[0].status == "not_seen"
    with Client(cluster) as default_client:
        with pytest.raises(lc.InvalidRequestError, match="created with its name"):
            default_client.cancel_ids([lost.transaction_id])
        with pytest.raises(lc.InvalidRequestError, match="client_id=1 is posted"):
            default_client.look_up_ids([paid.transaction_id])


def test_leg_must_be_a_transfer(bank: Client) -> None:
    legs = [lc.Post(debit=1, credit=2, amount=1, hold=1)] * 2
    operations: list[lc.Operation] = [
        lc.MultiTransfer(legs),  # type: ignore[arg-type]
        lc.PostExchange(hold=1, legs=legs),  # type: ignore[arg-type]
    ]
    for operation in operations:
        with pytest.raises(TypeError, match="a leg must be Transfer"):
            bank.submit(Posting("wrong-leg", operation))


def test_date_against_the_policy_sends_nothing(bank: Client, accounts: Accounts) -> None:
    undated, other = accounts.build_postings(2)
    date = datetime.date(2026, 3, 31)
    dated = Posting(other.transaction_id, other.operation, transaction_id_date=date)
    with pytest.raises(lc.InvalidRequestError, match=r"postings\[1\]"):
        bank.submit_many([undated, dated])
    assert bank.look_up_ids([undated.transaction_id])[0].status == "not_seen"
