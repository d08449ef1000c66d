"""Threads that submit, look up, read and subscribe until they are stopped."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Self

from audit.record import OPERATOR_ID, Record, StatementBounds, can_read_all
from audit.recording.bulk_load import BulkLoad
from audit.recording.client import RecordingClient
from audit.recording.cluster import Cluster, Identity, record_procedure, sample_status
from audit.recording.interfaces import CommandLineInterface, HttpInterface
from audit.recording.java_interface import JavaBridge, JavaInterface
from audit.recording.postings import PostingGenerator

BATCH_SIZE_MAX = 500
JAVA_RATE = 40


@dataclass
class Recorder:
    """What all clients of one run share."""

    cluster: Cluster
    record: Record
    generator: PostingGenerator
    identities: list[Identity]
    bulk_load: BulkLoad | None = None
    java_bridge: JavaBridge | None = None

    def create_java_clients(self) -> list[RecordingClient]:
        """Return clients of the second bank and of the last one, which opts in to dates."""
        if not self.java_bridge:
            return []
        banks = [each for each in self.identities if not can_read_all(each.client_id)]
        # The first bank may be the one whose delivery gaps are measured.
        return [
            RecordingClient(JavaInterface(bank, self.cluster, self.java_bridge), self.record)
            for bank in (banks[1], banks[-1])
        ]

    def create_command_clients(self, identity: Identity, timeout_s: int) -> list[RecordingClient]:
        """Return one command-line client per region."""
        return [
            RecordingClient(
                CommandLineInterface(identity, self.cluster, region, timeout_s), self.record
            )
            for region in self.cluster.read_config()["regions"]
        ]

    def create_clients(self, identity: Identity) -> list[RecordingClient]:
        """Return one HTTP client per region, or command-line clients if there is no HTTP API."""
        nodes = {node["region"]: node for node in self.cluster.read_nodes("http").values()}
        return [
            RecordingClient(HttpInterface(identity, node), self.record) for node in nodes.values()
        ] or self.create_command_clients(identity, timeout_s=10)

    def get_recent_position(self) -> int:
        """Return the position after a recently acknowledged one."""
        positions = (attempt.position for attempt in reversed(self.record.submissions))
        return next(position for position in positions if position is not None) + 1


class Load:
    """Leaving the context stops the threads, and raises their exceptions."""

    def __init__(self, recorder: Recorder, rng: Random) -> None:
        self._recorder = recorder
        self._generator = recorder.generator
        self._rng = rng
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=1024)
        self._futures: list[Future[None]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.request_stop()
        self._executor.shutdown()
        with record_procedure(self._recorder.record, "client calls end by their deadline"):
            for future in self._futures:
                future.result()

    def request_stop(self) -> None:
        """Start no further call. The calls in flight continue."""
        self._stop_event.set()

    def start_all_clients(self, rate: float) -> None:
        recorder = self._recorder
        bank_count = sum(not can_read_all(identity.client_id) for identity in recorder.identities)
        for identity in recorder.identities:
            self.start_client(
                identity, 20 if can_read_all(identity.client_id) else rate / bank_count
            )
        self._start_thread(self._run_status_sampler)
        if bulk_load := recorder.bulk_load:
            self._futures += [
                self._executor.submit(bulk_load.run_bank, bank, self._stop_event)
                for bank in bulk_load.banks
            ]
        for identity in recorder.identities:
            clients = recorder.create_clients(identity) * 4
            clients += recorder.create_command_clients(identity, timeout_s=1)
            self._start_thread(partial(self._run_statement_reader, clients))
        for client in recorder.create_java_clients():
            self._start_thread(partial(self._run_submitter, [client], JAVA_RATE))
            for function in (self._run_reader, self._run_statement_reader, self._run_subscriber):
                self._start_thread(partial(function, [client]))

    def start_client(self, identity: Identity, rate: float) -> None:
        create_clients = partial(self._recorder.create_clients, identity)
        # The short timeout produces `unknown` and refusals during faults.
        command_clients = self._recorder.create_command_clients(identity, timeout_s=1)
        client_groups = [*([client] for client in create_clients()), command_clients]
        for clients in client_groups:
            self._start_thread(partial(self._run_submitter, clients, rate / len(client_groups)))
        self._start_thread(partial(self._run_reader, create_clients() * 4 + command_clients))
        if identity.client_id == self._recorder.record.monitor_id:
            # Delivery gaps are measured on these subscribers, which each keep their endpoint.
            for client in create_clients():
                self._start_thread(partial(self._run_subscriber, [client]))
        elif not (self._recorder.bulk_load and can_read_all(identity.client_id)):
            # A Python thread cannot follow the whole order of a bulk load.
            self._start_thread(partial(self._run_subscriber, create_clients() + command_clients))

    def _start_thread(self, function: Callable[[Random], None]) -> None:
        self._futures.append(self._executor.submit(function, Random(self._rng.random())))

    def _run_submitter(self, clients: list[RecordingClient], rate: float, rng: Random) -> None:
        previous_s = time.monotonic()
        while not self._stop_event.wait(rng.uniform(0, 0.1 * len(clients)) + 1 / rate):
            now_s = time.monotonic()
            batch_size = min(BATCH_SIZE_MAX, round((now_s - previous_s) * rate))
            previous_s = now_s
            client = rng.choice(clients)
            client.submit_postings(
                [self._generator.generate_posting(rng, client.client_id) for _ in range(batch_size)]
            )

    def _run_reader(self, clients: list[RecordingClient], rng: Random) -> None:
        generator = self._generator
        while not self._stop_event.wait(rng.uniform(0, 0.1)):
            client = rng.choice(clients)
            owner_id = client.client_id
            if can_read_all(owner_id) or rng.random() < 0.1:
                owner_id = rng.choice(generator.owner_ids)
            draw = rng.random()
            if draw < 0.5:
                postings = [generator.choose_used_posting(rng, owner_id) for _ in range(20)]
                postings.append(generator.generate_new_posting(rng, owner_id))
                client.look_up_ids(owner_id, [posting.transaction_id for posting in postings])
            elif draw < 0.95 or client.client_id == OPERATOR_ID:
                min_position = rng.choice((None, None, 0, self._recorder.get_recent_position()))
                client.read_balances(rng.sample(generator.get_accounts(owner_id), 8), min_position)
            else:
                position = self._recorder.get_recent_position() - rng.randrange(2000)
                position = max(position, self._recorder.record.first_position)
                epoch = self._recorder.cluster.read_current_epoch()
                client.read_stream(position, epoch, follow=False, duration_s=2)

    def _run_statement_reader(self, clients: list[RecordingClient], rng: Random) -> None:
        generator = self._generator
        all_accounts = range(generator.accounts[0], generator.accounts[-1] + 1)
        while not self._stop_event.wait(rng.uniform(0, 0.8)):
            client = rng.choice(clients)
            readable_accounts = generator.get_accounts(client.client_id)
            if can_read_all(client.client_id):
                readable_accounts = generator.accounts
            draw = rng.random()
            if draw < 0.1:
                client.list_accounts(all_accounts, readable_accounts)
            else:
                account = rng.choice(all_accounts if draw < 0.2 else readable_accounts)
                page_size = rng.choice((7, 50, 1000))
                client.read_statement(account, self._choose_statement_bounds(rng), page_size)

    def _choose_statement_bounds(self, rng: Random) -> StatementBounds:
        """Start at an ordered transaction, so that the time bounds equal a commit time."""
        look_ups = [each for each in self._recorder.record.look_ups[-200:] if each.time_ms]
        recent_position = self._recorder.get_recent_position()
        start = rng.choice(look_ups) if look_ups else None
        if not start or start.position is None or start.time_ms is None or rng.random() < 0.3:
            return StatementBounds(from_position=max(0, recent_position - rng.randrange(1, 2000)))
        position, time_ms = start.position, start.time_ms
        to_position = max(position, min(position + rng.randrange(2000), recent_position - 1))
        duration_ms = rng.randrange(1, 1500)
        return rng.choice(
            (
                StatementBounds(from_position=position, to_position=to_position),
                StatementBounds(since_ms=time_ms, until_ms=time_ms + duration_ms),
                StatementBounds(since_ms=time_ms - duration_ms, until_ms=time_ms),
                StatementBounds(since_ms=time_ms - duration_ms, to_position=position),
                StatementBounds(from_position=position, until_ms=time_ms + duration_ms),
            )
        )

    def _run_subscriber(self, clients: list[RecordingClient], rng: Random) -> None:
        epoch = self._recorder.cluster.read_current_epoch()
        position = self._recorder.get_recent_position()
        while not self._stop_event.is_set():
            client = rng.choice(clients)
            subscription = client.read_stream(
                position, epoch, follow=True, duration_s=rng.uniform(2, 5)
            )
            position, epoch = subscription.next_position, subscription.next_epoch
            if subscription.resume_position is not None:
                position = subscription.resume_position
            elif not subscription.rows:
                self._stop_event.wait(0.1)

    def _run_status_sampler(self, rng: Random) -> None:
        while not self._stop_event.wait(rng.uniform(1, 2)):
            sample_status(self._recorder.cluster, self._recorder.record)
