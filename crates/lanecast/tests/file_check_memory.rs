//! The memory of the check that precedes the submission of a file.

use std::fs::{self, File};
use std::io::{BufWriter, Read, Write};
use std::process::{Command, Stdio};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const BINARY: &str = env!("CARGO_BIN_EXE_lanecast");
/// Enough for a full buffer in each of the two passes over an invalid file.
const VALID_ROW_COUNT: usize = 2_500_000;
/// Their report does not fit in a pipe, so the process still runs after both passes.
const INVALID_ROW_COUNT: usize = 50_000;
/// The manual states about 100 MiB, and a second buffer would add 64.
const PEAK_MIB_MAX: u64 = 125;

#[test]
fn second_pass_over_an_invalid_file_takes_no_further_memory() {
    let directory = tempfile::tempdir().unwrap();
    let mut init = Command::new(BINARY);
    init.args(["init", "--bank-count=1", "--dir"]).arg(directory.path());
    assert!(init.output().unwrap().status.success());
    let path = directory.path().join("postings.csv");
    let mut writer = BufWriter::new(File::create(&path).unwrap());
    writeln!(writer, "transaction_id,debit,credit,amount").unwrap();
    for index in 0..VALID_ROW_COUNT + INVALID_ROW_COUNT {
        writeln!(writer, "{index},1,2,{}", if index < VALID_ROW_COUNT { "5" } else { "x" })
            .unwrap();
    }
    writer.flush().unwrap();

    // The first pass has a thread per CPU, and the child inherits this set.
    let (allowed_cpus, mut cpus) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU)
        .filter(|&cpu| allowed_cpus.is_set(cpu))
        .take(2)
        .for_each(|cpu| cpus.set(cpu));
    sched_setaffinity(None, &cpus).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["submit", "--client=bank-1", "--cluster=cluster.toml"]).arg(path);
    let mut child = command.current_dir(directory.path()).stderr(Stdio::piped()).spawn().unwrap();
    let mut output = child.stderr.take().unwrap();
    output.read_exact(&mut [0; 1024]).unwrap();
    let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
    std::io::copy(&mut output, &mut std::io::sink()).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024;
    eprintln!("peak_mib={peak_mib}");
    assert!(peak_mib <= PEAK_MIB_MAX, "peak_mib={peak_mib} exceeds {PEAK_MIB_MAX}");
}
