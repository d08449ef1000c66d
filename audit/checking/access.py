"""Checks of permissions, suspension and revocation."""

from collections.abc import Iterator

from audit.checking.history import History
from audit.checking.rules import Rule, Violation
from audit.record import FIRST_AUDITOR_ID, Call, Denial, can_read_all

INFORMATIVE_LOOK_UP_STATUSES = ("final", "pending", "not_seen")


def check_permissions(history: History) -> Iterator[Violation]:
    record = history.record
    for read in record.balance_reads:
        owners = {owner for _, owner, *_ in read.balances}
        if owners != {read.client_id} and not can_read_all(read.client_id):
            yield Violation(Rule.PERMISSION, f"{owners=}: {read}")
    for look_up in record.look_ups:
        is_permitted = look_up.owner_id == look_up.client_id or can_read_all(look_up.client_id)
        if look_up.status in INFORMATIVE_LOOK_UP_STATUSES and not is_permitted:
            yield Violation(Rule.PERMISSION, str(look_up))
    for row in record.order:
        if row.client_id >= FIRST_AUDITOR_ID:
            yield Violation(Rule.PERMISSION, str(row))


def _is_denied(call: Call, denial: Denial) -> bool:
    return (
        call.credentials == denial.credentials
        and denial.start_s < call.start_s
        and call.end_s < denial.end_s
    )


def check_denials(history: History) -> Iterator[Violation]:
    record = history.record
    answered_calls: list[Call] = [
        *(attempt for attempt in record.submissions if attempt.position is not None),
        *(call for call in record.look_ups if call.status in INFORMATIVE_LOOK_UP_STATUSES),
        *record.balance_reads,
        *record.statement_reads,
    ]
    for denial in record.denials:
        for call in answered_calls:
            if _is_denied(call, denial):
                yield Violation(Rule.DENIAL, f"{call} during {denial}")
        for key in {attempt.key for attempt in record.submissions if _is_denied(attempt, denial)}:
            attempts = history.attempts_by_key[history.resolve_key(key)]
            if key in history.rows_by_key and all(_is_denied(a, denial) for a in attempts):
                yield Violation(Rule.DENIAL, f"{attempts} was ordered despite {denial}")
        for subscription in record.subscriptions:
            if subscription.credentials != denial.credentials:
                continue
            for row, arrival_s in zip(subscription.rows, subscription.arrival_times_s, strict=True):
                submission_s = history.get_creation_time(row)
                if denial.start_s < submission_s and arrival_s < denial.end_s:
                    yield Violation(Rule.DENIAL, f"{subscription} got {row} during {denial}")
