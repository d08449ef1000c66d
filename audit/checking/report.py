"""Runs all checks on a record and prints the verdict."""

from collections import Counter
from collections.abc import Iterable

from audit.checking import access, availability, bulk, commit_times, order, reads, restores
from audit.checking.history import History
from audit.checking.rules import TIMING_RULES, Rule, Violation
from audit.record import Record

EXAMPLE_COUNT = 3


def check_record(record: Record) -> list[Violation]:
    checks = [
        order.check_id_expiry,
        order.check_replica_states,
        reads.check_recency,
        access.check_permissions,
        access.check_denials,
        availability.check_delivery_gaps,
        availability.check_lost_majorities,
        availability.check_completion,
        availability.check_coverage,
        bulk.check_bulk_summary,
    ]
    if record.order:
        checks += [order.check_order, order.check_origins, order.check_statuses]
        checks += [order.check_date_policies, order.check_activations]
        checks += [reads.check_replay, reads.check_look_ups, commit_times.check_commit_times]
        checks += [restores.check_restore_errors, restores.check_restored_record]
    history = History(record)
    violations = [violation for check in checks for violation in check(history)]
    if record.restored_record:
        for rule, evidence in check_record(record.restored_record):
            violations.append(Violation(rule, f"after the restore: {evidence}"))
    return violations


def _print_counts(label: str, values: Iterable[str]) -> None:
    counts = Counter(values)
    details = ", ".join(f"{value} {count}" for value, count in counts.most_common())
    print(f"{label}: {counts.total()} ({details})")


def report_record(record: Record) -> int:
    """Print what `record` covers and each rule's verdict. Return the exit code."""
    _print_counts("Positions", (row.result for row in record.order))
    if summary := record.bulk_summary:
        print(
            f"Bulk load: {summary.row_count} further positions and {summary.answer_count} answers; "
            f"per second a capacity of {summary.capacity_per_s:.0f}, "
            f"{summary.offered_per_s:.0f} offered, and answers with a median of "
            f"{summary.median_answered_per_s:.0f} and a mean of {summary.mean_answered_per_s:.0f}"
        )
    _print_counts("Attempts", (attempt.status for attempt in record.submissions))
    _print_counts("Lookups", (look_up.status for look_up in record.look_ups))
    row_count = sum(len(subscription.rows) for subscription in record.subscriptions)
    print(f"Subscriptions: {len(record.subscriptions)}, with {row_count} rows")
    print(f"Balance reads: {len(record.balance_reads)}")
    pages = [page for read in record.statement_reads for page in read.pages]
    print(f"Statements: {len(record.statement_reads)}, with {len(pages)} pages")
    _print_counts("Statement entries", (entry.kind for page in pages for entry in page.entries))
    print(f"Faults: {len(record.faults)}; suspensions and revocations: {len(record.denials)}")
    for _, fault, gap_s in availability.measure_delivery_gaps(record):
        print(f"Delivery gap: {gap_s:.2f} s for {fault.description} of {', '.join(fault.nodes)}")
    if not record.faults:
        for endpoint, times_s in availability.collect_arrival_times(record).items():
            gap_s = availability.compute_longest_gap(times_s)
            print(f"Longest delivery gap: {gap_s:.2f} s at {endpoint}")
    restored_record = record.restored_record
    while restored_record:
        _print_counts("Positions after the restore", (row.result for row in restored_record.order))
        restored_record = restored_record.restored_record
    for note in record.notes:
        print(f"Note: {note}")
    violations = check_record(record)
    untested_rules = _find_untested_rules(record)
    other_rules = tuple(rule for rule in Rule if rule not in TIMING_RULES)
    for title, rules in (("Safety and completion", other_rules), ("Timing", TIMING_RULES)):
        print(f"\n{title}")
        for rule in rules:
            evidence = [violation.evidence for violation in violations if violation.rule is rule]
            verdict = "untested" if rule in untested_rules else "ok"
            print(f"  {f'FAILED {len(evidence)}' if evidence else verdict:<9} {rule.value}")
            for example in evidence[:EXAMPLE_COUNT]:
                print(f"      {example}")
    if any(violation.rule in other_rules for violation in violations):
        return 1
    return 3 if violations else 0


def _find_untested_rules(record: Record) -> set[Rule]:
    """Return the rules that need a fault or a procedure which `record` lacks."""
    rules = {*TIMING_RULES, Rule.NO_MAJORITY, Rule.LOST_DISK}
    rules -= {Rule[fault.rule] for fault in record.faults if fault.rule}
    if not {Rule.NO_MAJORITY, Rule.LOST_DISK} <= rules:
        rules.remove(Rule.PROMPT_REFUSAL)
    if not record.denials:
        rules.add(Rule.DENIAL)
    if not record.id_expiries:
        rules.add(Rule.ID_EXPIRY)
    if not record.date_policies:
        rules.add(Rule.DATE_POLICY)
    if not record.finalizations:
        rules.add(Rule.ACTIVATION)
    if not record.bulk_summary:
        rules.add(Rule.BULK_RATE)
    if not record.restored_record:
        rules |= {Rule.RESTORED_PREFIX, Rule.RESUMPTION}
    restored_faults = record.restored_record.faults if record.restored_record else []
    if all(fault.rule != Rule.NO_COPY_VOTE.name for fault in restored_faults):
        rules.add(Rule.NO_COPY_VOTE)
    return rules if record.order else set(Rule)
