"""Checks of results, balances, statements, lookups and subscriptions against the order."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest

from audit.checking.history import History
from audit.checking.ledger import Ledger
from audit.checking.rules import Rule, Violation
from audit.checking.statements import check_statements
from audit.record import ACKNOWLEDGED_STATUSES, BalanceRead, Row, Subscription, can_read_all


def check_replay(history: History) -> Iterator[Violation]:
    """Replay the order, and compare all that depends on the ledger's state."""
    record = history.record
    ledger = Ledger()
    rows_by_bank: dict[int, list[Row]] = defaultdict(list)
    reads = sorted(record.balance_reads, key=lambda read: -read.position)
    for row in record.order:
        yield from _check_balances(ledger, reads, row.position)
        if row.is_from_cluster and not ledger.can_submit_itself(row):
            yield Violation(Rule.HOLD_EXPIRY, f"no such hold was reserved: {row}")
        expected_result = ledger.apply_row(row)
        if row.result != expected_result:
            yield Violation(Rule.LEDGER_RESULT, f"{expected_result=}: {row}")
        for client_id, view in ledger.build_bank_views(row).items():
            rows_by_bank[client_id].append(view)
    yield from _check_balances(ledger, reads, history.end_position)
    for read in reads:
        yield Violation(Rule.BALANCE_VALUE, f"position is outside the order: {read}")
    for key, hold in ledger.open_holds.items():
        yield Violation(Rule.HOLD_EXPIRY, f"still open: {key=}, {hold}")
    for subscription in record.subscriptions:
        client_id = subscription.client_id
        visible_rows = record.order if can_read_all(client_id) else rows_by_bank[client_id]
        yield from _check_subscription(subscription, visible_rows, history.end_position)
    yield from check_statements(history, ledger)


def _check_balances(ledger: Ledger, reads: list[BalanceRead], position: int) -> Iterator[Violation]:
    """Remove and check the reads through `position`. `reads` is in descending order."""
    while reads and reads[-1].position <= position:
        read = reads.pop()
        expected_balances = map(ledger.get_account, read.accounts)
        for expected, actual in zip_longest(expected_balances, read.balances):
            if expected != actual:
                yield Violation(Rule.BALANCE_VALUE, f"{expected=}, {actual=}: {read}")


def _check_subscription(
    subscription: Subscription, visible_rows: list[Row], end_position: int
) -> Iterator[Violation]:
    if not subscription.from_position <= subscription.next_position <= end_position:
        yield Violation(Rule.SUBSCRIPTION, f"invalid range for {end_position=}: {subscription}")
    start_index, end_index = (
        bisect_left(visible_rows, position, key=lambda row: row.position)
        for position in (subscription.from_position, subscription.next_position)
    )
    for expected, actual in zip_longest(visible_rows[start_index:end_index], subscription.rows):
        if expected != actual:
            is_time_only = expected and actual and expected[:-1] == actual[:-1]
            rule = Rule.EQUAL_TIME if is_time_only else Rule.SUBSCRIPTION
            yield Violation(rule, f"{expected=}, {actual=}: {subscription}")
            return


def check_recency(history: History) -> Iterator[Violation]:
    for read in history.record.balance_reads:
        min_position = read.min_position
        if min_position is None:
            min_position = history.get_acknowledged_head(read.start_s)
        if read.position < min_position:
            yield Violation(Rule.READ_RECENCY, f"{min_position=}: {read}")
    for subscription in history.record.subscriptions:
        min_position = history.get_acknowledged_head(subscription.start_s)
        if subscription.has_reached_head and subscription.next_position < min_position:
            yield Violation(Rule.READ_RECENCY, f"{min_position=}: {subscription}")


def check_look_ups(history: History) -> Iterator[Violation]:
    for look_up in history.record.look_ups:
        key = history.resolve_key((look_up.owner_id, look_up.transaction_id))
        row = history.rows_by_key.get(key)
        if look_up.status == "final":
            if not (
                row and look_up.position == row.position and look_up.result in (None, row.result)
            ):
                yield Violation(Rule.LOOK_UP_FINAL, f"{look_up}, but {row=}")
            elif look_up.result is not None and look_up.time_ms != row.time_ms:
                yield Violation(Rule.EQUAL_TIME, f"{look_up}, but {row=}")
        elif look_up.status == "not_seen":
            was_acknowledged = any(
                attempt.status in ACKNOWLEDGED_STATUSES and attempt.end_s < look_up.start_s
                for attempt in history.attempts_by_key[key]
            )
            if was_acknowledged or look_up.as_of is None or (row and row.position < look_up.as_of):
                yield Violation(Rule.LOOK_UP_NOT_SEEN, f"{look_up}, {was_acknowledged=}, {row=}")
        elif look_up.status == "pending" and history.get_first_submission_time(key) > look_up.end_s:
            yield Violation(Rule.LOOK_UP_PENDING, str(look_up))
