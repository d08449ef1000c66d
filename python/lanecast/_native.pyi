import datetime
import os
from collections.abc import Iterable
from typing import Any, Generic, Self, TypeVar, final

from .models import Id, LookupStatus, Posting, SubmitStatus

__all__ = ["Call", "Connection", "Stream", "WakeQueue"]

_T = TypeVar("_T")

@final
class WakeQueue:
    def fileno(self) -> int: ...
    def take_tokens(self) -> list[int]: ...

@final
class Call(Generic[_T]):
    def wait_for_result(self) -> _T: ...
    def poll_result(self, queue: WakeQueue, token: int) -> tuple[_T] | None: ...
    def cancel(self) -> None: ...

@final
class Stream: ...

@final
class Connection:
    def __new__(
        cls,
        cluster: str | os.PathLike[str],
        name: str | None,
        credentials: str | os.PathLike[str] | None,
        region: str | None,
        timeout: float,
    ) -> Self: ...
    @property
    def client_id(self) -> int: ...
    def connect(self) -> Call[None]: ...
    def submit_postings(
        self, postings: Iterable[Posting]
    ) -> Call[list[tuple[SubmitStatus, int | None, str | None]]]: ...
    def look_up_ids(
        self, ids: Iterable[Id], owner: int | None, date: datetime.date | None, cancels_ids: bool
    ) -> Call[list[tuple[LookupStatus, int | None, str | None, int | None, int | None]]]: ...
    def fetch_balances(
        self, accounts: Iterable[int], min_position: int | None
    ) -> Call[tuple[int, list[tuple[Any, ...]]]]: ...
    def fetch_account_page(
        self, owner: int | None, start: int, min_position: int
    ) -> Call[tuple[int, list[tuple[Any, ...]], int | None]]: ...
    def fetch_statement_page(
        self,
        account: int,
        bounds: tuple[int | None, int | None, str | None, str | None],
        min_position: int,
        epoch: int | None,
    ) -> Call[tuple[int, int, int, int, list[tuple[Any, ...]], tuple[int, int, bool]]]: ...
    def fetch_head_position(self) -> Call[int]: ...
    def fetch_epoch(self) -> Call[int]: ...
    def receive_transactions(
        self, stream: Stream, start: int, epoch: int
    ) -> Call[tuple[list[dict[str, Any]], int, int]]: ...
    def close(self) -> None: ...
