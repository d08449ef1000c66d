"""A client that writes each request and its answer to the record."""

import json
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from audit.checking.bulk import BULK_ID_PREFIX
from audit.record import (
    DATE_SEPARATOR,
    BalanceRead,
    Entry,
    JsonObject,
    LookUp,
    Record,
    Row,
    StatementBounds,
    StatementPage,
    StatementRead,
    Submission,
    Subscription,
    can_read_all,
    encode_payload,
    parse_time_ms,
    split_id,
)
from audit.recording.interfaces import Interface

BALANCE_FIELDS = ("account", "owner", "balance", "overdraft_limit", "reserved")
STREAM_FIELDS = ("type", "next_position", "epoch")
ID_FIELDS = ("transaction_id", "transaction_id_date", "transaction_id_encoding")
ROW_FIELDS = (*STREAM_FIELDS, *ID_FIELDS, "position", "client_id", "result", "time")
INTEGER_FIELDS = (*BALANCE_FIELDS, "debit", "credit", "amount", "first", "funding_account", "hold")


class Posting(NamedTuple):
    transaction_id: str
    payload: str


def _parse_optional_integer(value: str | int | None) -> int | None:
    return None if value is None else int(value)


def _parse_id(fields: JsonObject) -> str:
    date = fields.get("transaction_id_date")
    return str(fields["transaction_id"]) + (DATE_SEPARATOR + date if date else "")


def _format_posting(posting: Posting) -> JsonObject:
    undated_id, date = split_id(posting.transaction_id)
    fields: JsonObject = json.loads(posting.payload) | {"transaction_id": undated_id}
    return fields | {"transaction_id_date": date} if date else fields


def _extract_operation(line: JsonObject) -> JsonObject:
    operation = {
        name: int(value) if name in INTEGER_FIELDS else value
        for name, value in line.items()
        if name not in ROW_FIELDS and (name != "memo" or value)
    }
    if "legs" in line:
        operation["legs"] = [_extract_operation(leg) for leg in line["legs"]]
    return operation


def parse_row(line: JsonObject) -> Row:
    payload = encode_payload(_extract_operation(line))
    key = line["client_id"], _parse_id(line)
    return Row(
        int(line["position"]), *key, payload, line["result"], parse_time_ms(line.get("time"))
    )


def _format_time(time_ms: int | None) -> str | None:
    if time_ms is None:
        return None
    return (datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=time_ms)).isoformat()


def _parse_statement_page(page: JsonObject) -> StatementPage:
    entries = [
        Entry(
            position=int(entry["position"]),
            time_ms=parse_time_ms(entry.get("time")),
            kind=entry["kind"],
            amount=int(entry["amount"]),
            balance=int(entry["balance"]),
            counterparty=_parse_optional_integer(entry.get("counterparty")),
            overdraft_limit=_parse_optional_integer(entry.get("overdraft_limit")),
            client_id=entry["client_id"],
            transaction_id=_parse_id(entry),
            hold=_parse_optional_integer(entry.get("hold")),
            hold_amount=_parse_optional_integer(entry.get("hold_amount")),
        )
        for entry in page["entries"]
    ]
    return StatementPage(
        start_position=int(page["start_position"]),
        end_position=int(page["end_position"]),
        opening_balance=int(page["opening_balance"]),
        closing_balance=int(page["closing_balance"]),
        entries=entries,
    )


class RecordingClient:
    def __init__(self, interface: Interface, record: Record) -> None:
        self.client_id = interface.identity.client_id
        self.endpoint = interface.endpoint
        self._interface = interface
        self._record = record

    def _describe_call(self, start_s: float) -> JsonObject:
        return {
            "client_id": self.client_id,
            "credentials": self._interface.identity.directory.name,
            "endpoint": self.endpoint,
            "start_s": start_s,
            "end_s": time.monotonic(),
        }

    def submit_postings(self, postings: list[Posting]) -> list[Submission]:
        request = [_format_posting(posting) for posting in postings]
        start_s = time.monotonic()
        outcomes = self._interface.submit_postings(request)
        call = self._describe_call(start_s)
        attempts = [
            Submission(
                **call,
                transaction_id=posting.transaction_id,
                payload=posting.payload,
                status=outcome["status"],
                position=_parse_optional_integer(outcome.get("position")),
                result=outcome.get("result"),
            )
            for posting, outcome in zip(postings, outcomes, strict=True)
        ]
        self._record.submissions.extend(attempts)
        return attempts

    def look_up_ids(self, owner_id: int, transaction_ids: list[str]) -> None:
        """Make one call per date."""
        ids_by_date: dict[str | None, list[str]] = {}
        for undated_id, date in map(split_id, transaction_ids):
            ids_by_date.setdefault(date, []).append(undated_id)
        for date, undated_ids in ids_by_date.items():
            self._look_up_date(owner_id, undated_ids, date)

    def _look_up_date(self, owner_id: int, undated_ids: list[str], date: str | None) -> None:
        start_s = time.monotonic()
        answers = self._interface.look_up_ids(owner_id, undated_ids, date)
        call = self._describe_call(start_s)
        for answer in answers:
            look_up = LookUp(
                **call,
                owner_id=owner_id,
                transaction_id=_parse_id(answer),
                status=answer["status"],
                position=_parse_optional_integer(answer.get("position")),
                result=answer.get("result"),
                as_of=_parse_optional_integer(answer.get("as_of")),
                time_ms=parse_time_ms(answer.get("time")),
            )
            self._record.look_ups.append(look_up)

    def read_balances(self, accounts: list[int], min_position: int | None) -> bool:
        """Return whether the read succeeded."""
        start_s = time.monotonic()
        entries = self._interface.read_balances(accounts, min_position)
        return self._record_balances(start_s, accounts, min_position, entries)

    def list_accounts(self, accounts: range, expected_accounts: list[int]) -> bool:
        """Record the list as a read of `expected_accounts`. Return whether it succeeded."""
        start_s = time.monotonic()
        entries = self._interface.list_accounts(accounts)
        return self._record_balances(start_s, expected_accounts, None, entries)

    def _record_balances(
        self,
        start_s: float,
        accounts: list[int],
        min_position: int | None,
        entries: list[JsonObject],
    ) -> bool:
        if entries:
            read = BalanceRead(
                **self._describe_call(start_s),
                accounts=accounts,
                min_position=min_position,
                position=int(entries[0]["position"]),
                balances=[[int(entry[name]) for name in BALANCE_FIELDS] for entry in entries],
            )
            self._record.balance_reads.append(read)
        return bool(entries)

    def read_statement(self, account: int, bounds: StatementBounds, page_size: int) -> bool:
        """Return whether the read succeeded."""
        parameters = {
            "from": bounds.from_position,
            "to": bounds.to_position,
            "since": _format_time(bounds.since_ms),
            "until": _format_time(bounds.until_ms),
        }
        parameters = {name: value for name, value in parameters.items() if value is not None}
        start_s = time.monotonic()
        pages = self._interface.read_statement(account, parameters, page_size)
        if pages:
            read = StatementRead(
                **self._describe_call(start_s),
                account=account,
                bounds=bounds,
                pages=[_parse_statement_page(page) for page in pages],
            )
            self._record.statement_reads.append(read)
        return bool(pages)

    def read_stream(
        self, from_position: int, epoch: int, *, follow: bool, duration_s: float
    ) -> Subscription:
        subscription = Subscription(
            **self._describe_call(time.monotonic()),
            from_position=from_position,
            next_position=from_position,
            from_epoch=epoch,
            next_epoch=epoch,
            is_live=follow,
        )
        lines = self._interface.stream_lines(from_position, epoch, follow, duration_s)
        with closing(lines):
            for line in lines:
                subscription.end_s = time.monotonic()
                if "next_position" in line:
                    subscription.next_position = int(line["next_position"])
                    subscription.next_epoch = int(line.get("epoch", epoch))
                if "resume_position" in line:
                    subscription.resume_position = int(line["resume_position"])
                    subscription.next_epoch = int(line["resume_epoch"])
                elif line.get("transaction_id", "").startswith(BULK_ID_PREFIX):
                    pass
                elif line["type"] == "transaction":
                    subscription.rows.append(parse_row(line))
                    subscription.arrival_times_s.append(subscription.end_s)
                elif line["type"] == "end":
                    # The command line does not tell a bank at which position its tail has ended.
                    is_end_known = "next_position" in line or can_read_all(self.client_id)
                    subscription.has_reached_head = is_end_known
                if subscription.end_s > subscription.start_s + duration_s:
                    break
        self._record.subscriptions.append(subscription)
        return subscription
