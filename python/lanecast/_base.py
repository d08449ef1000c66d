"""What the blocking and the asyncio client share: everything but the way to wait."""

import datetime
import os
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, TypeAlias, TypeVar, get_args

from . import _native
from .errors import ClosedError, InvalidRequestError
from .models import (
    Balance,
    Id,
    Lookup,
    Operation,
    Outcome,
    Posting,
    Transaction,
    Transfer,
)

T = TypeVar("T")
FilePath: TypeAlias = str | os.PathLike[str]

OPERATION_TYPES = {type_.name: type_ for type_ in get_args(Operation)}
UNIX_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


@dataclass(slots=True)
class Request(Generic[T]):
    """A started call, and the function that turns its result into the package's types."""

    call: _native.Call[Any]
    convert_result: Callable[[Any], T]


class BaseClient:
    def __init__(
        self,
        cluster: FilePath,
        name: str | None = None,
        *,
        credentials: FilePath | None = None,
        region: str | None = None,
        timeout: float = 30.0,
    ) -> None:
        """Reads the cluster file and the credentials.

        The credentials are in the directory `credentials`, or else in `clients/{name}` beside the
        file `cluster`. Without both, the client is the operator, and cannot cancel IDs. The nodes
        of `region` are preferred, by default those of the client's home region. `timeout` is
        the deadline of each posting and each read, in seconds.
        """
        self._connection = _native.Connection(cluster, name, credentials, region, timeout)

    @property
    def client_id(self) -> int:
        """The ID in this client's certificate. The operator has 0."""
        return self._connection.client_id

    def close(self) -> None:
        """Disconnects without blocking. Unfinished and later calls raise `ClosedError`."""
        self._connection.close()

    def _start_submission(self, postings: Iterable[Posting]) -> Request[list[Outcome]]:
        items = list(postings)
        return Request(
            self._connection.submit_postings(items),
            lambda rows: [
                Outcome(
                    posting.transaction_id, status, position, result, posting.transaction_id_date
                )
                for posting, (status, position, result) in zip(items, rows, strict=True)
            ],
        )

    def _start_lookup(
        self,
        ids: Iterable[Id],
        owner: int | None,
        date: datetime.date | None,
        *,
        cancels_ids: bool = False,
    ) -> Request[list[Lookup]]:
        if isinstance(ids, str | bytes):
            raise TypeError("ids must be an iterable of IDs, not one ID")
        items = list(ids)
        return Request(
            self._connection.look_up_ids(items, owner, date, cancels_ids),
            lambda rows: [
                Lookup(id_, status, position, result, as_of, build_time(time), date)
                for id_, (status, position, result, as_of, time) in zip(items, rows, strict=True)
            ],
        )

    def _start_balance_query(
        self, accounts: Iterable[int], min_position: int | None
    ) -> Request[list[Balance]]:
        def build_balances(answer: tuple[int, list[tuple[Any, ...]]]) -> list[Balance]:
            position, rows = answer
            return [build_balance(row, position) for row in rows]

        return Request(self._connection.fetch_balances(accounts, min_position), build_balances)


class BaseSubscription:
    def __init__(
        self, connection: _native.Connection, start: int, stop: int | None, epoch: int
    ) -> None:
        for name, value in ("start", start), ("epoch", epoch):
            if not 0 <= value < 2**64:
                raise InvalidRequestError(f"{name}={value} is outside the range of u64")
        self._connection = connection
        self._stream: _native.Stream | None = _native.Stream()
        self._stop = 2**64 if stop is None else stop
        self._received_end = start
        self._epoch = epoch
        # Even an empty range needs one batch, because that detects a restore.
        self._has_received_batch = False
        self._transactions: deque[Transaction] = deque()

    @property
    def next_position(self) -> int:
        """The `start` of a subscription that continues after the last yielded transaction."""
        return self._transactions[0].position if self._transactions else self._received_end

    @property
    def epoch(self) -> int:
        """The `epoch` to store and to pass with `next_position`."""
        return self._epoch

    def close(self) -> None:
        """Releases the connection. It is also released at `stop`, and with this object."""
        self._stream = None

    def _take_transaction(self) -> Transaction:
        # CPython runs signal handlers after each call, so an exception would lose the result of
        # `popleft()`. It runs none, and switches no thread, between these statements.
        transaction = self._transactions[0]
        del self._transactions[0]
        return transaction

    def _start_receive(self) -> Request[None] | None:
        """Returns `None` if a transaction is buffered, or the subscription has reached `stop`."""
        start = self._received_end
        if self._transactions or (start == self._stop and self._has_received_batch):
            return None
        if self._stream is None:
            raise ClosedError("the subscription is closed")

        def store_batch(batch: tuple[list[dict[str, Any]], int, int]) -> None:
            rows, end, epoch = batch
            if self._stop < start:
                raise InvalidRequestError(f"stop={self._stop} is below start={start}")
            self._has_received_batch = True
            items = deque(build_transaction(row) for row in rows if row["position"] < self._stop)
            end = min(end, self._stop)
            # A concurrent consumer may have stored this range already.
            if self._received_end == start:
                self._transactions, self._received_end, self._epoch = items, end, epoch
            if self._received_end == self._stop:
                self.close()

        call = self._connection.receive_transactions(self._stream, start, self._epoch)
        return Request(call, store_batch)


def build_time(unix_ms: int | None) -> datetime.datetime | None:
    return None if unix_ms is None else UNIX_EPOCH + datetime.timedelta(milliseconds=unix_ms)


def build_balance(row: tuple[Any, ...], position: int) -> Balance:
    account, owner, balance, limit, currency, reserved, _available, frozen, status = row
    return Balance(account, owner, balance, limit, position, currency, reserved, frozen, status)


def build_date(text: str | None = None) -> datetime.date | None:
    return None if text is None else datetime.date.fromisoformat(text)


def build_transaction(fields: dict[str, Any]) -> Transaction:
    pop = fields.pop
    time, date = build_time(pop("time")), build_date(pop("transaction_id_date", None))
    return Transaction(
        pop("position"),
        pop("client_id"),
        pop("transaction_id"),
        pop("result"),
        pop("memo", ""),
        build_operation(fields),
        time,
        date,
    )


def build_operation(fields: dict[str, Any]) -> Operation | bytes:
    name = fields.pop("operation")
    if name is None:
        return bytes.fromhex(fields["payload_hex"])
    if "legs" in fields:
        fields["legs"] = [
            Transfer(debit=debit, credit=credit, amount=amount)
            for debit, credit, amount in fields["legs"]
        ]
    if "business_date" in fields:
        fields["business_date"] = datetime.date.fromisoformat(fields["business_date"])
    operation: Operation = OPERATION_TYPES[name](**fields)
    return operation
