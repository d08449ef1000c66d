"""The asyncio client."""

import asyncio
import datetime
import functools
import os
from collections.abc import AsyncIterator, Iterable
from typing import Self

from . import _native
from ._base import BaseClient, BaseSubscription, Request, T
from ._pages import AccountPager, StatementPager
from .models import Balance, Id, Lookup, Outcome, Posting, StatementPage, Transaction


class Dispatcher:
    """Resumes the tasks whose calls have ended. A loop watches it only while tasks wait."""

    def __init__(self) -> None:
        self._queue = _native.WakeQueue()
        self._futures: dict[int, asyncio.Future[None]] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        # A forked child shares the queue and the loop's epoll instance, and must change neither.
        self._process_id = os.getpid()

    async def wait_for_result(self, request: Request[T]) -> T:
        return request.convert_result(await self.wait_for_call(request.call))

    async def wait_for_call(self, call: _native.Call[T]) -> T:
        try:
            while (result := call.poll_result(self._queue, id(call))) is None:
                await self._wait_for_token(id(call))
            return result[0]
        finally:
            call.cancel()

    async def _wait_for_token(self, token: int) -> None:
        loop = asyncio.get_running_loop()
        if not self._futures:
            self._loop = loop
            loop.add_reader(self._queue.fileno(), self._resume_tasks)
        elif loop is not self._loop:
            raise RuntimeError("an AsyncClient cannot be used by two event loops at the same time")
        self._futures[token] = loop.create_future()
        try:
            await self._futures[token]
        finally:
            del self._futures[token]
            if not self._futures and os.getpid() == self._process_id:
                loop.remove_reader(self._queue.fileno())

    def _resume_tasks(self) -> None:
        if os.getpid() != self._process_id:
            return
        for token in self._queue.take_tokens():
            future = self._futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


class AsyncSubscription(BaseSubscription):
    """Like `Subscription`. Cancelling a wait for the next transaction loses none."""

    def __init__(
        self,
        connection: _native.Connection,
        dispatcher: Dispatcher,
        start: int,
        stop: int | None,
        epoch: int,
    ) -> None:
        super().__init__(connection, start, stop, epoch)
        self._dispatcher = dispatcher

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Transaction:
        while request := self._start_receive():
            await self._dispatcher.wait_for_result(request)
        if not self._transactions:
            raise StopAsyncIteration
        return self._take_transaction()


class AsyncClient(BaseClient):
    """Like `Client`, for the tasks of one event loop.

    Cancelling a submission stops the postings that are not in flight yet. The others may be
    recorded.
    """

    @functools.cached_property
    def _dispatcher(self) -> Dispatcher:
        return Dispatcher()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def submit(self, posting: Posting) -> Outcome:
        """See `Client.submit`."""
        return (await self.submit_many([posting]))[0]

    async def submit_many(self, postings: Iterable[Posting]) -> list[Outcome]:
        """See `Client.submit_many`."""
        return await self._dispatcher.wait_for_result(self._start_submission(postings))

    async def look_up_ids(
        self, ids: Iterable[Id], *, owner: int | None = None, date: datetime.date | None = None
    ) -> list[Lookup]:
        """See `Client.look_up_ids`."""
        return await self._dispatcher.wait_for_result(self._start_lookup(ids, owner, date))

    async def cancel_ids(
        self, ids: Iterable[Id], *, date: datetime.date | None = None
    ) -> list[Lookup]:
        """See `Client.cancel_ids`."""
        request = self._start_lookup(ids, None, date, cancels_ids=True)
        return await self._dispatcher.wait_for_result(request)

    async def fetch_balances(
        self, accounts: Iterable[int], *, min_position: int | None = None
    ) -> list[Balance]:
        """See `Client.fetch_balances`."""
        request = self._start_balance_query(accounts, min_position)
        return await self._dispatcher.wait_for_result(request)

    async def iter_accounts(self, *, owner: int | None = None) -> AsyncIterator[Balance]:
        """See `Client.iter_accounts`."""
        pager, head = AccountPager(self._connection, owner), await self.fetch_head_position()
        while request := pager.start_request(head):
            for account in await self._dispatcher.wait_for_result(request):
                yield account

    async def iter_statement_pages(
        self,
        account: int,
        *,
        start: int | None = None,
        stop: int | None = None,
        since: datetime.date | None = None,
        until: datetime.date | None = None,
    ) -> AsyncIterator[StatementPage]:
        """See `Client.iter_statement_pages`."""
        pager = StatementPager(self._connection, account, (start, stop), (since, until))
        head = await self.fetch_head_position()
        while request := pager.start_request(head):
            yield await self._dispatcher.wait_for_result(request)

    async def fetch_head_position(self) -> int:
        """See `Client.fetch_head_position`."""
        return await self._dispatcher.wait_for_call(self._connection.fetch_head_position())

    async def fetch_epoch(self) -> int:
        """See `Client.fetch_epoch`."""
        return await self._dispatcher.wait_for_call(self._connection.fetch_epoch())

    def subscribe(
        self, start: int = 0, stop: int | None = None, *, epoch: int = 0
    ) -> AsyncSubscription:
        """See `Client.subscribe`."""
        return AsyncSubscription(self._connection, self._dispatcher, start, stop, epoch)
