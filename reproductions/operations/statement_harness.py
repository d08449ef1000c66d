"""A load whose record is checked against a model of the ledger, and clusters that trim it."""

import bisect
import datetime
import itertools
import random
import re
import threading
import time

from harness import SetupError, list_first_indexes, wait_until

import lanecast

ACCOUNTS = range(100, 140)
OVERDRAFT_LIMIT = 1000
BATCH_COUNT = 200
BATCH_INTERVAL_S = 0.05
BATCHES_PER_INTEREST_RUN = 40
RECOVERY_TIMEOUT_S = 90
UNUSED_PORT = 27398
RESULT_BLOCK_BYTES = 4008


class ViolationError(Exception):
    """A client got a wrong answer or none, or the lanes no longer trim."""


def initialize_discarding_cluster(cluster, replica_count, copy_count):
    """The last `copy_count` of at most three replicas keep statements."""
    cluster.initialize_cluster(
        *("--history", "discard", "--log-retention-s", 0.5, "--snapshot-interval-s", 1),
        *("--checkpoint-interval-s", 0.5, "--round-ms", 4, "--failure-timeout-ms", 400),
        http_count=0,
        lane_count=3,
        replica_count=replica_count,
    )
    text = re.sub(r"idle_tick_ms = \d+", "idle_tick_ms = 1", cluster.cluster_file.read_text())
    text = text.replace("statements = true\n", "", replica_count - copy_count)
    cluster.cluster_file.write_text(text)


def start_trimmed_cluster(cluster, replica_count):
    """Return the stopped load of a cluster that has trimmed all of its transactions."""
    initialize_discarding_cluster(cluster, replica_count, replica_count)
    cluster.start_cluster()
    load = Load(cluster, 0)
    load.start_threads()
    wait_until(lambda: len(load.postings) >= 20_000 or load.errors, RECOVERY_TIMEOUT_S)
    load.stop_threads()
    if not wait_for_trim(cluster):
        raise SetupError("the healthy cluster has not trimmed")
    return load


def get_replica_directory(cluster, name):
    return cluster.machine_directories[name] / "nodes" / name / "data" / "replica"


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def open_client(cluster, name, replica=None, timeout_s=30):
    """With `replica`, the client can reach no other replica."""
    path, region = cluster.cluster_file, None
    if replica:
        nodes, text = cluster.list_nodes("replica"), path.read_text()
        region = nodes.pop(replica)["region"]
        for node in nodes.values():
            host = node["address"].rpartition(":")[0]
            text = text.replace(f'"{node["address"]}"', f'"{host}:{UNUSED_PORT}"')
        path = path.with_name(f"only-{replica}.toml")
        path.write_text(text)
    return lanecast.Client(str(path), name, region=region, timeout=timeout_s)


def wait_for_trim(cluster, timeout_s=RECOVERY_TIMEOUT_S):
    """Return whether the leader of each lane trims all entries that it has now."""
    indexes = []

    def is_trimmed():
        if len(indexes) < len(cluster.load_config()["lanes"]):
            output = cluster.run_command("status", "--lanes", "--timeout", 2, check=False).stdout
            indexes[:] = map(int, re.findall(r" \d+\.\.(\d+) ", output))
            return False
        pairs = zip(list_first_indexes(cluster), indexes, strict=False)
        return sum(first > index for first, index in pairs) == len(indexes)

    return wait_until(is_trimmed, timeout_s, 0.5)


class Load:
    """Submits transfers, of which some overdraw, and reads statements and results meanwhile."""

    def __init__(self, cluster, seed):
        self.cluster, self.seed = cluster, seed
        # Each posting with its outcome, in the order of the positions.
        self.postings = []
        self.balances = dict.fromkeys(ACCOUNTS, 0)
        self.entries = {account: [] for account in ACCOUNTS}
        self.errors, self.read_count, self.timeout_count = [], 0, 0
        self.batch_indexes, self.threads = itertools.count(), []
        self.is_stopped = threading.Event()
        opening = lanecast.OpenAccounts(
            first=ACCOUNTS.start, count=len(ACCOUNTS), owner=1, overdraft_limit=OVERDRAFT_LIMIT
        )
        funding = lanecast.OpenAccounts(first=0, count=1, owner=0, overdraft_limit=0)
        with open_client(cluster, "operator") as operator:
            operator.submit(lanecast.Posting("open-funding", funding))
            outcome = operator.submit(lanecast.Posting("open-load", opening))
        if not outcome.is_posted:
            raise SetupError(f"cannot open the accounts: {outcome}")
        for entries in self.entries.values():
            entries.append((outcome.position, 0, 0, None, "open-load"))
        self.end = outcome.position + 1

    def start_threads(self):
        def run_loop(loop):
            try:
                loop(random.Random(f"{self.seed} {self.end} {loop.__name__}"))
            except Exception as error:
                self.errors.append(error)

        self.is_stopped.clear()
        loops = (self.submit_batches, self.read_samples)
        self.threads = [threading.Thread(target=run_loop, args=[f], daemon=True) for f in loops]
        for thread in self.threads:
            thread.start()

    def stop_threads(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        self.raise_errors()

    def raise_errors(self):
        for error in self.errors:
            raise error

    def submit_batches(self, rng):
        with (
            open_client(self.cluster, "bank-1") as bank,
            open_client(self.cluster, "operator") as operator,
        ):
            while not self.is_stopped.wait(BATCH_INTERVAL_S):
                batch_index, postings = next(self.batch_indexes), []
                for index in range(BATCH_COUNT):
                    debit, credit = rng.sample(ACCOUNTS, 2)
                    amount = rng.randrange(1, OVERDRAFT_LIMIT)
                    transfer = lanecast.Transfer(debit=debit, credit=credit, amount=amount)
                    postings.append(lanecast.Posting(f"pay-{batch_index}-{index}", transfer))
                self.apply_postings(submit_until_final(bank, postings))
                if batch_index % BATCHES_PER_INTEREST_RUN == 0:
                    # Each run starts a segment file. Its amounts round to 0, so it has no entries.
                    date = datetime.date(2020, 1, 1) + datetime.timedelta(batch_index)
                    run = lanecast.InterestRun(rate_ppb=1, business_date=date, funding_account=0)
                    submit_until_final(operator, [lanecast.Posting(f"run-{batch_index}", run)])

    def apply_postings(self, pairs):
        for posting, outcome in sorted(pairs, key=lambda pair: pair[1].position):
            transfer = posting.operation
            is_covered = self.balances[transfer.debit] - transfer.amount >= -OVERDRAFT_LIMIT
            if outcome.is_posted != is_covered or outcome.position < self.end:
                raise ViolationError(f"wrong {outcome}: {is_covered=}, end={self.end}")
            legs = [
                (transfer.debit, -transfer.amount, transfer.credit),
                (transfer.credit, transfer.amount, transfer.debit),
            ]
            for account, amount, counterparty in legs if is_covered else []:
                self.balances[account] += amount
                balance, transaction_id = self.balances[account], outcome.transaction_id
                entry = (outcome.position, amount, balance, counterparty, transaction_id)
                self.entries[account].append(entry)
            self.postings.append(outcome)
            self.end = outcome.position + 1

    def read_samples(self, rng):
        """A read may time out during a fault, but must neither be wrong nor report a loss."""
        with open_client(self.cluster, "bank-1", timeout_s=5) as bank:
            while not self.is_stopped.wait(BATCH_INTERVAL_S):
                start, stop = sorted(rng.sample(range(self.end + 1), 2))
                first_index = rng.randrange(len(self.postings) + 1)
                try:
                    self.check_statement(bank, rng.choice(ACCOUNTS), start, stop)
                    self.check_results(bank, self.postings[first_index : first_index + 5])
                    self.read_count += 1
                except lanecast.UnavailableError:
                    self.timeout_count += 1

    def check_statement(self, bank, account, start, stop):
        try:
            pages = list(bank.iter_statement_pages(account, start=start, stop=stop))
        except lanecast.HistoryUnavailableError as error:
            raise ViolationError(f"{account=} {start=} {stop=}: {error}") from error
        entries = self.entries[account]
        first, end = (bisect.bisect_left(entries, (position,)) for position in (start, stop))
        balances = [entries[index - 1][2] if index else 0 for index in (first, end)]
        actual = [
            (row.position, row.amount, row.balance, row.counterparty, row.transaction_id)
            for page in pages
            for row in page.entries
        ]
        actual_balances = [pages[0].opening_balance, pages[-1].closing_balance]
        if (actual, actual_balances) != (entries[first:end], balances):
            raise ViolationError(
                f"wrong statement for {account=} {start=} {stop=}: {len(actual)} entries and"
                f" {actual_balances}; expected {end - first} and {balances}"
            )

    def check_results(self, bank, outcomes):
        """Return the outcomes whose lookup has no result."""
        lookups, unanswered = bank.look_up_ids([o.transaction_id for o in outcomes]), []
        for lookup, outcome in zip(lookups, outcomes, strict=True):
            if lookup.status != "not_seen" and lookup.result is None:
                unanswered.append(outcome)
            elif (lookup.position, lookup.result) != (outcome.position, outcome.result):
                raise ViolationError(f"{lookup} differs from {outcome}")
        return unanswered

    def check_replica(self, name, accounts=ACCOUNTS, result_stride=1):
        """Read statements and results from `name` alone, until it has given each."""
        accounts = list(accounts) if self.cluster.list_nodes()[name].get("statements") else []
        outcomes, stop = self.postings[::result_stride], self.end
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        with open_client(self.cluster, "bank-1", name, 5) as bank:
            while accounts or outcomes:
                if time.monotonic() > deadline:
                    raise ViolationError(
                        f"{name} lacks {len(accounts)} statements and {len(outcomes)} results"
                    )
                try:
                    while accounts:
                        self.check_statement(bank, accounts[-1], 0, stop)
                        accounts.pop()
                    outcomes[-5000:] = self.check_results(bank, outcomes[-5000:])
                except lanecast.UnavailableError:
                    time.sleep(0.1)


def submit_until_final(client, postings):
    """Return each posting with its outcome."""
    pairs, deadline = [], time.monotonic() + RECOVERY_TIMEOUT_S
    while postings:
        if time.monotonic() > deadline:
            raise ViolationError(f"{postings[0].transaction_id} has no result")
        attempt = list(zip(postings, client.submit_many(postings), strict=True))
        pairs += [(posting, outcome) for posting, outcome in attempt if outcome.result]
        postings = [posting for posting, outcome in attempt if not outcome.result]
    return pairs
