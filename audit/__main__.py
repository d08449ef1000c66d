"""Record what clients send and get back under faults, and check it against the promises."""

import argparse
import gc
import logging
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random

from audit.checking.report import report_record
from audit.faults.local_cluster import BANK_NAMES, LocalCluster
from audit.faults.schedule import (
    DEFAULT_STEPS,
    RESTORE_STEPS,
    STEPS,
    UPGRADE_STEPS,
    record_local_run,
)
from audit.record import Record, load_record, save_record
from audit.recording.cluster import Cluster, Timeouts, record_procedure, wait_until_ready
from audit.recording.java_interface import JavaBridge
from audit.recording.load import Load
from audit.recording.phases import finish_recording, start_recording

BULK_PROCEDURE_TIMEOUT_S = 240


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m audit",
        description=__doc__,
        epilog="Exits with 1 on a violation, 2 if it cannot run, and 3 if only timing rules fail.",
    )
    add = parser.add_argument
    add("binary", type=Path, nargs="?", help="the path of the lanecast binary")
    add("--seed", type=int, default=0, help="selects the topology and the faults")
    add("--rate", type=float, default=1500, help="attempts per second (default: 1500)")
    add(
        "--steps",
        nargs="+",
        choices=[DEFAULT_STEPS, *STEPS, *RESTORE_STEPS],
        metavar="STEP",
        help="run only these: %(choices)s",
    )
    add("--next-binary", type=Path, metavar="FILE", help="upgrade to this next release")
    add(
        "--capacity-ratio",
        type=float,
        metavar="RATIO",
        help="measure the capacity, and add a bulk load of this part of it",
    )
    add("--java-classpath", metavar="PATH", help="also use the Java client: its JAR and Jackson")
    add("--node-cpu-count", type=int, metavar="N", help="reserve this many CPUs for the nodes")
    add("--no-mounts", action="store_true", help="use no loop devices, even as root")
    add("--output-directory", type=Path, help="a new directory that keeps the record and the logs")
    add("--cluster", type=Path, metavar="FILE", help="use this running cluster; inject no faults")
    add("--duration", type=float, metavar="S", help="the seconds of load, with --cluster")
    add("--banks", nargs="+", default=BANK_NAMES, metavar="NAME", help="its banks to submit as")
    add("--check", type=Path, metavar="RECORD", help="only check this record.json")
    arguments = parser.parse_args()
    if (arguments.binary is None) == (arguments.check is None):
        parser.error("give either the binary or --check")
    if (arguments.cluster is None) != (arguments.duration is None):
        parser.error("--cluster and --duration require each other")
    for name in ("steps", "next_binary", "capacity_ratio", "node_cpu_count", "java_classpath"):
        if arguments.cluster and getattr(arguments, name):
            parser.error(f"--{name.replace('_', '-')} cannot be used with --cluster")
    if set(arguments.steps or ()) & set(UPGRADE_STEPS) and not arguments.next_binary:
        parser.error(f"the steps {UPGRADE_STEPS} require --next-binary")
    if arguments.capacity_ratio is not None and not 0 < arguments.capacity_ratio <= 1:
        parser.error(f"--capacity-ratio must be in (0, 1], but is {arguments.capacity_ratio}")
    cpu_count = len(os.sched_getaffinity(0))
    if arguments.node_cpu_count is not None and not 0 < arguments.node_cpu_count < cpu_count:
        parser.error(f"--node-cpu-count must be positive and below {cpu_count=}")
    if arguments.rate <= 0:
        parser.error(f"--rate must be positive, but is {arguments.rate}")
    for path in (arguments.binary, arguments.next_binary, arguments.cluster, arguments.check):
        if path and not path.is_file():
            parser.error(f"{path} is not a file")
    if arguments.output_directory and arguments.output_directory.exists():
        parser.error(f"--output-directory {arguments.output_directory} already exists")
    return arguments


def record_existing_cluster(arguments: argparse.Namespace, record: Record) -> None:
    cluster = Cluster(arguments.binary.resolve(), arguments.cluster.absolute())
    rng = Random(arguments.seed)
    recorder = start_recording(cluster, record, arguments.banks, is_cluster_disposable=False)
    with Load(recorder, rng) as load:
        load.start_all_clients(arguments.rate)
        logging.info(f"Recording for {arguments.duration} s. End all faults within that time.")
        time.sleep(arguments.duration)
        with record_procedure(record, "all nodes become ready after the faults"):
            wait_until_ready(cluster, record)
    finish_recording(recorder, rng)


def record_new_cluster(arguments: argparse.Namespace, record: Record, directory: Path) -> None:
    has_images = os.geteuid() == 0 and not arguments.no_mounts
    if not has_images:
        record.add_note("SKIPPED without mounts: rollback in place; a power loss is only a kill")
    with ExitStack() as cleanup, record_procedure(record, "a new cluster becomes ready"):
        local = LocalCluster(arguments.binary.resolve(), directory, has_images, cleanup)
        local.next_binary = arguments.next_binary and arguments.next_binary.resolve()
        if count := arguments.node_cpu_count:
            os.sched_setaffinity(0, local.node_cpus[count:])
            del local.node_cpus[count:]
        if arguments.java_classpath:
            local.java_bridge = cleanup.enter_context(closing(JavaBridge(arguments.java_classpath)))
        if arguments.capacity_ratio:
            Timeouts.procedure_s = BULK_PROCEDURE_TIMEOUT_S
        step_names = arguments.steps or [DEFAULT_STEPS]
        record_local_run(
            local, record, arguments.seed, arguments.rate, step_names, arguments.capacity_ratio
        )


def run_audit(arguments: argparse.Namespace) -> int:
    if arguments.check:
        return report_record(load_record(arguments.check))
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="lanecast-audit-"))
    directory.mkdir(parents=True, exist_ok=True)
    logging.info(f"Writing the record and the logs to {directory}")
    record = Record()
    try:
        if arguments.cluster:
            record_existing_cluster(arguments, record)
        else:
            record_new_cluster(arguments, record, directory.resolve())
    finally:
        save_record(record, directory / "record.json")
    exit_code = report_record(record)
    if exit_code == 0 and not arguments.output_directory:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Collections of the growing record would stop all client threads, and count as delivery gaps.
    gc.disable()
    try:
        sys.exit(run_audit(parse_arguments()))
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        sys.exit(2)
