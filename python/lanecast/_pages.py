"""The position of a paged read, for the blocking and the asyncio client."""

import datetime
from typing import Any

from . import _native
from ._base import Request, build_balance, build_date, build_time
from .errors import InvalidRequestError
from .models import Balance, StatementEntry, StatementPage


class AccountPager:
    def __init__(self, connection: _native.Connection, owner: int | None) -> None:
        self._connection = connection
        self._owner = owner
        self._next_account: int | None = 0

    def start_request(self, head: int) -> Request[list[Balance]] | None:
        """Returns `None` after the last page."""
        if self._next_account is None:
            return None
        call = self._connection.fetch_account_page(self._owner, self._next_account, head)
        return Request(call, self._convert_page)

    def _convert_page(self, page: tuple[int, list[tuple[Any, ...]], int | None]) -> list[Balance]:
        position, rows, self._next_account = page
        return [build_balance(row, position) for row in rows]


def build_entry(position: int, unix_ms: int | None, *values: Any) -> StatementEntry:
    """`values` has the later fields of the entry, and the ID's date only if it has one."""
    fields: list[Any] = [*values[:10], build_date(*values[10:])]
    return StatementEntry(position, build_time(unix_ms), *fields)


class StatementPager:
    def __init__(
        self,
        connection: _native.Connection,
        account: int,
        positions: tuple[int | None, int | None],
        times: tuple[datetime.date | None, datetime.date | None],
    ) -> None:
        start, stop = positions
        if not 0 <= (start or 0) < (2**64 if stop is None else stop) <= 2**64:
            raise InvalidRequestError(f"{start=} and {stop=} are not a nonempty range of u64")
        if not all(time is None or isinstance(time, datetime.date) for time in times):
            raise TypeError(f"since and until must be date or datetime, not {times}")
        since, until = (None if time is None else time.isoformat() for time in times)
        self._connection = connection
        self._account = account
        self._bounds: tuple[int | None, int | None, str | None, str | None] | None
        self._bounds = (start, None if stop is None else stop - 1, since, until)
        self._epoch: int | None = None
        self._is_interim = False

    def start_request(self, head: int) -> Request[StatementPage] | None:
        """Returns `None` after the last page."""
        if self._bounds is None:
            return None
        call = self._connection.fetch_statement_page(self._account, self._bounds, head, self._epoch)
        return Request(call, self._convert_page)

    def _convert_page(
        self, page: tuple[int, int, int, int, list[tuple[Any, ...]], tuple[int, int, bool]]
    ) -> StatementPage:
        start, stop, opening_balance, closing_balance, rows, progress = page
        last_stop, self._epoch, is_interim = progress
        self._is_interim |= is_interim
        self._bounds = (stop, last_stop - 1, None, None) if stop < last_stop else None
        entries = [build_entry(*row) for row in rows]
        return StatementPage(
            start, stop, opening_balance, closing_balance, entries, self._is_interim
        )
