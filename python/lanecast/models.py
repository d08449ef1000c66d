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
EntryKind: TypeAlias = Literal[
    "transfer",
    "interest",
    "opened",
    "limit_changed",
    "reserved",
    "hold_posted",
    "voided",
    "expired",
    "moved",
    "freeze_changed",
    "closed",
]
Frozen: TypeAlias = Literal["none", "debits", "credits", "both"]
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
    currency: str | None = None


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
    debit_rate_ppb: int | None = None
    """The rate of negative balances. The default is `rate_ppb`."""
    currency: str | None = None
    """The run covers the accounts in this currency, or those without one."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Reserve:
    """Opens a hold on `debit` for `credit`. It expires `timeout_ms` after its commit time."""

    name: ClassVar[str] = "reserve"
    debit: int
    credit: int
    amount: int
    hold: int
    timeout_ms: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Post:
    """Transfers `amount`, up to that of the hold, and releases the rest. Either bank may."""

    name: ClassVar[str] = "post"
    debit: int
    credit: int
    amount: int
    hold: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Void:
    """Releases a hold: the payee or the operator at any time, the payer once it has expired."""

    name: ClassVar[str] = "void"
    debit: int
    credit: int
    hold: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Expire:
    """Releases a hold that has expired. The cluster submits it as the operator."""

    name: ClassVar[str] = "expire"
    debit: int
    credit: int
    hold: int


@dataclass(frozen=True, slots=True, kw_only=True)
class ReserveExchange:
    """Opens a hold that is posted only against `counter_amount` for `counter_account`."""

    name: ClassVar[str] = "reserve_exchange"
    debit: int
    credit: int
    amount: int
    hold: int
    timeout_ms: int
    counter_account: int
    counter_amount: int


@dataclass(frozen=True, slots=True, kw_only=True)
class PostExchange:
    """Posts the two holds of an exchange in full, or neither."""

    name: ClassVar[str] = "post_exchange"
    hold: int
    legs: Sequence[Transfer]

    def __post_init__(self) -> None:
        object.__setattr__(self, "legs", tuple(self.legs))


@dataclass(frozen=True, slots=True, kw_only=True)
class Cancel:
    """Uses up its transaction ID, with the result `cancelled`."""

    name: ClassVar[str] = "cancel"


@dataclass(frozen=True, slots=True, kw_only=True)
class FreezeAccount:
    """Replaces the freeze of `account`. Operator only."""

    name: ClassVar[str] = "freeze_account"
    account: int
    frozen: Frozen


@dataclass(frozen=True, slots=True, kw_only=True)
class FreezeBank:
    """Replaces the freeze of all present and future accounts of `owner`. Operator only."""

    name: ClassVar[str] = "freeze_bank"
    owner: int
    frozen: Frozen


@dataclass(frozen=True, slots=True, kw_only=True)
class MoveBalance:
    """Transfers from an account whose debits are frozen. Operator only."""

    name: ClassVar[str] = "move_balance"
    debit: int
    credit: int
    amount: int
    reason: str


@dataclass(frozen=True, slots=True, kw_only=True)
class CloseAccount:
    """Closes an account without a balance or a reserved amount. Operator only."""

    name: ClassVar[str] = "close_account"
    account: int


Operation: TypeAlias = (
    Transfer
    | MultiTransfer
    | OpenAccounts
    | SetLimit
    | InterestRun
    | Reserve
    | Post
    | Void
    | Expire
    | ReserveExchange
    | PostExchange
    | Cancel
    | FreezeAccount
    | FreezeBank
    | MoveBalance
    | CloseAccount
)


@dataclass(frozen=True, slots=True)
class Posting:
    """An operation under an ID of 1 to 64 bytes. A `str` stands for its UTF-8 bytes."""

    transaction_id: Id
    operation: Operation
    memo: str | bytes = ""
    transaction_id_date: datetime.date | None = field(default=None, kw_only=True)
    """The business date that scopes the ID, for a client with that ID policy. Retries keep it."""


@dataclass(frozen=True, slots=True)
class Outcome:
    """The answer to a submission. After `unknown`, submit the same posting again."""

    transaction_id: Id
    status: SubmitStatus
    position: int | None
    result: str | None
    """The ledger's result. `None` without an acknowledgement, or if the timeout passed first."""
    transaction_id_date: datetime.date | None = None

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
    transaction_id_date: datetime.date | None = None


@dataclass(frozen=True, slots=True)
class Balance:
    """An account in the state that has applied all positions below `position`."""

    account: int
    owner: int
    balance: int
    overdraft_limit: int
    position: int
    currency: str | None = None
    reserved: int = 0
    """The sum of the open holds that debit the account."""
    frozen: Frozen = "none"
    """The freezes of the account and of its bank, combined."""
    status: Literal["open", "closed"] = "open"

    @property
    def available(self) -> int:
        """A debit may take this down to `-overdraft_limit`."""
        return self.balance - self.reserved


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
    transaction_id_date: datetime.date | None = None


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
    hold: int | None = None
    hold_amount: int | None = None
    """With `reserved`: the amount of the hold, which is negative for the payer."""
    frozen: Frozen | None = None
    transaction_id_date: datetime.date | None = None


@dataclass(frozen=True, slots=True)
class StatementPage:
    """All entries of an account with `start <= position < stop`; possibly none."""

    start: int
    stop: int
    opening_balance: int
    closing_balance: int
    entries: list[StatementEntry]
    is_interim: bool = False
    """Whether later transactions may yet be before `until`, and change the last balance."""
