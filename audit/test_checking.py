"""Shows that the checks accept a valid record, and that each rule rejects a falsified one."""

import json
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from math import inf
from pathlib import Path
from typing import Any

from audit.checking.bulk import MEMO, BulkChecker, build_block, list_accounts
from audit.checking.report import check_record
from audit.checking.rules import Rule
from audit.record import (
    FIRST_AUDITOR_ID,
    BalanceRead,
    BulkSummary,
    DatePolicy,
    Denial,
    Entry,
    Epoch,
    Fault,
    Finalization,
    IdExpiry,
    JsonObject,
    LookUp,
    Procedure,
    Record,
    Row,
    StatementBounds,
    StatementPage,
    StatementRead,
    StateSample,
    Submission,
    Subscription,
    encode_payload,
    load_record,
    save_record,
)

Falsification = Callable[[Record], object]
OLD_UUID = "00000000-0001-7000-8000-000000000000"


def build_payload(operation: str, **fields: object) -> str:
    return encode_payload({"operation": operation, **fields})


def build_call(client_id: int, start_s: float) -> JsonObject:
    source = {"client_id": client_id, "credentials": f"client-{client_id}", "endpoint": "a"}
    return source | {"start_s": start_s, "end_s": start_s + 0.5}


def build_attempt(row: Row, start_s: float, status: str) -> Submission:
    return Submission(
        **build_call(row.client_id, start_s),
        transaction_id=row.transaction_id,
        payload=row.payload,
        status=status,
        position=row.position if status in ("ordered", "duplicate", "conflict") else None,
        result=row.result if status in ("ordered", "duplicate") else None,
    )


def build_look_up(transaction_id: str, start_s: float, **answer: Any) -> LookUp:
    return LookUp(**build_call(1, start_s), owner_id=1, transaction_id=transaction_id, **answer)


def build_subscription(client_id: int, rows: list[Row]) -> Subscription:
    return Subscription(
        **build_call(client_id, 0),
        from_position=0,
        next_position=len(ORDER),
        is_live=True,
        rows=list(rows),
        arrival_times_s=[row.position + 0.5 for row in rows],
    )


def build_opening(owner: int) -> Row:
    payload = build_payload("open_accounts", first=owner, count=1, owner=owner, overdraft_limit=500)
    return Row(owner, 0, f"open-{owner}", payload, "posted", owner * 1000 + 200)


LEGS = [{"debit": 1, "credit": 2, "amount": 150}, {"debit": 1, "credit": 0, "amount": 100}]
TRANSFER = build_payload("transfer", debit=1, credit=2, amount=100)
OVERDRAFT = build_payload("transfer", debit=1, credit=2, amount=151)
INTEREST = build_payload(
    "interest_run", rate_ppb=10**7, business_date="1970-02-01", funding_account=0
)
TOO_FAR_INTEREST = INTEREST.replace("1970-02-01", "1970-02-02")
# The row at position N is submitted at N s, committed 0.2 s later, and acknowledged and
# delivered 0.5 s later.
ORDER = [
    *map(build_opening, range(3)),
    Row(3, 1, "pay", TRANSFER, "posted", 3200),
    Row(4, 1, "split", build_payload("multi_transfer", legs=LEGS, memo="private"), "posted", 4200),
    Row(5, 1, "overdraft", OVERDRAFT, "overdraft_limit_exceeded", 5200),
    Row(6, 0, "interest", INTEREST, "posted", 6200),
    Row(7, 2, "pay", TRANSFER, "account_not_owned", 7200),
]


def build_later_rows() -> list[Row]:
    """Return rows with holds, with dated IDs of client 2, and with an upgrade."""
    holds = [{"debit": 2, "credit": 1, "hold": number} for number in (5, 6, 7)]
    reservations = [build_payload("reserve", **hold, amount=700, timeout_ms=2500) for hold in holds]
    large_transfer = build_payload("transfer", debit=2, credit=1, amount=801)
    control_record = encode_payload({"operation": None})
    rows = [
        (2, "a@2026-03-31", reservations[0], "posted"),
        (2, "a@2026-04-01", large_transfer.replace("801", "53"), "overdraft_limit_exceeded"),
        (1, "post", build_payload("post", **holds[0], amount=1), "posted"),
        (2, "b@2026-03-31", reservations[1], "posted"),
        (2, "c@2026-03-31", build_payload("void", **holds[1]), "hold_not_expired"),
        (1, "void", build_payload("void", **holds[1]), "posted"),
        (2, "d@2026-03-31", reservations[2].replace("2500", "1000"), "posted"),
        (1, "late", build_payload("post", **holds[2], amount=1), "hold_expired"),
        (0, "timer", build_payload("expire", **holds[2]), "posted"),
        (0, "control-record-1", control_record, "control_record"),
        (0, "control-record-2", control_record, "control_record"),
        (2, "e@2026-03-31", large_transfer, "invalid_amount"),
    ]
    return [Row(8 + index, *row, 20_200 + index * 1000) for index, row in enumerate(rows)]


# These begin at position 8 and at 20 s.
LATER_ROWS = build_later_rows()
# Those of account 1.
ENTRIES = [
    Entry(1, 1200, "opened", 0, 0, None, 500, 0, "open-1"),
    Entry(3, 3200, "transfer", -100, -100, 2, None, 1, "pay"),
    Entry(4, 4200, "transfer", -150, -250, 2, None, 1, "split"),
    Entry(4, 4200, "transfer", -100, -350, 0, None, 1, "split"),
    Entry(6, 6200, "interest", -4, -354, None, None, 0, "interest"),
]
PAGES = [StatementPage(0, 4, 0, -100, ENTRIES[:2]), StatementPage(4, 8, -100, -354, ENTRIES[2:])]


def build_statement_read(bounds: StatementBounds, *pages: StatementPage) -> StatementRead:
    return StatementRead(**build_call(1, 8), account=1, bounds=bounds, pages=list(pages))


def build_valid_record() -> Record:
    """The restore keeps positions 0 to 5, and the later postings get the same positions again."""
    restored_record = build_unrestored_record()
    restored_record.epochs.append(Epoch(9, first_position=6))
    restored_record.faults.append(Fault("copies", ["b", "c"], 7.8, 12, Rule.NO_COPY_VOTE.name))
    restored_record.subscriptions += [
        replace(build_subscription(0, ORDER[6:]), from_position=6),
        replace(build_subscription(0, ORDER[7:]), from_position=7, from_epoch=9),
        replace(
            build_subscription(0, []),
            from_position=7,
            next_position=7,
            resume_position=6,
            next_epoch=9,
        ),
    ]
    return replace(build_unrestored_record(), restored_record=restored_record)


def build_unrestored_record() -> Record:
    redacted_row = ORDER[4]._replace(payload=build_payload("multi_transfer", legs=LEGS[:1]))
    # Interest of -3.5 and 2.5 is rounded to even.
    balances = [[0, 0, 102, 500, 0], [1, 1, -354, 500, 0], [2, 2, 252, 500, 0]]
    balance_read = BalanceRead(
        **build_call(0, 8), accounts=[0, 1, 2], min_position=None, position=8, balances=balances
    )
    return Record(
        unix_offset_s=0,
        order=ORDER + LATER_ROWS,
        submissions=[
            *(build_attempt(row, row.position, "ordered") for row in ORDER),
            build_attempt(ORDER[3], 8, "duplicate"),
            build_attempt(ORDER[3]._replace(payload=OVERDRAFT), 9, "conflict"),
            build_attempt(ORDER[3]._replace(transaction_id="refused"), 10, "unavailable"),
            build_attempt(ORDER[3]._replace(transaction_id=OLD_UUID), 11, "too_old"),
            build_attempt(ORDER[7]._replace(transaction_id="pay@2026-03-31"), 15, "duplicate"),
            build_attempt(ORDER[7]._replace(transaction_id="a"), 16, "invalid"),
            build_attempt(ORDER[7]._replace(transaction_id="a@1969-12-31"), 17, "too_old"),
            *(
                build_attempt(row, row.position + 12, "ordered")
                for row in LATER_ROWS
                if not row.is_from_cluster
            ),
        ],
        look_ups=[
            build_look_up("pay", 2, status="not_seen", as_of=3),
            build_look_up("pay", 3, status="pending"),
            build_look_up("pay", 4, status="final", position=3, result="posted", time_ms=3200),
        ],
        balance_reads=[balance_read],
        statement_reads=[
            build_statement_read(StatementBounds(), *PAGES),
            build_statement_read(
                StatementBounds(since_ms=3200, until_ms=6200),
                StatementPage(3, 6, 0, -350, ENTRIES[1:4]),
            ),
            build_statement_read(StatementBounds(4, 6), PAGES[1]._replace(end_position=7)),
        ],
        subscriptions=[
            build_subscription(0, ORDER),
            build_subscription(2, [*ORDER[2:4], redacted_row, ORDER[6], ORDER[7]]),
        ],
        state_samples=[StateSample(source, 8, "chain_hash", "aa") for source in ("a", "b")],
        faults=[
            Fault("pause", ["b"], 0.2, 7.8, Rule.NODE_RECOVERY_TIME.name),
            Fault("isolation", ["b"], 0.2, 7.8, Rule.REGION_RECOVERY_TIME.name),
            Fault("pause", ["b", "c"], 7.8, 12, Rule.NO_MAJORITY.name),
            Fault("empty disk", ["b", "c"], 7.8, 12, Rule.LOST_DISK.name),
        ],
        denials=[Denial("client-2", 7.8, 12)],
        id_expiries=[IdExpiry(2, 9, 10)],
        date_policies=[DatePolicy(2, 13, 14)],
        finalizations=[Finalization(28.8, 30.8)],
        procedures=[Procedure("move", None)],
    )


def change_entry(list_name: str, index: int, **changes: object) -> Falsification:
    def apply_changes(record: Record) -> None:
        entries = getattr(record, list_name)
        replace_fields: Callable[..., object] = Row._replace if list_name == "order" else replace
        entries[index] = replace_fields(entries[index], **changes)

    return apply_changes


def change_restored_entry(list_name: str, index: int, **changes: object) -> Falsification:
    def apply_changes(record: Record) -> None:
        assert record.restored_record
        change_entry(list_name, index, **changes)(record.restored_record)

    return apply_changes


def change_last_page(**changes: Any) -> Falsification:
    return change_entry("statement_reads", 0, pages=[PAGES[0], PAGES[1]._replace(**changes)])


def change_last_statement_entry(**changes: Any) -> Falsification:
    return change_last_page(entries=[*ENTRIES[2:-1], ENTRIES[-1]._replace(**changes)])


def change_bounds(index: int, **bounds: int) -> Falsification:
    return change_entry("statement_reads", index, bounds=StatementBounds(**bounds))


def order_denied_attempt(record: Record) -> None:
    record.submissions[5] = build_attempt(ORDER[5], 5, "unknown")
    record.denials.append(Denial("client-1", 4.8, 5.8))


def look_up_undated_id(record: Record) -> None:
    call = build_call(2, 21)
    record.look_ups.append(
        LookUp(**call, owner_id=2, transaction_id="a", status="not_seen", as_of=9)
    )


def add_bulk_summary(**changes: Any) -> Falsification:
    summary = replace(BulkSummary(200, 100, 95, 80, 0, 1, []), **changes)
    return lambda record: setattr(record, "bulk_summary", summary)


def remove_postings(text: str) -> Falsification:
    def apply_removal(record: Record) -> None:
        record.submissions = [a for a in record.submissions if text not in str(a)]

    return apply_removal


FALSIFICATIONS: list[tuple[Rule, Falsification]] = [
    (Rule.DURABILITY, lambda record: record.order.pop()),
    (Rule.DURABILITY, change_entry("submissions", 8, position=4)),
    (Rule.DURABILITY, change_entry("submissions", 9, status="duplicate")),
    (Rule.DENSE_ORDER, lambda record: record.order.pop(5)),
    (Rule.EQUAL_STATE, change_entry("state_samples", 1, value="bb")),
    (Rule.NO_DIVERGENCE, lambda record: record.divergences.append("a has halted")),
    (Rule.AT_MOST_ONCE, lambda record: record.order.append(ORDER[7]._replace(position=20))),
    (Rule.AT_MOST_ONCE, change_entry("order", 9, transaction_id="pay@2026-03-31")),
    (Rule.DURABILITY, change_entry("submissions", 12, position=8)),
    (Rule.DATE_POLICY, change_entry("submissions", 12, status="invalid")),
    (Rule.DATE_POLICY, change_entry("submissions", 13, transaction_id="pay")),
    (Rule.DATE_POLICY, change_entry("submissions", 13, start_s=12, end_s=12.5)),
    (Rule.DATE_POLICY, change_entry("date_policies", 0, start_s=5, end_s=6)),
    (Rule.DATE_POLICY, change_entry("submissions", 15, start_s=12, end_s=12.5)),
    (Rule.DATE_POLICY, look_up_undated_id),
    (Rule.ID_EXPIRY, change_entry("submissions", 14, transaction_id="a@1970-01-01")),
    (Rule.ID_EXPIRY, change_entry("submissions", 14, transaction_id="pay@1969-12-31")),
    (Rule.ID_EXPIRY, change_entry("submissions", 14, status="duplicate")),
    (Rule.HOLD_EXPIRY, lambda record: record.order.pop(16)),
    (Rule.HOLD_EXPIRY, change_entry("order", 16, payload=LATER_ROWS[8].payload.replace("7", "8"))),
    # The transfer ignores the reserved amount, the payer voids early, and the post is late.
    (Rule.LEDGER_RESULT, change_entry("order", 9, result="posted")),
    (Rule.LEDGER_RESULT, change_entry("order", 12, result="posted")),
    (Rule.LEDGER_RESULT, change_entry("order", 15, result="posted")),
    # The payer posts a part, and reuses a number.
    (Rule.LEDGER_RESULT, change_entry("order", 10, client_id=2)),
    (Rule.LEDGER_RESULT, change_entry("order", 19, payload=LATER_ROWS[0].payload, result="posted")),
    (Rule.LEDGER_RESULT, change_entry("order", 16, time_ms=27_199)),
    (Rule.LEDGER_RESULT, change_entry("order", 19, result="overdraft_limit_exceeded")),
    (Rule.BALANCE_VALUE, change_entry("balance_reads", 0, position=21)),
    (Rule.STATEMENT_ENTRIES, change_last_statement_entry(hold=7)),
    (Rule.ACTIVATION, lambda record: record.finalizations.clear()),
    (Rule.ACTIVATION, lambda record: record.order.pop(17)),
    (Rule.ACTIVATION, change_entry("finalizations", 0, start_s=31.6, end_s=32)),
    (Rule.ACTIVATION, change_entry("finalizations", 0, start_s=25, end_s=26)),
    (Rule.BULK_RATE, add_bulk_summary(median_answered_per_s=89)),
    (Rule.COVERAGE, add_bulk_summary(answer_count=0)),
    (Rule.DURABILITY, add_bulk_summary(violations=[["DURABILITY", "lost"]])),
    (Rule.COVERAGE, remove_postings('"operation":"void"')),
    (Rule.COVERAGE, remove_postings("@")),
    (Rule.NODE_RECOVERY_TIME, change_entry("faults", 0, end_s=9.6)),
    (Rule.NODE_RECOVERY_TIME, change_entry("faults", 0, nodes=["a"])),
    (Rule.REGION_RECOVERY_TIME, change_entry("faults", 1, start_s=-1.6)),
    (Rule.NO_MAJORITY, change_entry("faults", 2, start_s=6.8)),
    (Rule.LOST_DISK, change_entry("faults", 3, start_s=6.8)),
    (Rule.PROMPT_REFUSAL, change_entry("submissions", 10, status="unknown")),
    (Rule.REAL_TIME_ORDER, change_entry("submissions", 4, start_s=5.6, end_s=5.7)),
    (Rule.ORDERED_STATUS, change_entry("submissions", 8, status="ordered")),
    (Rule.CONFLICT_STATUS, change_entry("submissions", 8, status="conflict")),
    (Rule.CONFLICT_STATUS, change_entry("submissions", 9, position=4)),
    (Rule.CONFLICT_STATUS, change_entry("submissions", 10, status="conflict")),
    (Rule.REFUSAL_STATUS, change_entry("submissions", 4, status="busy")),
    # The later `duplicate` of this ID must not hide that the refused attempt was recorded.
    (Rule.REFUSAL_STATUS, change_entry("submissions", 3, status="unavailable")),
    (Rule.VALID_STATUS, change_entry("submissions", 10, status="invalid")),
    (Rule.KNOWN_ORIGIN, change_entry("order", 5, client_id=2)),
    (Rule.ID_EXPIRY, change_entry("id_expiries", 0, horizon_ms=1)),
    (Rule.ID_EXPIRY, change_entry("submissions", 11, status="duplicate")),
    (Rule.ID_EXPIRY, change_entry("look_ups", 2, status="expired")),
    (Rule.MONOTONIC_TIME, change_entry("order", 4, time_ms=3199)),
    (Rule.MONOTONIC_TIME, change_entry("order", 4, time_ms=None)),
    (Rule.EQUAL_TIME, change_entry("order", 5, time_ms=5201)),
    (Rule.EQUAL_TIME, change_entry("look_ups", 2, time_ms=3201)),
    (Rule.EQUAL_TIME, change_entry("look_ups", 2, time_ms=None)),
    (Rule.ACCURATE_TIME, change_entry("order", 4, time_ms=3700)),
    (Rule.ACCURATE_TIME, change_entry("order", 4, time_ms=4800)),
    (Rule.STATEMENT_ENTRIES, change_last_page(entries=ENTRIES[2:-1])),
    (Rule.STATEMENT_ENTRIES, change_last_statement_entry(time_ms=6201)),
    (Rule.STATEMENT_ENTRIES, change_last_statement_entry(balance=-353)),
    # It adds up, but omits transactions that were acknowledged before the request.
    (Rule.STATEMENT_ENTRIES, change_entry("statement_reads", 0, pages=PAGES[:1])),
    (Rule.STATEMENT_ENTRIES, change_bounds(1, since_ms=3201, until_ms=6200)),
    (Rule.STATEMENT_ENTRIES, change_bounds(1, since_ms=3200, until_ms=6201)),
    (Rule.STATEMENT_ENTRIES, change_bounds(2, from_position=3, to_position=6)),
    (Rule.STATEMENT_ENTRIES, change_bounds(2, from_position=4, to_position=5)),
    (Rule.STATEMENT_BALANCE, change_last_page(opening_balance=-99, closing_balance=-353)),
    (Rule.STATEMENT_BALANCE, change_last_statement_entry(amount=-3)),
    (Rule.STATEMENT_BALANCE, change_last_page(end_position=21)),
    (Rule.STATEMENT_BALANCE, change_entry("statement_reads", 0, pages=PAGES[::-1])),
    (Rule.LEDGER_RESULT, change_entry("order", 6, payload=TOO_FAR_INTEREST)),
    (Rule.LEDGER_RESULT, change_entry("order", 5, result="posted")),
    (Rule.STABLE_RESULT, change_entry("submissions", 8, result="same_account")),
    (Rule.BALANCE_VALUE, change_entry("balance_reads", 0, position=6)),
    # It lacks the reserved amount.
    (Rule.BALANCE_VALUE, change_entry("balance_reads", 0, position=9)),
    (Rule.READ_RECENCY, change_entry("balance_reads", 0, position=7)),
    (Rule.READ_RECENCY, change_entry("balance_reads", 0, min_position=9)),
    (
        Rule.READ_RECENCY,
        change_entry("subscriptions", 0, start_s=8, next_position=7, has_reached_head=True),
    ),
    (Rule.LOOK_UP_FINAL, change_entry("look_ups", 2, position=7)),
    (Rule.LOOK_UP_FINAL, change_entry("look_ups", 2, result="same_account")),
    (Rule.LOOK_UP_NOT_SEEN, change_entry("look_ups", 0, as_of=4)),
    (Rule.LOOK_UP_NOT_SEEN, change_entry("look_ups", 0, start_s=3.6, end_s=3.7)),
    (Rule.LOOK_UP_PENDING, change_entry("look_ups", 0, status="pending")),
    (Rule.SUBSCRIPTION, lambda record: record.subscriptions[0].rows.reverse()),
    (Rule.SUBSCRIPTION, lambda record: record.subscriptions[0].rows.pop()),
    (Rule.SUBSCRIPTION, change_entry("subscriptions", 0, client_id=1)),
    (Rule.SUBSCRIPTION, change_entry("subscriptions", 0, next_position=21)),
    (Rule.SUBSCRIPTION, change_entry("subscriptions", 1, rows=[*ORDER[2:5], *ORDER[6:]])),
    (Rule.DURABILITY, change_restored_entry("submissions", 8, position=4)),
    (Rule.NO_COPY_VOTE, change_restored_entry("faults", 4, start_s=6.8)),
    (Rule.RESTORED_PREFIX, change_restored_entry("order", 5, transaction_id="other")),
    (Rule.RESTORED_PREFIX, change_restored_entry("order", 5, time_ms=5201)),
    (Rule.RESUMPTION, change_restored_entry("subscriptions", 3, from_epoch=0)),
    (Rule.RESUMPTION, change_restored_entry("subscriptions", 4, from_epoch=9)),
    (Rule.RESUMPTION, change_restored_entry("subscriptions", 4, resume_position=5)),
    (Rule.RESUMPTION, change_restored_entry("subscriptions", 4, next_epoch=0)),
    (Rule.RESUMPTION, change_restored_entry("subscriptions", 4, from_position=6, next_position=6)),
    (Rule.COVERAGE, change_restored_entry("subscriptions", 4, resume_position=None)),
    (Rule.PERMISSION, change_entry("balance_reads", 0, client_id=1)),
    (Rule.PERMISSION, change_entry("statement_reads", 0, client_id=2)),
    (Rule.PERMISSION, change_entry("look_ups", 2, client_id=2)),
    (Rule.PERMISSION, change_entry("order", 7, client_id=FIRST_AUDITOR_ID)),
    (Rule.DENIAL, change_entry("denials", 0, credentials="client-0")),
    (Rule.DENIAL, change_entry("denials", 0, credentials="client-1")),
    (Rule.DENIAL, change_entry("denials", 0, start_s=2.8, end_s=3.8)),
    (Rule.DENIAL, change_entry("statement_reads", 0, credentials="client-2")),
    (Rule.DENIAL, order_denied_attempt),
    (Rule.COMPLETION, change_entry("procedures", 0, error="timeout")),
    (Rule.COVERAGE, lambda record: record.look_ups.clear()),
    (Rule.COVERAGE, lambda record: record.balance_reads.clear()),
    (Rule.COVERAGE, lambda record: record.statement_reads.clear()),
    (Rule.COVERAGE, lambda record: record.subscriptions.clear()),
    (Rule.COVERAGE, lambda record: record.order.clear()),
]


class CheckingTest(unittest.TestCase):
    def test_valid_record_has_no_violation(self) -> None:
        violations = check_record(build_valid_record())
        assert not violations, violations

    def test_each_falsification_violates_its_rule(self) -> None:
        for index, (rule, falsify_record) in enumerate(FALSIFICATIONS):
            with self.subTest(index=index, rule=rule.name):
                record = build_valid_record()
                falsify_record(record)
                assert rule in {violation.rule for violation in check_record(record)}

    def test_every_rule_has_a_falsification(self) -> None:
        assert {rule for rule, _ in FALSIFICATIONS} == set(Rule)

    def test_saved_record_loads_unchanged(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "record.json"
            save_record(build_valid_record(), path)
            assert load_record(path) == build_valid_record()


def find_bulk_rules(old_text: str, new_text: str) -> set[Rule]:
    """Check two bulk rows, their answers and the balances, after one replacement in their text."""
    balances = dict.fromkeys(list_accounts(5), 0)
    order, answers = "", "line,transaction_id,status,position,result\n"
    for index, (debit, credit, amount) in enumerate(build_block(5)[:2]):
        row = {"position": index, "client_id": 5, "transaction_id": f"bulk-00{index}"}
        row |= {"result": "posted", "operation": "transfer", "debit": debit, "credit": credit}
        row |= {"amount": amount, "memo": MEMO, "time": ""}
        order += json.dumps(row, separators=(",", ":")) + "\n"
        answers += f"{index + 2},bulk-00{index},ordered,{index},posted\n"
        balances[debit] -= amount
        balances[credit] += amount
    checker = BulkChecker({5: 200}, first_position=0)
    for line in order.replace(old_text, new_text, 1).splitlines():
        checker.check_line(line)
    checker.check_answers(5, answers.replace(old_text, new_text).splitlines(keepends=True), inf)
    checker.check_balances(balances)
    return {violation.rule for violation in checker.violations}


class BulkCheckingTest(unittest.TestCase):
    def test_valid_rows_have_no_violation(self) -> None:
        assert not find_bulk_rules("", "")

    def test_each_falsification_violates_its_rule(self) -> None:
        for rule, old_text, new_text in (
            (Rule.DENSE_ORDER, '"position":1', '"position":2'),
            (Rule.KNOWN_ORIGIN, '"client_id":5', '"client_id":6'),
            (Rule.KNOWN_ORIGIN, '"bulk-000"', '"bulk-200"'),
            (Rule.KNOWN_ORIGIN, "Settlement", "settlement"),
            (Rule.BALANCE_VALUE, "Settlement", "settlement"),
            (Rule.LEDGER_RESULT, '"posted"', '"overdraft_limit_exceeded"'),
            (Rule.DURABILITY, '"bulk-000"', '"bulk-100"'),
            (Rule.DURABILITY, "ordered,1", "ordered,0"),
            (Rule.STABLE_RESULT, "1,posted", "1,overdraft_limit_exceeded"),
            (Rule.VALID_STATUS, "ordered,1", "conflict,1"),
        ):
            with self.subTest(rule=rule.name, new_text=new_text):
                assert rule in find_bulk_rules(old_text, new_text)

    def test_repeated_row_violates_at_most_once(self) -> None:
        debit, credit, amount = build_block(5)[0]
        checker = BulkChecker({5: 1}, first_position=0)
        for position in range(2):
            checker.check_line(
                f'{{"position":{position},"client_id":5,"transaction_id":"bulk-0","result":"posted",'
                f'"operation":"transfer","debit":{debit},"credit":{credit},"amount":{amount},'
                f'"memo":"{MEMO}","time":""}}'
            )
        assert [violation.rule for violation in checker.violations] == [Rule.AT_MOST_ONCE]
