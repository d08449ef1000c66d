"""Checks of the bulk load, whose millions of transactions are checked as the order is read.

Each bulk bank repeats one block of transfers between its own accounts, under consecutive IDs.
"""

import csv
import re
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from random import Random

from audit.checking.history import History
from audit.checking.rules import Rule, Violation
from audit.record import ACKNOWLEDGED_STATUSES

BULK_ID_PREFIX = "bulk-"
BLOCK_ROW_COUNT = 100
ACCOUNT_COUNT = 16
OVERDRAFT_LIMIT = 2000
# With the ID and the operation, a transaction has 250 bytes.
MEMO = ("Settlement of the invoices of this clearing day. " * 5)[:209]
RESULTS = ("posted", "overdraft_limit_exceeded")
EVIDENCE_COUNT_MAX = 10
ROW_PATTERN = re.compile(
    r'\{"position":(\d+),"client_id":(\d+),'
    rf'(?:"transaction_id":"{BULK_ID_PREFIX}(\d+)","result":"(\w+)",)?'
)


def list_accounts(client_id: int) -> range:
    """Return accounts above those of `PostingGenerator`."""
    first_account = 10**13 + client_id * ACCOUNT_COUNT
    return range(first_account, first_account + ACCOUNT_COUNT)


def build_block(client_id: int) -> list[tuple[int, int, int]]:
    """Return the debit, credit and amount of each row. Rule version 3 accepts them too."""
    rng = Random(client_id)
    pairs = (rng.sample(list_accounts(client_id), 2) for _ in range(BLOCK_ROW_COUNT))
    return [(debit, credit, rng.randint(1, 800)) for debit, credit in pairs]


class _BankRows:
    """`positions` and `results` are indexed by the ID's number. A position of -1 is none."""

    def __init__(self, client_id: int, row_count: int) -> None:
        self.positions = array("q", [-1]) * row_count
        self.results = bytearray(row_count)
        self.transfers = build_block(client_id)
        self.payloads = [
            f'"operation":"transfer","debit":{debit},"credit":{credit},"amount":{amount},'
            f'"memo":"{MEMO}","time":'
            for debit, credit, amount in self.transfers
        ]


class BulkChecker:
    """`row_counts` has the number of IDs that each bank has submitted, by client ID."""

    def __init__(self, row_counts: dict[int, int], first_position: int) -> None:
        self.next_position = first_position
        self.row_count = 0
        self.answer_count = 0
        self.violations: list[Violation] = []
        self._violation_counts: Counter[Rule] = Counter()
        self._banks = {str(each): _BankRows(each, count) for each, count in row_counts.items()}
        self._balances = {account: 0 for each in row_counts for account in list_accounts(each)}

    def _add_violation(self, rule: Rule, evidence: str) -> None:
        self._violation_counts[rule] += 1
        if self._violation_counts[rule] <= EVIDENCE_COUNT_MAX:
            self.violations.append(Violation(rule, f"bulk load: {evidence}"))

    def check_line(self, line: str) -> bool:
        """Check the next line of `lanecast tail`. Return whether it is of the bulk load."""
        match = ROW_PATTERN.match(line)
        assert match, line
        position_text, client_text, number_text, result = match.groups()
        position = int(position_text)
        if position != self.next_position:
            self._add_violation(Rule.DENSE_ORDER, f"{self.next_position=}: {line}")
        self.next_position = position + 1
        if number_text is None:
            return False
        self.row_count += 1
        bank, number = self._banks.get(client_text), int(number_text)
        if (
            bank is None
            or number >= len(bank.results)
            or not line.startswith(bank.payloads[number % BLOCK_ROW_COUNT], match.end())
        ):
            self._add_violation(Rule.KNOWN_ORIGIN, line)
            return True
        if bank.positions[number] >= 0:
            self._add_violation(Rule.AT_MOST_ONCE, f"also at {bank.positions[number]}: {line}")
        debit, credit, amount = bank.transfers[number % BLOCK_ROW_COUNT]
        is_rejected = self._balances[debit] - amount < -OVERDRAFT_LIMIT
        if not is_rejected:
            self._balances[debit] -= amount
            self._balances[credit] += amount
        if result != RESULTS[is_rejected]:
            self._add_violation(Rule.LEDGER_RESULT, f"{is_rejected=}: {line}")
        bank.positions[number], bank.results[number] = position, is_rejected
        return True

    def check_answers(self, client_id: int, lines: Iterable[str], lost_position: float) -> None:
        """Check the CSV output of `lanecast submit`, as far as it is below `lost_position`."""
        bank = self._banks[str(client_id)]
        # A kill truncates the last line.
        answers = csv.reader(line for line in lines if line.endswith("\n"))
        next(answers, None)
        for answer in answers:
            _, transaction_id, status, position_text, result, *_ = answer
            if status not in ACKNOWLEDGED_STATUSES:
                if status not in ("unknown", "busy", "unavailable"):
                    self._add_violation(Rule.VALID_STATUS, f"{client_id=}: {answer}")
                continue
            if int(position_text) >= lost_position:
                continue
            self.answer_count += 1
            number = int(transaction_id.removeprefix(BULK_ID_PREFIX))
            if bank.positions[number] != int(position_text):
                evidence = f"{client_id=}: {answer}, but position={bank.positions[number]}"
                self._add_violation(Rule.DURABILITY, evidence)
            elif result not in ("", RESULTS[bank.results[number]]):
                self._add_violation(Rule.STABLE_RESULT, f"{client_id=}: {answer}")

    def check_balances(self, balances: dict[int, int]) -> None:
        if balances != self._balances:
            self._add_violation(Rule.BALANCE_VALUE, f"{balances=}, expected {self._balances}")


def check_bulk_summary(history: History) -> Iterator[Violation]:
    summary = history.record.bulk_summary
    if not summary:
        return
    yield from (Violation(Rule[name], evidence) for name, evidence in summary.violations)
    if not summary.answer_count:
        yield Violation(Rule.COVERAGE, "no answer of the bulk load was checked")
    if summary.median_answered_per_s < 0.9 * summary.offered_per_s:
        yield Violation(
            Rule.BULK_RATE, f"{summary.median_answered_per_s=}, {summary.offered_per_s=}"
        )
