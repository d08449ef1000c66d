"""A serial ledger, written from docs/ledger.md for the operations that the audit submits."""

import json
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from fractions import Fraction
from typing import NamedTuple

from audit.record import CONTROL_RECORD, OPERATOR_ID, Entry, JsonObject, Row, encode_payload

AMOUNT_MAX = 2**63 - 1
BUSINESS_DATE_LEAD_MAX = timedelta(days=31)
# The rule of the next release, which its second control record activates.
NEXT_TRANSFER_AMOUNT_MAX = 800
OPERATOR_OPERATIONS = ("open_accounts", "set_limit", "interest_run", "expire")


class Hold(NamedTuple):
    credit: int
    amount: int
    expiry_ms: int


class Ledger:
    def __init__(self) -> None:
        self.entries_by_account: dict[int, list[Entry]] = defaultdict(list)
        # The key is the debit and the hold's number.
        self.open_holds: dict[tuple[int, int], Hold] = {}
        self._ended_holds: set[tuple[int, int]] = set()
        self._all_holds: set[tuple[int, int, int]] = set()
        self._reserved: dict[int, int] = defaultdict(int)
        self._control_record_count = 0
        self._owners: dict[int, int] = {}
        self._balances: dict[int, int] = {}
        self._limits: dict[int, int] = {}
        self._last_business_date = ""

    def get_account(self, account: int) -> list[int] | None:
        if account not in self._owners:
            return None
        columns = (self._owners, self._balances, self._limits, self._reserved)
        return [account, *(column[account] for column in columns)]

    def can_submit_itself(self, row: Row) -> bool:
        """Return whether the cluster has a cause for `row`, which no client has submitted."""
        operation = json.loads(row.payload)
        hold = tuple(operation.get(name) for name in ("debit", "credit", "hold"))
        return row.result == CONTROL_RECORD or hold in self._all_holds

    def apply_row(self, row: Row) -> str:
        """Return the result of the row's operation, and apply it if that is `posted`."""
        operation = json.loads(row.payload)
        name = operation["operation"]
        if row.is_from_cluster and name is None:
            self._control_record_count += 1
            return CONTROL_RECORD
        is_next_release = self._control_record_count >= 2
        if (
            is_next_release
            and name == "transfer"
            and operation["amount"] > NEXT_TRANSFER_AMOUNT_MAX
        ):
            return "invalid_amount"
        if name == "cancel":
            return "cancelled"
        if name == "reserve":
            return self._reserve_amount(row, operation)
        if name in ("post", "void"):
            return self._end_hold(row, operation)
        if name in ("transfer", "multi_transfer"):
            return self._post_legs(row, operation.get("legs", [operation]))
        if name not in OPERATOR_OPERATIONS:
            return "malformed_operation"
        if row.client_id != OPERATOR_ID:
            return "operator_required"
        if name == "expire":
            return self._end_hold(row, operation)
        if name == "open_accounts":
            return self._open_accounts(row, operation)
        if name == "interest_run":
            return self._post_interest(row, operation)
        if operation["account"] not in self._owners:
            return "account_not_found"
        self._set_limit(row, "limit_changed", operation["account"], operation["overdraft_limit"])
        return "posted"

    def build_bank_views(self, row: Row) -> dict[int, Row]:
        """Return `row` as each owner that may read it sees it, by client ID."""
        views: dict[int, Row] = {}
        operation = json.loads(row.payload)
        name = operation["operation"] if row.result == "posted" else None
        if name == "interest_run":
            views = dict.fromkeys(self._owners.values(), row)
        elif name == "open_accounts":
            views = {operation["owner"]: row}
        elif name == "set_limit":
            views = {self._owners.get(operation["account"], OPERATOR_ID): row}
        elif name in ("transfer", "reserve", "post", "void", "expire"):
            accounts = operation["debit"], operation["credit"]
            views = {self._owners.get(account, OPERATOR_ID): row for account in accounts}
        elif name == "multi_transfer":
            legs_by_owner: dict[int, list[JsonObject]] = {}
            for leg in operation["legs"]:
                owner = self._owners.get(leg["credit"], OPERATOR_ID)
                legs_by_owner.setdefault(owner, []).append(leg)
            for owner, legs in legs_by_owner.items():
                redacted = row._replace(payload=encode_payload({"operation": name, "legs": legs}))
                views[owner] = row if legs == operation["legs"] else redacted
        return views | {row.client_id: row}

    def _post_entry(
        self,
        row: Row,
        kind: str,
        account: int,
        amount: int,
        counterparty: int | None = None,
        hold: int | None = None,
        hold_amount: int | None = None,
    ) -> None:
        self._balances[account] += amount
        limit = self._limits[account] if kind in ("opened", "limit_changed") else None
        balance = self._balances[account]
        entry = Entry(
            row.position, row.time_ms, kind, amount, balance, counterparty, limit, *row.key
        )
        self.entries_by_account[account].append(entry._replace(hold=hold, hold_amount=hold_amount))

    def _set_limit(self, row: Row, kind: str, account: int, overdraft_limit: int) -> None:
        self._limits[account] = overdraft_limit
        self._post_entry(row, kind, account, 0)

    def _open_accounts(self, row: Row, operation: JsonObject) -> str:
        accounts = range(operation["first"], operation["first"] + operation["count"])
        if any(account in self._owners for account in accounts):
            return "account_exists"
        for account in accounts:
            self._owners[account] = operation["owner"]
            self._balances[account] = 0
            self._set_limit(row, "opened", account, operation["overdraft_limit"])
        return "posted"

    def _find_leg_rejection(self, row: Row, leg: JsonObject) -> str | None:
        if not 0 < leg["amount"] <= AMOUNT_MAX:
            return "invalid_amount"
        if leg["debit"] == leg["credit"]:
            return "same_account"
        if self._owners.get(leg["debit"]) != row.client_id:
            return "account_not_owned"
        return None if leg["credit"] in self._owners else "account_not_found"

    def _is_overdrawn(self, account: int, balance: int) -> bool:
        return balance - self._reserved[account] < -self._limits[account]

    def _reserve_amount(self, row: Row, operation: JsonObject) -> str:
        debit, credit, number = operation["debit"], operation["credit"], operation["hold"]
        amount = operation["amount"]
        if operation["timeout_ms"] == 0:
            return "invalid_timeout"
        if rejection := self._find_leg_rejection(row, operation):
            return rejection
        if (debit, number) in self.open_holds:
            return "hold_exists"
        if (debit, number) in self._ended_holds:
            return "hold_number_used"
        if self._is_overdrawn(debit, self._balances[debit] - amount):
            return "overdraft_limit_exceeded"
        expiry_ms = (row.time_ms or 0) + operation["timeout_ms"]
        self.open_holds[debit, number] = Hold(credit, amount, expiry_ms)
        self._all_holds.add((debit, credit, number))
        self._reserved[debit] += amount
        self._post_entry(row, "reserved", debit, 0, credit, number, -amount)
        self._post_entry(row, "reserved", credit, 0, debit, number, amount)
        return "posted"

    def _end_hold(self, row: Row, operation: JsonObject) -> str:
        debit, credit, number = operation["debit"], operation["credit"], operation["hold"]
        name, amount = operation["operation"], operation.get("amount", 0)
        if name == "post" and not 0 < amount <= AMOUNT_MAX:
            return "invalid_amount"
        hold = self.open_holds.get((debit, number))
        is_payer, is_payee = (self._owners.get(each) == row.client_id for each in (debit, credit))
        is_operator = row.client_id == OPERATOR_ID and name != "post"
        if not hold or hold.credit != credit or not (is_payer or is_payee or is_operator):
            return "hold_not_found"
        is_in_time = (row.time_ms or 0) < hold.expiry_ms
        if name == "post" and not is_in_time:
            return "hold_expired"
        if amount > hold.amount:
            return "amount_exceeds_hold"
        if name == "post" and amount < hold.amount and not is_payee:
            return "payee_required"
        if is_in_time and (name == "expire" or (name == "void" and not (is_payee or is_operator))):
            return "hold_not_expired"
        del self.open_holds[debit, number]
        self._ended_holds.add((debit, number))
        self._reserved[debit] -= hold.amount
        kind = {"post": "hold_posted", "void": "voided", "expire": "expired"}[name]
        self._post_entry(row, kind, debit, -amount, credit, number)
        self._post_entry(row, kind, credit, amount, debit, number)
        return "posted"

    def _post_legs(self, row: Row, legs: list[JsonObject]) -> str:
        changed: dict[int, int] = {}
        for leg in legs:
            debit, credit, amount = leg["debit"], leg["credit"], leg["amount"]
            if rejection := self._find_leg_rejection(row, leg):
                return rejection
            changed[debit] = changed.get(debit, self._balances[debit]) - amount
            changed[credit] = changed.get(credit, self._balances[credit]) + amount
            if self._is_overdrawn(debit, changed[debit]):
                return "overdraft_limit_exceeded"
        for leg in legs:
            self._post_entry(row, "transfer", leg["debit"], -leg["amount"], leg["credit"])
            self._post_entry(row, "transfer", leg["credit"], leg["amount"], leg["debit"])
        return "posted"

    def _post_interest(self, row: Row, operation: JsonObject) -> str:
        funding_account = operation["funding_account"]
        if self._owners.get(funding_account) != OPERATOR_ID:
            return "account_not_owned"
        if operation["business_date"] <= self._last_business_date:
            return "business_date_closed"
        if row.time_ms is not None:
            commit_date = datetime.fromtimestamp(row.time_ms // 1000, UTC).date()
            if operation["business_date"] > str(commit_date + BUSINESS_DATE_LEAD_MAX):
                return "business_date_too_far"
        self._last_business_date = operation["business_date"]
        total_interest = 0
        for account in self._balances.keys() - {funding_account}:
            # round() of a Fraction is exact, and rounds half to even.
            interest = round(Fraction(self._balances[account] * operation["rate_ppb"], 10**9))
            if interest:
                self._post_entry(row, "interest", account, interest)
            total_interest += interest
        if total_interest:
            self._post_entry(row, "interest", funding_account, -total_interest)
        return "posted"
