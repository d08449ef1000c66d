"""The blocking client."""

import datetime
from collections.abc import Iterable, Iterator
from typing import Self

from ._base import BaseClient, BaseSubscription, Request, T
from ._pages import AccountPager, StatementPager
from .models import Balance, Id, Lookup, Outcome, Posting, StatementPage, Transaction


def wait_for_result(request: Request[T]) -> T:
    return request.convert_result(request.call.wait_for_result())


class Subscription(BaseSubscription):
    """Yields each visible transaction once and in order. It can continue after an exception."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Transaction:
        while request := self._start_receive():
            wait_for_result(request)
        if not self._transactions:
            raise StopIteration
        return self._take_transaction()


class Client(BaseClient):
    """A client that threads can share. A call releases the GIL while it waits."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def submit(self, posting: Posting) -> Outcome:
        """Submits `posting` and waits for its outcome. Submitting it again is safe."""
        return self.submit_many([posting])[0]

    def submit_many(self, postings: Iterable[Posting]) -> list[Outcome]:
        """Returns one outcome per posting, in input order. The cluster may order them either way.

        If a posting has a wrong type or size, none is sent. After any other exception, any of them
        may have been recorded.
        """
        return wait_for_result(self._start_submission(postings))

    def look_up_ids(
        self, ids: Iterable[Id], *, owner: int | None = None, date: datetime.date | None = None
    ) -> list[Lookup]:
        """Returns what is known about each ID, within the business date `date` if it has one.

        Only the operator or an auditor may set `owner`.
        """
        return wait_for_result(self._start_lookup(ids, owner, date))

    def cancel_ids(self, ids: Iterable[Id], *, date: datetime.date | None = None) -> list[Lookup]:
        """Makes each ID `final`, with its original result or `cancelled`.

        Repeat it for each ID that has no result and is not `expired`. Raises `InvalidRequestError`,
        and cancels nothing, if an ID is unused but posted with another date or spelling.
        """
        return wait_for_result(self._start_lookup(ids, None, date, cancels_ids=True))

    def fetch_balances(
        self, accounts: Iterable[int], *, min_position: int | None = None
    ) -> list[Balance]:
        """Reads `accounts` from one state that has applied all positions below `min_position`.

        The default includes every posting that was acknowledged before this call.
        """
        return wait_for_result(self._start_balance_query(accounts, min_position))

    def iter_accounts(self, *, owner: int | None = None) -> Iterator[Balance]:
        """Yields the accounts that this client may read, or those of `owner`, by number."""
        pager, head = AccountPager(self._connection, owner), self.fetch_head_position()
        while request := pager.start_request(head):
            yield from wait_for_result(request)

    def iter_statement_pages(
        self,
        account: int,
        *,
        start: int | None = None,
        stop: int | None = None,
        since: datetime.date | None = None,
        until: datetime.date | None = None,
    ) -> Iterator[StatementPage]:
        """Yields the statement of `account` in one or more consecutive pages.

        It has the entries with `start <= position < stop` and `since <= time < until`. A `date`
        stands for its 00:00 UTC, and a `datetime` needs a time zone.
        """
        pager = StatementPager(self._connection, account, (start, stop), (since, until))
        head = self.fetch_head_position()
        while request := pager.start_request(head):
            yield wait_for_result(request)

    def fetch_head_position(self) -> int:
        """Returns a position above that of every posting acknowledged before this call."""
        return self._connection.fetch_head_position().wait_for_result()

    def fetch_epoch(self) -> int:
        """Returns the current epoch. Call it before obtaining the position that it describes."""
        return self._connection.fetch_epoch().wait_for_result()

    def subscribe(self, start: int = 0, stop: int | None = None, *, epoch: int = 0) -> Subscription:
        """Returns the transactions that this client may read, with `start <= position < stop`.

        Iteration raises `RestoredError` if the order below `start` has changed since `epoch`.
        """
        return Subscription(self._connection, start, stop, epoch)
