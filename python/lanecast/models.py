"""Postings and answers. Amounts and limits are integers in minor units."""

import datetime
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import ClassVar, Literal, TypeAlias

Id: TypeAlias = str | bytes
SubmitStatus: TypeAlias = Literal[
    "ordered",
    "duplicate",
    "conflict",
    "invalid",
    "unauthorized",
    "too_old",
    "busy",
    "unavailable",
    "unknown",
]
EntryKind: TypeAlias = Literal["transfer", "interest", "opened", "limit_changed"]
LookupStatus: TypeAlias = Literal["final", "pending", "not_seen", "expired", "unavailable"]


@dataclass(frozen=True, slots=True, kw_only=True)
class Transfer:
    """Subtracts `amount` from `debit`, which the submitter must own, and adds it to `credit`."""

    name: ClassVar[str] = "transfer"
    debit: int
    credit: int
    amount: int


@dataclass(frozen=True, slots=True)
class MultiTransfer:
    """Posts all of `legs` in order, or none of them."""

    name: ClassVar[str] = "multi_transfer"
    legs: Sequence[Transfer]

    def __post_init__(self) -> None:
        object.__setattr__(self, "legs", tuple(self.legs))


@dataclass(frozen=True, slots=True, kw_only=True)
class OpenAccounts:
    """Opens `count` consecutive accounts from `first` for the client `owner`. Operator only."""

    name: ClassVar[str] = "open_accounts"
    first: int
    count: int
    owner: int
    overdraft_limit: int


@dataclass(frozen=True, slots=True, kw_only=True)
class SetLimit:
    """Replaces the overdraft limit of `account`. Operator only."""

    name: ClassVar[str] = "set_limit"
    account: int
    overdraft_limit: int


@dataclass(frozen=True, slots=True, kw_only=True)
class InterestRun:
    """Posts `rate_ppb` parts per billion of every balance from `funding_account`. Operator only."""

    name: ClassVar[str] = "interest_run"
    rate_ppb: int
    business_date: datetime.date
    funding_account: int


Operation: TypeAlias = Transfer | MultiTransfer | OpenAccounts | SetLimit | InterestRun


@dataclass(frozen=True, slots=True)
class Posting:
    """An operation under an ID of 1 to 64 bytes. A `str` stands for its UTF-8 bytes."""

    transaction_id: Id
    operation: Operation
    memo: str | bytes = ""


@dataclass(frozen=True, slots=True)
class Outcome:
    """The answer to a submission. After `unknown`, submit the same posting again."""

    transaction_id: Id
    status: SubmitStatus
    position: int | None
    result: str | None
    """The ledger's result. `None` without an acknowledgement, or if the timeout passed first."""

    @property
    def is_acknowledged(self) -> bool:
        """Whether the posting has a position. The ledger may still have refused it."""
        return self.status in ("ordered", "duplicate")

    @property
    def is_posted(self) -> bool:
        """Whether the posting is known to have taken effect."""
        return self.result == "posted"


@dataclass(frozen=True, slots=True)
class Lookup:
    """What is known about an ID.

    `final` has `position`, and `result` if a replica gave it in time; `not_seen` has `as_of`.
    """

    transaction_id: Id
    status: LookupStatus
    position: int | None
    result: str | None
    as_of: int | None
    time: datetime.datetime | None = field(default=None, compare=False)
    """The commit time of `position`, in UTC."""


@dataclass(frozen=True, slots=True)
class Balance:
    """An account in the state that has applied all positions below `position`."""

    account: int
    owner: int
    balance: int
    overdraft_limit: int
    position: int


@dataclass(frozen=True, slots=True)
class Transaction:
    """A transaction of the global order. Its ID and memo are `bytes` only if they are not UTF-8."""

    position: int
    client_id: int
    transaction_id: Id
    result: str
    memo: str | bytes
    operation: Operation | bytes
    """The raw payload, if it is not a ledger operation."""
    time: datetime.datetime | None = field(default=None, compare=False)
    """The commit time, in UTC. `None` at a position from before the cluster had commit times."""


@dataclass(frozen=True, slots=True)
class StatementEntry:
    """What a posted transaction did to one account. `balance` is that after the entry."""

    position: int
    time: datetime.datetime | None
    kind: EntryKind
    amount: int
    balance: int
    counterparty: int | None
    overdraft_limit: int | None
    client_id: int
    transaction_id: Id


@dataclass(frozen=True, slots=True)
class StatementPage:
    """All entries of an account with `start <= position < stop`; possibly none."""

    start: int
    stop: int
    opening_balance: int
    closing_balance: int
    entries: list[StatementEntry]
