"""Checks of the commit times in the order."""

from collections.abc import Iterator
from math import inf

from audit.checking.history import CLOCK_ERROR_MAX_S, History
from audit.checking.rules import Rule, Violation


def check_commit_times(history: History) -> Iterator[Violation]:
    previous_time_ms = 0
    for row in history.record.order:
        if row.time_ms is None or row.time_ms < previous_time_ms:
            yield Violation(Rule.MONOTONIC_TIME, f"{previous_time_ms=}: {row}")
        if row.time_ms is None:
            continue
        previous_time_ms = row.time_ms
        commit_s = row.time_ms / 1000 - history.record.unix_offset_s
        submission_s = history.get_creation_time(row)
        attempts = history.attempts_by_key[row.key]
        answer_s = min((a.end_s for a in attempts if a.position is not None), default=inf)
        if not submission_s - CLOCK_ERROR_MAX_S <= commit_s <= answer_s + CLOCK_ERROR_MAX_S:
            yield Violation(Rule.ACCURATE_TIME, f"{submission_s=}, {commit_s=}, {answer_s=}: {row}")
