"""What a run does before and after its load."""

import csv
import json
import time
from functools import partial
from pathlib import Path
from random import Random

from audit.record import FIRST_AUDITOR_ID, OPERATOR_ID, BalanceRead, Record, Row, StatementBounds
from audit.recording.bulk_load import BULK_CURRENCY
from audit.recording.client import BALANCE_FIELDS, Posting, RecordingClient
from audit.recording.cluster import (
    Cluster,
    ProcedureError,
    record_hashes,
    record_procedure,
    retry_until_success,
    sample_status,
)
from audit.recording.load import Recorder
from audit.recording.postings import PostingGenerator

RETRY_SAMPLE_SIZE = 500
HISTORY_TIMEOUT_S = 300


def _submit_to_completion(client: RecordingClient, postings: list[Posting]) -> None:
    for attempt in client.submit_postings(postings):
        if attempt.result is None and attempt.status not in ("conflict", "too_old", "invalid"):
            raise ProcedureError(f"no final answer: {attempt}")


def _read_history(client: RecordingClient, from_position: int, epoch: int) -> list[Row]:
    subscription = client.read_stream(
        from_position, epoch, follow=False, duration_s=HISTORY_TIMEOUT_S
    )
    if not subscription.has_reached_head:
        raise ProcedureError(f"the history is incomplete: {subscription}")
    return subscription.rows


def _read_all_balances(client: RecordingClient, accounts: list[int]) -> None:
    if not client.read_balances(accounts, None):
        raise ProcedureError(f"no balances from endpoint={client.endpoint}")


def _require_no_open_hold(recorder: Recorder, client: RecordingClient) -> None:
    _read_all_balances(client, recorder.generator.accounts)
    read = recorder.record.balance_reads[-1]
    if any(reserved for *_, reserved in read.balances):
        raise ProcedureError(f"an amount is still reserved: {read}")


def read_whole_statements(recorder: Recorder, rng: Random) -> None:
    """Read one statement per owner from position 0. Requires a replica that applied all of it."""

    def read_statement(client: RecordingClient, account: int) -> None:
        if not client.read_statement(account, StatementBounds(), page_size=1000):
            raise ProcedureError(f"no statement of {account=} from endpoint={client.endpoint}")

    for identity in recorder.identities:
        clients = recorder.create_clients(identity) + recorder.create_command_clients(identity, 10)
        account = recorder.generator.get_accounts(identity.client_id)[0]
        retry_until_success(partial(read_statement, rng.choice(clients), account))


def start_recording(
    cluster: Cluster, record: Record, client_names: list[str], *, is_cluster_disposable: bool
) -> Recorder:
    """Open the accounts of the operator and of the banks among `client_names`."""
    identities = [cluster.load_identity(name) for name in ("operator", *client_names)]
    owner_ids = [each.client_id for each in identities if each.client_id < FIRST_AUDITOR_ID]
    generator = PostingGenerator(owner_ids, is_cluster_disposable)
    recorder = Recorder(cluster, record, generator, identities)
    operator = recorder.create_command_clients(identities[0], timeout_s=10)[0]
    retry_until_success(lambda: _submit_to_completion(operator, generator.build_account_openings()))
    record.first_position = min(a.position for a in record.submissions if a.position is not None)
    return recorder


def finish_recording(recorder: Recorder, rng: Random) -> None:
    """Retry old postings, and read the final state. Requires that all faults have ended."""
    record = recorder.record
    record.epochs = recorder.cluster.read_epochs()
    epoch = recorder.cluster.read_current_epoch()
    operator, bank = recorder.identities[:2]
    with record_procedure(record, "retries of old and unknown postings get final answers"):
        _retry_old_postings(recorder, rng)
    with record_procedure(record, "the cluster expires all holds"):
        client = rng.choice(recorder.create_clients(operator))
        retry_until_success(partial(_require_no_open_hold, recorder, client))
    with record_procedure(record, "every region serves the final balances"):
        for client in recorder.create_clients(operator):
            retry_until_success(partial(_read_all_balances, client, recorder.generator.accounts))
    rng.choice(recorder.create_clients(bank)).read_stream(
        record.first_position, epoch, follow=False, duration_s=HISTORY_TIMEOUT_S
    )
    for client in recorder.create_java_clients():
        with record_procedure(record, "the Java client submits and reads after the faults"):
            retry_until_success(partial(_check_java_client, recorder, client, rng))
    with record_procedure(record, "the whole order is readable, and every replica applies it"):
        client = rng.choice(recorder.create_command_clients(operator, timeout_s=10))
        if recorder.bulk_load:
            recorder.bulk_load.start_check(record)
        retry_until_success(partial(_extend_order, recorder, client, epoch))
        if recorder.bulk_load:
            recorder.bulk_load.finish_check(record)


def _check_java_client(recorder: Recorder, client: RecordingClient, rng: Random) -> None:
    generator = recorder.generator
    attempts = [a for a in recorder.record.submissions if a.client_id == client.client_id]
    postings = [Posting(a.transaction_id, a.payload) for a in attempts if a.position][-20:]
    _submit_to_completion(client, postings)
    _read_all_balances(client, rng.sample(generator.get_accounts(client.client_id), 8))
    position = max(recorder.record.first_position, recorder.get_recent_position() - 2000)
    _read_history(client, position, recorder.cluster.read_current_epoch())


def _extend_order(recorder: Recorder, client: RecordingClient, epoch: int) -> None:
    """A lagging replica may still repeat an expiry, so the order can grow without clients."""
    record = recorder.record
    if recorder.bulk_load:
        recorder.bulk_load.extend_order(record, epoch)
    else:
        record.order += _read_history(client, record.end_position, epoch)
    _require_current_replicas(recorder)


def _retry_old_postings(recorder: Recorder, rng: Random) -> None:
    for identity in recorder.identities:
        attempts = [a for a in recorder.record.submissions if a.client_id == identity.client_id]
        if identity.client_id >= FIRST_AUDITOR_ID or not attempts:
            continue
        postings = [
            Posting(attempt.transaction_id, attempt.payload)
            for group in (attempts, [a for a in attempts if a.status == "unknown"])
            for attempt in rng.sample(group, min(len(group), RETRY_SAMPLE_SIZE))
        ]
        client = rng.choice(recorder.create_clients(identity))
        client.look_up_ids(identity.client_id, [posting.transaction_id for posting in postings])
        retry_until_success(partial(_submit_to_completion, client, postings))


def _require_current_replicas(recorder: Recorder) -> None:
    end_position = recorder.record.end_position
    replicas = recorder.cluster.read_nodes("replica")
    for node in sample_status(recorder.cluster, recorder.record)["nodes"]:
        position = (node["roles"].get("replica") or {}).get("position")
        if node["name"] in replicas and position != end_position:
            raise ProcedureError(f"{node['name']} has {position=}, but {end_position=}")


def verify_archive(recorder: Recorder, balances_file: Path) -> None:
    """Record the hashes and balances that `lanecast verify` computes from the archive."""
    record = recorder.record
    last_position = record.end_position - 1
    start_s = time.monotonic()
    output = recorder.cluster.run_until_success(
        "verify", "--to", last_position, "--balances", balances_file, "--format", "jsonl"
    )
    record_hashes(record, "archive", json.loads(output) | {"position": last_position + 1})
    entries = list(csv.DictReader(balances_file.read_text().splitlines()))
    if recorder.bulk_load:
        entries = [entry for entry in entries if entry["currency"] != BULK_CURRENCY]
    read = BalanceRead(
        client_id=OPERATOR_ID,
        credentials="operator",
        endpoint="archive",
        start_s=start_s,
        end_s=time.monotonic(),
        accounts=recorder.generator.accounts,
        min_position=None,
        position=last_position + 1,
        balances=[[int(entry[name]) for name in BALANCE_FIELDS] for entry in entries],
    )
    record.balance_reads.append(read)
