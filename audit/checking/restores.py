"""Checks of epochs, and of what a restore of the whole cluster keeps."""

from collections.abc import Iterator
from itertools import zip_longest

from audit.checking.history import History
from audit.checking.rules import Rule, Violation
from audit.record import Record


def _find_resume_position(record: Record, from_epoch: int, to_epoch: int) -> int | None:
    """Return the lowest position that an epoch in (`from_epoch`, `to_epoch`] assigns anew."""
    positions = (e.first_position for e in record.epochs if from_epoch < e.epoch <= to_epoch)
    return min(positions, default=None)


def check_restore_errors(history: History) -> Iterator[Violation]:
    """An error must name the position of a later epoch, beyond which the subscriber has read."""
    for subscription in history.record.subscriptions:
        position = subscription.resume_position
        if position is None:
            continue
        expected = _find_resume_position(
            history.record, subscription.from_epoch, subscription.next_epoch
        )
        if position != expected or position >= subscription.next_position:
            yield Violation(Rule.RESUMPTION, f"{expected=}: {subscription}")


def check_restored_record(history: History) -> Iterator[Violation]:
    record = history.record.restored_record
    if not record or not record.order:
        return
    epoch = record.epochs[-1]
    # The archive continues beyond the earlier record, whose order was read before the last load.
    end_position = min(epoch.first_position, history.end_position)
    prefixes = (
        [row for row in order if row.position < end_position]
        for order in (history.record.order, record.order)
    )
    for expected, actual in zip_longest(*prefixes):
        if expected != actual:
            yield Violation(Rule.RESTORED_PREFIX, f"{expected=}, {actual=}, {epoch}")
            break
    for subscription in record.subscriptions:
        position = _find_resume_position(record, subscription.from_epoch, epoch.epoch)
        is_served = subscription.rows or subscription.has_reached_head
        if is_served and position is not None and subscription.from_position > position:
            yield Violation(Rule.RESUMPTION, f"served above {position=}: {subscription}")
    if all(subscription.resume_position is None for subscription in record.subscriptions):
        yield Violation(Rule.COVERAGE, "no subscription has reported the restore")
