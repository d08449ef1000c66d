"""A rolling upgrade from `lanecast-7601c1c2`, beside BINARY, checked against a serial ledger.

`--control` omits the kills and the rollbacks.
Exit codes: 0 right, 1 bug, 2 set-up error. It needs only the standard library.
"""

import collections
import ctypes
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.request
from datetime import datetime
from pathlib import Path

NEW = os.path.abspath(sys.argv[1])
OLD = str(Path(NEW).parent / "lanecast-7601c1c2")
IS_CONTROL, OVERDRAFT_LIMIT = "--control" in sys.argv, 10**9
ROOT, HOST = (
    Path(tempfile.mkdtemp(prefix="lanecast-rolling-")),
    f"127.45.{random.randrange(1, 255)}.{random.randrange(1, 255)}",
)
PROOF_DIRECTORY = tempfile.mkdtemp(prefix="lanecast-proofs-", dir="/dev/shm")
CLUSTER_FILE = ROOT / "cluster/cluster.toml"
ENVIRONMENT = os.environ | {
    "LANECAST_CLUSTER": str(CLUSTER_FILE),
    "LANECAST_VOLATILE_DIRECTORY": PROOF_DIRECTORY,
}
nodes, processes, answers, failures, client_binaries = {}, {}, [], [], [OLD]
load_stop, hold_numbers, start_time = threading.Event(), itertools.count(1), time.monotonic()


def log_step(text):
    print(f"{time.monotonic() - start_time:6.1f} answer_count={len(answers)} {text}", flush=True)


def check_condition(is_true, message):
    if not is_true:
        failures.append(message)
        if len(failures) < 20:
            log_step(f"FAILURE: {message[:2000]}")


def run_command(binary, *arguments, rows=(), check=True):
    done = subprocess.run(
        [binary, *map(str, arguments)],
        input="".join(json.dumps(row) + "\n" for row in rows),
        capture_output=True,
        text=True,
        env=ENVIRONMENT,
        timeout=150,
    )
    if check and done.returncode:
        raise RuntimeError(
            f"arguments={arguments} exit_code={done.returncode}: "
            + (done.stdout + done.stderr)[-1500:]
        )
    return done


def parse_rows(text):
    return [
        json.loads(line)
        for line in text.splitlines()
        if line.startswith("{") and line.endswith("}")
    ]


def start_process(name, binary, *arguments):
    with open(ROOT / f"{name}.log", "ab") as log_file:
        processes[name] = subprocess.Popen(
            [binary, *(arguments or ["node", "--name", name])],
            env=ENVIRONMENT,
            stdout=log_file,
            stderr=log_file,
            preexec_fn=lambda: ctypes.CDLL(None).prctl(1, signal.SIGKILL),
        )


def stop_process(name, signal_number=signal.SIGKILL):
    processes[name].send_signal(signal_number)
    processes.pop(name).wait(60)


def wait_until_ready(names=None):
    deadline = time.monotonic() + 60
    for name in names or nodes:
        while True:
            try:
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{nodes[name]['metrics_address']}/health/ready", timeout=5
                )
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    raise RuntimeError(
                        f"node={name} is not ready after 60 s: {error}\n"
                        + (ROOT / f"{name}.log").read_text()[-1500:]
                    ) from error
                time.sleep(0.1)


def restart_node(name, binary, signal_number=signal.SIGTERM):
    stop_process(name, signal_number)
    start_process(name, binary)
    wait_until_ready()
    log_step(f"restarted {name} with {Path(binary).name} after {signal_number.name}")


def post_batch(bank, rows):
    directory = ROOT / f"cluster/clients/bank-{bank}"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "private-key.pem")
    address = random.choice(
        [node["http_address"] for node in nodes.values() if "http" in node["roles"]]
    )
    try:
        connection = http.client.HTTPSConnection(address, context=context, timeout=20)
        connection.request(
            "POST",
            "/v1/batches",
            json.dumps({"transactions": rows}),
            {"Content-Type": "application/json"},
        )
        return json.load(connection.getresponse()).get("outcomes", [])
    except (OSError, http.client.HTTPException):
        return []


def submit_rows(bank, rows, binary):
    """Repeat `rows` until each has a result. With binary=None, use HTTP."""
    for _ in range(40):
        outcomes = (
            post_batch(bank, rows)
            if binary is None
            else parse_rows(
                run_command(
                    binary,
                    "submit",
                    "--unordered",
                    "--format",
                    "jsonl",
                    "--client",
                    f"bank-{bank}",
                    rows=rows,
                    check=False,
                ).stdout
            )
        )
        answers.extend(
            (bank, outcome) for outcome in outcomes if outcome.get("position") is not None
        )
        if sum(bool(outcome.get("result")) for outcome in outcomes) == len(rows):
            return
        time.sleep(0.3)
    check_condition(
        False, f"bank={bank} binary={binary} has no results after 40 attempts: {outcomes[:2]}"
    )


def run_load(payer, is_http):
    payee, ids = payer % 3 + 1, itertools.count()
    accounts, reverse = (
        dict(debit=10 * payer, credit=10 * payee),
        dict(debit=10 * payee + 1, credit=10 * payer + 1),
    )
    while not load_stop.is_set():
        holds, exchanges = ([next(hold_numbers) for _ in range(count)] for count in (30, 10))
        reserves = [
            dict(
                accounts,
                operation="reserve",
                hold=hold,
                amount=100,
                timeout_ms=random.choice([1, 300, 9000]),
            )
            for hold in holds
        ]
        offer = dict(operation="reserve_exchange", amount=5, counter_amount=5, timeout_ms=4000)
        steps = [
            (
                payer,
                reserves
                + [
                    dict(accounts, **offer, hold=hold, counter_account=reverse["credit"])
                    for hold in exchanges
                ],
            ),
            (
                payee,
                [
                    dict(reverse, **offer, hold=hold, counter_account=accounts["credit"])
                    for hold in exchanges[2:]
                ],
            ),
            (
                payer,
                [
                    dict(accounts, operation="post", hold=hold, amount=random.choice([1, 100]))
                    for hold in holds[:20]
                ],
            ),
            (
                payee,
                [dict(accounts, operation="void", hold=hold) for hold in holds[15:25] + exchanges],
            ),
            (payer, reserves),
        ]
        for bank, rows in steps:
            rows = rows + [
                dict(
                    debit=10 * bank + 2,
                    credit=5,
                    operation="transfer",
                    amount=random.choice([7, 10**12]),
                    memo="m" * 150,
                )
                for _ in range(30)
            ]
            rows = [row | {"transaction_id": f"{payer}-{next(ids)}"} for row in rows]
            submit_rows(bank, rows, None if is_http else random.choice(client_binaries))
            time.sleep(0.15)


def replay_order(order):
    """Compare each result with the model's. Return the balances."""
    version, balances, holds, ended, counts = (
        2,
        collections.Counter(),
        {},
        set(),
        collections.Counter(),
    )
    for row in order:
        if row["result"] == "control_record":
            counts["control_record"] += 1
            version = (
                3 if counts["control_record"] == 2 else 2
            )  # The first record activates the cluster version.
        if (operation := row.get("operation")) in (None, "open_accounts") or row[
            "result"
        ] == "control_record":
            continue
        debit, credit, amount, number = (
            int(row.get(field, 0)) for field in ("debit", "credit", "amount", "hold")
        )
        time_ms, key, expected = (
            round(datetime.fromisoformat(row["time"]).timestamp() * 1000),
            (debit, number),
            "posted",
        )
        hold, is_payee = holds.get(key), row["client_id"] == credit // 10
        if operation == "transfer":
            expected = "posted" if amount < OVERDRAFT_LIMIT else "overdraft_limit_exceeded"
        elif operation.startswith("reserve"):
            expected = "hold_exists" if hold else "hold_number_used" if key in ended else "posted"
        elif not hold:
            expected = "hold_not_found"
        elif operation == "post":
            expected = (
                "hold_expired"
                if time_ms >= hold
                else "payee_required"
                if version == 3 and amount < 100
                else "posted"
            )
        elif time_ms < hold and (
            not is_payee or (version == 3 and (10 * (credit // 10) + 1, number) in holds)
        ):
            expected = "hold_not_expired"
        check_condition(
            row["result"] == expected, f"rule_version={version} expected={expected} row={row}"
        )
        counts[version, row["result"]] += 1
        if row["result"] == "posted" and operation.startswith("reserve"):
            holds[key] = time_ms + int(row["timeout_ms"])
        elif row["result"] == "posted":
            balances.update({debit: -amount, credit: amount})
            if holds.pop(key, None) and version == 3:
                ended.add(key)
    log_step(f"replayed {dict(counts)}")
    check_condition(
        counts[3, "payee_required"] and counts[3, "hold_number_used"],
        "rule version 3 was not exercised",
    )
    return balances


def check_cluster(label, expected_order=None):
    order = parse_rows(run_command(NEW, "export", "--format", "jsonl").stdout)
    check_condition(
        [int(row["position"]) for row in order] == list(range(len(order))),
        f"{label}: the order has a gap",
    )
    check_condition(
        order[: len(expected_order or [])] == (expected_order or []),
        f"{label}: the order has changed",
    )
    by_id = {(row["client_id"], row["transaction_id"]): row for row in order}
    check_condition(len(by_id) == len(order), f"{label}: an ID is ordered twice")
    for bank, answer in answers:
        row = by_id.get((bank, answer["transaction_id"]), {"position": -1, "result": None})
        results = [None, row["result"]] + ["unknown_result"] * (
            row["result"] in ("payee_required", "hold_number_used")
        )
        check_condition(
            int(answer["position"]) == int(row["position"]) and answer.get("result") in results,
            f"{label}: answer={answer} row={row}",
        )
    balances = replay_order(order)
    for binary in (OLD, NEW):
        for row in parse_rows(
            run_command(binary, "balance", *balances, "--format", "jsonl").stdout
        ):
            check_condition(
                int(row["balance"]) == balances[int(row["account"])],
                f"{label}: wrong balance {row}",
            )
        closing_row = parse_rows(run_command(binary, "statement", 10, "--format", "jsonl").stdout)[
            -1
        ]
        check_condition(
            int(closing_row["balance"]) == balances[10], f"{label}: wrong statement {closing_row}"
        )
    return order


def run_scenario():
    def list_addresses(port, count=14):
        return ",".join(f"{HOST}:{port + index}" for index in range(count))

    run_command(
        OLD,
        "init",
        "--dir",
        ROOT / "cluster",
        "--addresses",
        list_addresses(21000),
        "--metrics-addresses",
        list_addresses(21100),
        "--http-addresses",
        list_addresses(21200, 2),
        "--archive-url",
        ROOT / "archive",
        *[
            "--regions",
            "east",
            "--lane-count",
            "4",
            "--lane-node-count",
            "3",
            "--replica-count",
            "6",
            "--full-replica-count",
            "2",
            "--tail-shard-count",
            "2",
            "--aggregator-count",
            "2",
            "--gateway-count",
            "2",
            "--relay-count",
            "1",
            "--bank-count",
            "3",
            "--round-ms",
            "20",
            "--failure-timeout-ms",
            "500",
            "--history",
            "archive",
            "--log-retention-s",
            "2",
            "--snapshot-interval-s",
            "3",
            "--checkpoint-interval-s",
            "1",
            "--force",
        ],
    )
    nodes.update({node["name"]: node for node in tomllib.loads(CLUSTER_FILE.read_text())["nodes"]})
    for name in nodes:
        start_process(name, OLD)
    wait_until_ready()
    run_command(
        OLD,
        "submit",
        rows=[
            dict(
                transaction_id=f"open-{owner}",
                operation="open_accounts",
                first=10 * owner,
                count=10,
                owner=owner,
                overdraft_limit=OVERDRAFT_LIMIT,
            )
            for owner in range(4)
        ],
    )
    start_process("tail", OLD, "tail", "--format", "jsonl", "--timeout", "120")
    threads = [
        threading.Thread(target=run_load, args=(bank, bank == 3), daemon=True) for bank in (1, 2, 3)
    ]
    for thread in threads:
        thread.start()
    time.sleep(4)
    # The first half has one node of each role and kind, so that each role runs both binaries.
    groups = collections.defaultdict(list)
    for name, node in sorted(nodes.items(), key=lambda item: "replica" not in item[1]["roles"]):
        groups[tuple(node["roles"]), node.get("tail_shard")].append(name)
    first_half, second_half = (
        [name for names in groups.values() for name in names[part]]
        for part in (slice(1), slice(1, None))
    )
    lane_nodes = [name for name in nodes if "lane" in nodes[name]["roles"]]
    for name in first_half:
        restart_node(name, NEW)
    if not IS_CONTROL:
        for name in lane_nodes:
            restart_node(name, NEW if name in first_half else OLD, signal.SIGKILL)
        done = run_command(NEW, "upgrade", "finalize", "--timeout", 3, check=False)
        check_condition(
            done.returncode != 0, f"finalize succeeds among mixed binaries: {done.stdout}"
        )
    for name in second_half:
        restart_node(name, NEW)
    if not IS_CONTROL:
        for binary in (OLD, NEW):
            for name in first_half:
                restart_node(name, binary, signal.SIGKILL)
    client_binaries.append(NEW)
    run_command(NEW, "archive", "checkpoint")
    log_step(run_command(NEW, "upgrade", "finalize").stdout.strip().splitlines()[0])
    time.sleep(8)
    if not IS_CONTROL:
        refused_names = [first_half[0], lane_nodes[1]]
        for name in refused_names:
            stop_process(name)
            start_process(name, OLD)
        time.sleep(4)
        done = run_command(NEW, "upgrade", "status", check=False)
        check_condition(
            done.returncode == 1,
            f"after a rollback: exit_code={done.returncode} {done.stderr} {done.stdout}",
        )
        for name in refused_names:
            log_step(
                f"{name} exit_code={processes[name].poll()}: "
                + (ROOT / f"{name}.log").read_text().splitlines()[-1][:300]
            )
            stop_process(name)
            start_process(name, NEW)
        wait_until_ready()
    load_stop.set()
    for thread in threads:
        thread.join()
    order = check_cluster("after the upgrade")
    time.sleep(12)  # The last holds expire, and the archive receives them.
    order = check_cluster("after the expiries", order)

    def get_summary(rows):
        return [(row["position"], row["transaction_id"], row["time"]) for row in rows]

    check_condition(
        get_summary(parse_rows((ROOT / "tail.log").read_text())) == get_summary(order),
        "the earlier client's tail differs",
    )
    stop_process("tail")
    reports = [
        parse_rows(
            run_command(NEW, "verify", "--format", "jsonl", "--to", len(order) - 1, *options).stdout
        )
        for options in ([], ["--from-checkpoint"])
    ]
    log_step(f"verify: {reports}")
    digests = [
        {key: value for key, value in report[-1].items() if "digest" in key or "hash" in key}
        for report in reports
    ]
    check_condition(
        digests[0] and digests[0] == digests[1], f"verify differs from a checkpoint: {digests}"
    )
    check_condition(
        run_command(OLD, "verify", check=False).returncode != 0,
        "the earlier verify accepts rule version 3",
    )
    status = run_command(NEW, "status", check=False)
    check_condition(status.returncode == 0, f"status: {status.stdout}")
    for name in nodes:
        stop_process(name)
    for name in nodes:
        for path in (ROOT / f"cluster/nodes/{name}/data").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_command(NEW, "restore", "--new-epoch", "--from-archive")
    for name in nodes:
        start_process(name, NEW)
    wait_until_ready()
    check_cluster("after the restore", order)
    log_step(" / ".join(run_command(NEW, "upgrade", "status").stdout.splitlines()[::7]))
    for name in nodes:
        check_condition(
            "panicked" not in (ROOT / f"{name}.log").read_text(), f"node={name} has panicked"
        )


try:
    run_scenario()
    exit_code = int(bool(failures))
except Exception:
    traceback.print_exc()
    exit_code = 1 if failures else 2
for process_name in list(processes):
    stop_process(process_name)
if log_directory := os.environ.get("LANECAST_LOG_DIRECTORY"):
    os.makedirs(log_directory, exist_ok=True)
    for log_path in ROOT.glob("*.log"):
        shutil.copy(log_path, log_directory)
for directory in (ROOT, PROOF_DIRECTORY):
    shutil.rmtree(directory, ignore_errors=True)
print(
    ["RIGHT", "BUG", "SET-UP ERROR"][exit_code],
    f"answer_count={len(answers)} failure_count={len(failures)}",
)
sys.exit(exit_code)
