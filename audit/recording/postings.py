"""Generates postings whose results depend on the order, with retries and conflicts."""

import secrets
import uuid
from datetime import UTC, date, datetime, timedelta
from random import Random

from audit.record import DATE_SEPARATOR, OPERATOR_ID, JsonObject, encode_payload, split_id
from audit.recording.client import Posting

ACCOUNTS_PER_OWNER = 16
OVERDRAFT_LIMIT = 2000
# Most long memos make their batch exceed 1 KiB, from which leaders compress it.
LONG_MEMO_RATIO = 0.01
# 2020-01-01T00:00:00Z. UUIDv7 IDs lie on both sides of it.
EXPIRY_HORIZON_MS = 1_577_836_800_000
# The last date that this horizon expires, and the first that it keeps.
HORIZON_DATES = ("2019-12-31", "2020-01-01")
RETRY_DATE = "2026-03-31"
HOLD_TIMEOUT_MAX_MS = 3000


class PostingGenerator:
    """Uses new accounts and IDs in each run, so that a cluster can be audited repeatedly.

    `owner_ids` begins with the operator.
    Only with `is_cluster_disposable` does it generate interest runs, which affect all accounts.
    The banks of `dating_client_ids` use no UUIDs, and add dates once `is_dating` is set.
    """

    def __init__(self, owner_ids: list[int], is_cluster_disposable: bool) -> None:
        self.owner_ids = owner_ids
        self._is_cluster_disposable = is_cluster_disposable
        self._first_account = (1 + secrets.randbelow(10**8)) * 10**4
        self._id_prefix = f"p{secrets.token_hex(3)}"
        self.accounts = [
            self._first_account + index for index in range(len(owner_ids) * ACCOUNTS_PER_OWNER)
        ]
        self.dating_client_ids: list[int] = []
        self.is_dating = False
        self._postings_by_client: dict[int, list[Posting]] = {}
        self._reservations_by_client: dict[int, list[JsonObject]] = {}

    def get_accounts(self, client_id: int) -> list[int]:
        """Return the accounts of `client_id`, or all accounts for an auditor."""
        if client_id not in self.owner_ids:
            return self.accounts
        start_index = self.owner_ids.index(client_id) * ACCOUNTS_PER_OWNER
        return self.accounts[start_index : start_index + ACCOUNTS_PER_OWNER]

    def build_account_openings(self) -> list[Posting]:
        operation = {
            "operation": "open_accounts",
            "count": ACCOUNTS_PER_OWNER,
            "overdraft_limit": OVERDRAFT_LIMIT,
        }
        return [
            Posting(
                f"open-{self._first_account}-{owner}",
                encode_payload(operation | {"first": self.get_accounts(owner)[0], "owner": owner}),
            )
            for owner in self.owner_ids
        ]

    def choose_used_posting(self, rng: Random, client_id: int) -> Posting:
        """Return a posting of any age, or a recent one, which may still be in flight."""
        postings = self._postings_by_client.get(client_id)
        if not postings:
            return self.generate_new_posting(rng, client_id)
        posting = rng.choice(postings if rng.random() < 0.5 else postings[-100:])
        if not (self.is_dating and client_id in self.dating_client_ids):
            return posting
        # A bank adds dates to its earlier payments too. A few retries omit them.
        undated_id, id_date = split_id(posting.transaction_id)
        suffix = "" if rng.random() < 0.05 else DATE_SEPARATOR + (id_date or RETRY_DATE)
        return posting._replace(transaction_id=undated_id + suffix)

    def generate_posting(self, rng: Random, client_id: int) -> Posting:
        draw = rng.random()
        if draw < 0.85:
            return self.generate_new_posting(rng, client_id)
        posting = self.choose_used_posting(rng, client_id)
        if draw < 0.96:
            return posting
        return posting._replace(payload=self._generate_payload(rng, client_id))

    def generate_new_posting(self, rng: Random, client_id: int) -> Posting:
        postings = self._postings_by_client.setdefault(client_id, [])
        # All clients use the same sequence of IDs, which must not collide.
        transaction_id = f"{self._id_prefix}{len(postings):x}"
        if client_id in self.dating_client_ids:
            if self.is_dating and rng.random() < 0.97:
                id_date = rng.choice(HORIZON_DATES) if rng.random() < 0.1 else RETRY_DATE
                if id_date == HORIZON_DATES[1] and postings:
                    # The same ID with another date is another payment.
                    transaction_id = split_id(rng.choice(postings).transaction_id)[0]
                transaction_id += DATE_SEPARATOR + id_date
        elif rng.random() < 0.04:
            time_ms = EXPIRY_HORIZON_MS + rng.choice((-(10**8), -1, 0, 10**8))
            bits = time_ms << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)
            transaction_id = str(uuid.UUID(int=bits))
        posting = Posting(transaction_id, self._generate_payload(rng, client_id))
        postings.append(posting)
        return posting

    def _generate_payload(self, rng: Random, client_id: int) -> str:
        draw = rng.random()
        privileged_ratio = 0.05 if client_id == OPERATOR_ID else 0.002
        operation: JsonObject
        if draw < privileged_ratio:
            operation = {
                "operation": "set_limit",
                "account": rng.choice(self.accounts),
                "overdraft_limit": rng.randrange(2 * OVERDRAFT_LIMIT),
            }
        elif draw < 2 * privileged_ratio and self._is_cluster_disposable:
            day_count = len(self._postings_by_client.get(OPERATOR_ID, ())) // 20
            business_date = date(2000, 1, 1) + timedelta(days=day_count)
            if draw > 1.9 * privileged_ratio:
                # The first date that is too far ahead.
                business_date = datetime.now(UTC).date() + timedelta(days=32)
            operation = {
                "operation": "interest_run",
                "rate_ppb": rng.choice((-10_000_000, 10_000_000)),
                "business_date": str(business_date),
                "funding_account": self.get_accounts(OPERATOR_ID)[0],
            }
        elif draw > 0.88:
            operation = self._generate_hold_operation(rng, client_id)
        elif draw > 0.877:
            operation = {"operation": "cancel"}
        elif draw < 0.75:
            operation = {"operation": "transfer", **self._generate_leg(rng, client_id)}
        else:
            legs = [self._generate_leg(rng, client_id) for _ in range(rng.randint(1, 4))]
            operation = {"operation": "multi_transfer", "legs": legs}
        # With small batches, log segments are sealed at 1 MiB, so that a short run trims them.
        memo = f"m{rng.randrange(100)}"
        if rng.random() < LONG_MEMO_RATIO:
            memo += f" Payment of invoice {rng.randrange(10**6):06}." * rng.randrange(20, 60)
        return encode_payload(operation | {"memo": memo})

    def _generate_hold_operation(self, rng: Random, client_id: int) -> JsonObject:
        """Reserve an amount, or end a recent hold, nearly always as its payer or payee."""
        party_id = rng.choice(self.owner_ids) if rng.random() < 0.05 else client_id
        reservations = self._reservations_by_client.get(party_id)
        if reservations and rng.random() < 0.55:
            reservation = rng.choice(reservations[-15:])
            name = rng.choice(("post", "post", "void"))
            if client_id != OPERATOR_ID and rng.random() < 0.01:
                name = "expire"
            operation = {key: reservation[key] for key in ("debit", "credit", "hold")}
            if name == "post":
                amount = reservation["amount"]
                operation["amount"] = rng.choice((amount, rng.randint(0, amount * 13 // 10)))
            return operation | {"operation": name}
        # The few low numbers make some holds collide with open and ended ones.
        number = rng.randrange(rng.choice((8, 10**6, 10**6)))
        reservation = self._generate_leg(rng, client_id) | {"hold": number}
        payee_index = (reservation["credit"] - self._first_account) // ACCOUNTS_PER_OWNER
        for owner_id in {client_id, self.owner_ids[payee_index]}:
            self._reservations_by_client.setdefault(owner_id, []).append(reservation)
        timeout_ms = rng.randrange(rng.choice((100, HOLD_TIMEOUT_MAX_MS)))
        return reservation | {"operation": "reserve", "timeout_ms": timeout_ms}

    def _generate_leg(self, rng: Random, client_id: int) -> JsonObject:
        debit_accounts = self.accounts if rng.random() < 0.02 else self.get_accounts(client_id)
        missing_account = self._first_account - 1
        # The operator submits little, so its accounts would collect all money.
        bank_accounts = self.accounts[ACCOUNTS_PER_OWNER:]
        return {
            "debit": rng.choice(debit_accounts),
            "credit": missing_account if rng.random() < 0.01 else rng.choice(bank_accounts),
            "amount": rng.randrange(OVERDRAFT_LIMIT // 2),
        }
