"""Indexes over a record."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from math import inf

from audit.record import (
    ACKNOWLEDGED_STATUSES,
    Record,
    Row,
    Submission,
    TransactionKey,
    split_id,
)

# The error that the nodes' clocks, and their estimates of each other's, may have.
CLOCK_ERROR_MAX_S = 0.25


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.end_position = record.end_position
        self.rows_by_key = {row.key: row for row in record.order}
        self.attempts_by_key: dict[TransactionKey, list[Submission]] = defaultdict(list)
        for attempt in record.submissions:
            self.attempts_by_key[self.resolve_key(attempt.key)].append(attempt)
        acknowledgements = sorted(
            (attempt.end_s, attempt.position + 1)
            for attempt in record.submissions
            if attempt.status in ACKNOWLEDGED_STATUSES and attempt.position is not None
        )
        self._times_s = [time_s for time_s, _ in acknowledgements]
        self._heads = list(accumulate((head for _, head in acknowledgements), max, initial=0))

    def resolve_key(self, key: TransactionKey) -> TransactionKey:
        """An ID that was ordered without a date stays taken for all dates."""
        undated_key = key[0], split_id(key[1])[0]
        return undated_key if undated_key in self.rows_by_key else key

    def get_acknowledged_head(self, time_s: float) -> int:
        """Return the position after all that were acknowledged before `time_s`."""
        return self._heads[bisect_left(self._times_s, time_s)]

    def get_first_submission_time(self, key: TransactionKey) -> float:
        attempts = self.attempts_by_key[self.resolve_key(key)]
        return min((attempt.start_s for attempt in attempts), default=inf)

    def get_creation_time(self, row: Row) -> float:
        """Return a time at which `row` was not yet committed."""
        if row.is_from_cluster:
            return (row.time_ms or 0) / 1000 - self.record.unix_offset_s - CLOCK_ERROR_MAX_S
        return self.get_first_submission_time(row.key)
