"""Checks of what must stop and what must continue during a fault."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from audit.checking.history import History
from audit.checking.rules import Rule, Violation
from audit.record import Fault, Record, split_id

DELIVERY_GAP_MAX_S = 2.0
RECOVERY_TIME_RULE_NAMES = (Rule.NODE_RECOVERY_TIME.name, Rule.REGION_RECOVERY_TIME.name)

OUTAGE_RULES = (Rule.NO_MAJORITY, Rule.LOST_DISK, Rule.NO_COPY_VOTE)


def collect_arrival_times(record: Record) -> dict[str, list[float]]:
    """Return, by endpoint, when the live subscribers of `record.monitor_id` received rows."""
    times_by_endpoint: dict[str, list[float]] = {}
    for subscription in record.subscriptions:
        if subscription.client_id == record.monitor_id and subscription.is_live:
            times_s = times_by_endpoint.setdefault(subscription.endpoint, [])
            times_s.extend(subscription.arrival_times_s)
    return times_by_endpoint


def compute_longest_gap(times_s: list[float]) -> float:
    return max((end_s - start_s for start_s, end_s in pairwise(sorted(times_s))), default=inf)


def measure_delivery_gaps(record: Record) -> Iterator[tuple[Rule, Fault, float]]:
    """Yield each timed fault with the longest gap at the endpoints that it does not affect."""
    times_by_endpoint = collect_arrival_times(record)
    for fault in record.faults:
        if fault.rule is None or fault.rule not in RECOVERY_TIME_RULE_NAMES:
            continue
        start_s, end_s = fault.start_s, fault.end_s
        gaps_s = [
            compute_longest_gap([start_s, end_s, *(t for t in times_s if start_s < t < end_s)])
            for endpoint, times_s in times_by_endpoint.items()
            if endpoint not in fault.nodes
        ]
        yield Rule[fault.rule], fault, max(gaps_s, default=inf)


def check_delivery_gaps(history: History) -> Iterator[Violation]:
    for rule, fault, gap_s in measure_delivery_gaps(history.record):
        if gap_s > DELIVERY_GAP_MAX_S:
            yield Violation(rule, f"{gap_s=:.2f} during {fault}")


def check_lost_majorities(history: History) -> Iterator[Violation]:
    for fault in history.record.faults:
        if fault.rule is None or Rule[fault.rule] not in OUTAGE_RULES:
            continue
        attempts = [
            attempt
            for attempt in history.record.submissions
            if fault.start_s < attempt.start_s < fault.end_s
            and fault.start_s < history.get_first_submission_time(attempt.key)
        ]
        for attempt in attempts:
            if attempt.position is not None and attempt.end_s < fault.end_s:
                yield Violation(Rule[fault.rule], f"{attempt} during {fault}")
        if Rule[fault.rule] is Rule.NO_COPY_VOTE:
            if not attempts:
                yield Violation(Rule.COVERAGE, f"no attempt during {fault}")
        elif not any(attempt.status in ("busy", "unavailable") for attempt in attempts):
            yield Violation(Rule.PROMPT_REFUSAL, f"0 of {len(attempts)} refused during {fault}")


def check_completion(history: History) -> Iterator[Violation]:
    for procedure in history.record.procedures:
        if procedure.error is not None:
            yield Violation(Rule.COMPLETION, f"{procedure.name}: {procedure.error}")


def find_missing_answers(record: Record) -> Iterator[str]:
    """Describe each kind of answer that the load must produce, and that `record` lacks."""
    statuses = {call.status for call in record.submissions}
    statuses |= {call.status for call in record.look_ups}
    for status in sorted({"ordered", "duplicate", "conflict", "final", "not_seen"} - statuses):
        yield f"no answer has {status=}"
    posted_attempts = [attempt for attempt in record.submissions if attempt.result == "posted"]
    for name in ("reserve", "post", "void"):
        if not any(f'"operation":"{name}"' in attempt.payload for attempt in posted_attempts):
            yield f"no {name} is posted"
    if record.date_policies and not any(split_id(a.transaction_id)[1] for a in posted_attempts):
        yield "no dated ID is posted"
    if not record.balance_reads:
        yield "no balance was read"
    if not any(page.entries for read in record.statement_reads for page in read.pages):
        yield "no statement has an entry"
    if not any(subscription.rows for subscription in record.subscriptions):
        yield "no subscription has a row"


def check_coverage(history: History) -> Iterator[Violation]:
    for description in find_missing_answers(history.record):
        yield Violation(Rule.COVERAGE, description)
    if not history.record.order:
        yield Violation(Rule.COVERAGE, "the final order is missing, so nothing is compared with it")
