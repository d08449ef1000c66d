"""Checks of the order, and of the answers to submissions."""

import re
from collections.abc import Iterator
from math import inf

from audit.checking.history import History
from audit.checking.rules import Rule, Violation
from audit.record import (
    ACKNOWLEDGED_STATUSES,
    CONTROL_RECORD,
    LookUp,
    StateSample,
    Submission,
    TransactionKey,
    parse_time_ms,
    split_id,
)

RECORDING_STATUSES = (*ACKNOWLEDGED_STATUSES, "unknown")
REFUSAL_STATUSES = ("busy", "unavailable", "unauthorized", "too_old", "not_sent")
UUID7_PATTERN = re.compile(r"([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f-]{16}")
DAY_MS = 86_400_000
# The next release activates a cluster version, and then a rule version.
CONTROL_RECORD_COUNT = 2


def check_order(history: History) -> Iterator[Violation]:
    """With a bulk load, `BulkChecker` checks the positions, since `order` lacks its rows."""
    expected_position = history.record.first_position
    for row in history.record.order:
        if row.position != expected_position and not history.record.bulk_summary:
            yield Violation(Rule.DENSE_ORDER, f"{expected_position=}: {row}")
        expected_position = row.position + 1
        other_row = history.rows_by_key[history.resolve_key(row.key)]
        if other_row is not row:
            yield Violation(Rule.AT_MOST_ONCE, f"{row} and {other_row}")


def check_origins(history: History) -> Iterator[Violation]:
    """Each row needs an attempt that was not refused, and began early enough for its position."""
    for row in history.record.order:
        if row.is_from_cluster:
            continue
        attempts = [a for a in history.attempts_by_key[row.key] if a.payload == row.payload]
        timely = [a for a in attempts if history.get_acknowledged_head(a.start_s) <= row.position]
        if not attempts:
            yield Violation(Rule.KNOWN_ORIGIN, str(row))
        elif not timely:
            yield Violation(Rule.REAL_TIME_ORDER, f"{row} from {attempts}")
        elif not any(attempt.status in RECORDING_STATUSES for attempt in timely):
            yield Violation(Rule.REFUSAL_STATUS, f"{row} from {attempts}")


def check_statuses(history: History) -> Iterator[Violation]:
    dating_client_ids = {policy.client_id for policy in history.record.date_policies}
    for key, attempts in history.attempts_by_key.items():
        if sum(attempt.status == "ordered" for attempt in attempts) > 1:
            yield Violation(Rule.ORDERED_STATUS, str(attempts))
        row = history.rows_by_key.get(key)
        for attempt in attempts:
            if attempt.status in ACKNOWLEDGED_STATUSES:
                if not row or (row.position, row.payload) != (attempt.position, attempt.payload):
                    yield Violation(Rule.DURABILITY, f"{attempt}, but {row=}")
                elif attempt.result not in (None, row.result):
                    yield Violation(Rule.STABLE_RESULT, f"{attempt}, but {row=}")
            elif attempt.status == "conflict":
                if not row or row.position != attempt.position or row.payload == attempt.payload:
                    yield Violation(Rule.CONFLICT_STATUS, f"{attempt}, but {row=}")
            elif attempt.status == "invalid" and attempt.client_id in dating_client_ids:
                continue  # See check_date_policies.
            elif attempt.status not in ("unknown", *REFUSAL_STATUSES):
                yield Violation(Rule.VALID_STATUS, str(attempt))


def check_date_policies(history: History) -> Iterator[Violation]:
    for policy in history.record.date_policies:
        for attempt in history.record.submissions:
            if attempt.client_id != policy.client_id or attempt.status != "invalid":
                continue
            if split_id(attempt.transaction_id)[1]:
                is_expected = attempt.start_s < policy.end_s
            else:
                is_expected = policy.start_s < attempt.end_s and not any(
                    other.status in ACKNOWLEDGED_STATUSES and other.end_s < attempt.start_s
                    for other in history.attempts_by_key[attempt.key]
                )
            if not is_expected:
                yield Violation(Rule.DATE_POLICY, f"{attempt} with {policy}")
        for row in history.record.order:
            if row.client_id != policy.client_id:
                continue
            attempts = [a for a in history.attempts_by_key[row.key] if a.key == row.key]
            if split_id(row.transaction_id)[1]:
                is_expected = not any(a.position and a.end_s < policy.start_s for a in attempts)
            else:
                is_expected = any(attempt.start_s < policy.end_s for attempt in attempts)
            if not is_expected:
                yield Violation(Rule.DATE_POLICY, f"{row} from {attempts} with {policy}")
        for call in history.record.look_ups:
            # The ID may have been ordered under a date.
            is_ambiguous = call.owner_id == policy.client_id and policy.end_s < call.start_s
            if is_ambiguous and call.status == "not_seen" and not split_id(call.transaction_id)[1]:
                yield Violation(Rule.DATE_POLICY, f"{call} with {policy}")


def check_activations(history: History) -> Iterator[Violation]:
    record = history.record
    rows = [row for row in record.order if row.result == CONTROL_RECORD]
    if not record.finalizations:
        yield from (Violation(Rule.ACTIVATION, f"no finalization: {row}") for row in rows)
    for finalization in record.finalizations:
        start_position = history.get_acknowledged_head(finalization.start_s)
        later_positions = (
            row.position
            for row in record.order
            if finalization.end_s < history.get_first_submission_time(row.key) < inf
        )
        end_position = next(later_positions, history.end_position)
        if len(rows) != CONTROL_RECORD_COUNT or not all(
            start_position <= row.position < end_position for row in rows
        ):
            yield Violation(Rule.ACTIVATION, f"{start_position=}, {end_position=}: {rows}")


def _find_id_time_ms(history: History, key: TransactionKey) -> float:
    """Return the time that expires the ID once the horizon is above it."""
    undated_id, date = split_id(history.resolve_key(key)[1])
    if date:
        return (parse_time_ms(f"{date}T00:00:00Z") or 0) + DAY_MS - 1
    match = UUID7_PATTERN.fullmatch(undated_id)
    return int(match[1] + match[2], 16) if match else inf


def check_id_expiry(history: History) -> Iterator[Violation]:
    record = history.record
    calls: list[Submission | LookUp] = [*record.submissions, *record.look_ups]
    for call in calls:
        owner_id = call.owner_id if isinstance(call, LookUp) else call.client_id
        time_ms = _find_id_time_ms(history, (owner_id, call.transaction_id))
        expiries = [expiry for expiry in record.id_expiries if time_ms < expiry.horizon_ms]
        if call.status in ("too_old", "expired"):
            if not any(expiry.start_s < call.end_s for expiry in expiries):
                yield Violation(Rule.ID_EXPIRY, f"not expired: {call}")
        elif call.status in (*ACKNOWLEDGED_STATUSES, "conflict") and any(
            expiry.end_s < call.start_s for expiry in expiries
        ):
            yield Violation(Rule.ID_EXPIRY, f"{call} after {expiries}")


def check_replica_states(history: History) -> Iterator[Violation]:
    first_samples: dict[tuple[int, str], StateSample] = {}
    for sample in history.record.state_samples:
        first_sample = first_samples.setdefault((sample.position, sample.kind), sample)
        if sample.value != first_sample.value:
            yield Violation(Rule.EQUAL_STATE, f"{first_sample} and {sample}")
    for divergence in history.record.divergences:
        yield Violation(Rule.NO_DIVERGENCE, divergence)
