"""The record of a run. Times are seconds on the recording machine's monotonic clock."""

import json
import time
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

JsonObject = dict[str, Any]
TransactionKey = tuple[int, str]

OPERATOR_ID = 0
FIRST_AUDITOR_ID = 4_000_000_000
ACKNOWLEDGED_STATUSES = ("ordered", "duplicate")
CONTROL_RECORD = "control_record"
# The record has a dated ID as ID@DATE.
DATE_SEPARATOR = "@"


def encode_payload(fields: JsonObject) -> str:
    """Return an operation and its memo in a form that is equal for equal payloads."""
    return json.dumps(fields, sort_keys=True, separators=(",", ":"))


def parse_time_ms(text: str | None) -> int | None:
    """Convert an RFC 3339 time to milliseconds since the Unix epoch."""
    return None if text is None else round(datetime.fromisoformat(text).timestamp() * 1000)


def split_id(transaction_id: str) -> tuple[str, str | None]:
    """Return the ID without its date, and the date."""
    undated_id, _, date = transaction_id.partition(DATE_SEPARATOR)
    return undated_id, date or None


def can_read_all(client_id: int) -> bool:
    return client_id == OPERATOR_ID or client_id >= FIRST_AUDITOR_ID


class Row(NamedTuple):
    """One transaction of the order, as a subscriber received it."""

    position: int
    client_id: int
    transaction_id: str
    payload: str
    result: str
    time_ms: int | None

    @property
    def key(self) -> TransactionKey:
        return self.client_id, self.transaction_id

    @property
    def is_from_cluster(self) -> bool:
        """Whether it is a control record or the expiry of a hold, which no client submits."""
        return self.client_id == OPERATOR_ID and (
            self.result == CONTROL_RECORD or '"operation":"expire"' in self.payload
        )


@dataclass(kw_only=True)
class Call:
    """A request left no earlier than `start_s`, and its answer had arrived by `end_s`."""

    client_id: int
    credentials: str
    endpoint: str
    start_s: float
    end_s: float


@dataclass(kw_only=True)
class Submission(Call):
    """Besides the documented statuses, `not_sent` means that no connection was established."""

    transaction_id: str
    payload: str
    status: str
    position: int | None = None
    result: str | None = None

    @property
    def key(self) -> TransactionKey:
        return self.client_id, self.transaction_id


@dataclass(kw_only=True)
class LookUp(Call):
    owner_id: int
    transaction_id: str
    status: str
    position: int | None = None
    result: str | None = None
    as_of: int | None = None
    time_ms: int | None = None


@dataclass(kw_only=True)
class BalanceRead(Call):
    """Each element of `balances` is [account, owner, balance, overdraft_limit, reserved]."""

    accounts: list[int] = field(repr=False)
    min_position: int | None
    position: int
    balances: list[list[int]] = field(repr=False)


class Entry(NamedTuple):
    """One entry of an account's statement."""

    position: int
    time_ms: int | None
    kind: str
    amount: int
    balance: int
    counterparty: int | None
    overdraft_limit: int | None
    client_id: int
    transaction_id: str
    hold: int | None = None
    hold_amount: int | None = None


class StatementPage(NamedTuple):
    start_position: int
    end_position: int
    opening_balance: int
    closing_balance: int
    entries: list[Entry]


class StatementBounds(NamedTuple):
    """`until_ms` is exclusive, and the other bounds are inclusive."""

    from_position: int | None = None
    to_position: int | None = None
    since_ms: int | None = None
    until_ms: int | None = None


@dataclass(kw_only=True)
class StatementRead(Call):
    """A statement of which every page was received."""

    account: int
    bounds: StatementBounds
    pages: list[StatementPage] = field(repr=False)


@dataclass(kw_only=True)
class Subscription(Call):
    """One connection, which claims to hold all visible rows below `next_position`.

    `resume_position` is set if it ended with the error that reports a restore.
    """

    from_position: int
    next_position: int
    from_epoch: int = 0
    next_epoch: int = 0
    resume_position: int | None = None
    is_live: bool
    has_reached_head: bool = False
    rows: list[Row] = field(default_factory=list, repr=False)
    arrival_times_s: list[float] = field(default_factory=list, repr=False)


@dataclass
class StateSample:
    """A hash from `status`, `snapshot` or `verify`; `kind` is chain_hash or state_digest."""

    source: str
    position: int
    kind: str
    value: str


@dataclass
class Fault:
    """An interval throughout which a fault held. `rule` names the rule that applies in it."""

    description: str
    nodes: list[str]
    start_s: float
    end_s: float
    rule: str | None


@dataclass
class Denial:
    """An interval throughout which every node had to refuse `credentials`."""

    credentials: str
    start_s: float
    end_s: float


@dataclass
class IdExpiry:
    """An `expire-ids` command. `end_s` is infinite unless it succeeded."""

    horizon_ms: int
    start_s: float
    end_s: float


@dataclass
class DatePolicy:
    """A `set-id-policy business-date` command. `end_s` is infinite unless it succeeded."""

    client_id: int
    start_s: float
    end_s: float


@dataclass
class Finalization:
    """An `upgrade finalize` of the next release. `end_s` is infinite unless it succeeded."""

    start_s: float
    end_s: float


@dataclass
class BulkSummary:
    """The transactions of the bulk load, which are too many for `Record.order`.

    They are checked as the order is read. Each element of `violations` is [rule name, evidence].
    """

    capacity_per_s: float
    offered_per_s: float
    median_answered_per_s: float
    mean_answered_per_s: float
    row_count: int
    answer_count: int
    violations: list[list[str]]


@dataclass
class Procedure:
    """A step that the documentation says will complete. `error` is None if it did."""

    name: str
    error: str | None


@dataclass
class Epoch:
    """A restore or forced recovery, which may assign positions from `first_position` anew."""

    epoch: int
    first_position: int


@dataclass
class Record:
    """`order` is read last, from `first_position`. Threads only append to the lists.

    `restored_record` continues the run after a restore of the whole cluster. It begins with the
    attempts from before the backup, and has its own order.
    `unix_offset_s` converts the record's times to Unix times.
    Delivery gaps are measured on the live subscriptions of the client `monitor_id`.
    """

    first_position: int = 0
    unix_offset_s: float = field(default_factory=lambda: time.time() - time.monotonic())
    monitor_id: int = OPERATOR_ID
    bulk_summary: BulkSummary | None = None
    epochs: list[Epoch] = field(default_factory=list)
    restored_record: "Record | None" = None
    order: list[Row] = field(default_factory=list)
    submissions: list[Submission] = field(default_factory=list)
    look_ups: list[LookUp] = field(default_factory=list)
    balance_reads: list[BalanceRead] = field(default_factory=list)
    statement_reads: list[StatementRead] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    state_samples: list[StateSample] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    denials: list[Denial] = field(default_factory=list)
    id_expiries: list[IdExpiry] = field(default_factory=list)
    date_policies: list[DatePolicy] = field(default_factory=list)
    finalizations: list[Finalization] = field(default_factory=list)
    procedures: list[Procedure] = field(default_factory=list)
    divergences: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    @property
    def end_position(self) -> int:
        bulk_row_count = self.bulk_summary.row_count if self.bulk_summary else 0
        return self.first_position + len(self.order) + bulk_row_count

    def start_restored_record(self, submissions: list[Submission]) -> "Record":
        self.restored_record = Record(
            first_position=self.first_position,
            unix_offset_s=self.unix_offset_s,
            monitor_id=self.monitor_id,
            submissions=submissions,
            id_expiries=self.id_expiries,
            date_policies=self.date_policies,
            finalizations=self.finalizations,
        )
        return self.restored_record

    def add_note(self, note: str) -> None:
        if note not in self.notes:
            self.notes.append(note)


def save_record(record: Record, path: Path) -> None:
    path.write_text(json.dumps(record, default=vars))


def load_record(path: Path) -> Record:
    return _parse_record(json.loads(path.read_text()))


def _parse_record(fields: JsonObject) -> Record:
    if fields["restored_record"]:
        fields["restored_record"] = _parse_record(fields["restored_record"])
    if fields["bulk_summary"]:
        fields["bulk_summary"] = BulkSummary(**fields["bulk_summary"])
    fields["order"] = [Row(*row) for row in fields["order"]]
    for subscription in fields["subscriptions"]:
        subscription["rows"] = [Row(*row) for row in subscription["rows"]]
    for read in fields["statement_reads"]:
        read["bounds"] = StatementBounds(*read["bounds"])
        pages = [StatementPage(*page) for page in read["pages"]]
        read["pages"] = [p._replace(entries=[Entry(*entry) for entry in p.entries]) for p in pages]
    entry_types: dict[str, type] = {
        "epochs": Epoch,
        "submissions": Submission,
        "look_ups": LookUp,
        "balance_reads": BalanceRead,
        "statement_reads": StatementRead,
        "subscriptions": Subscription,
        "state_samples": StateSample,
        "faults": Fault,
        "denials": Denial,
        "id_expiries": IdExpiry,
        "date_policies": DatePolicy,
        "finalizations": Finalization,
        "procedures": Procedure,
    }
    for name, entry_type in entry_types.items():
        fields[name] = [entry_type(**entry) for entry in fields[name]]
    return Record(**fields)
