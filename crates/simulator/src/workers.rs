//! Worker processes. Each reads seeds and writes one line per seed, until a seed fails.

use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::process::{self, Child, ChildStdout, Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use lanecast_simulator::{RunReport, run_seed};

/// A seed that runs for this long in real time is in an endless loop.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

/// A run's report, or why it failed.
pub type Outcome = Result<RunReport, String>;

fn print_outcome(outcome: &Outcome) {
    println!("{}", serde_json::to_string(outcome).expect("an outcome is serializable"));
}

fn exit_with_failure(cause: String) -> ! {
    print_outcome(&Err(cause));
    process::exit(1)
}

/// Runs this process as a worker.
pub fn serve_seeds() -> anyhow::Result<()> {
    std::panic::set_hook(Box::new(|info| {
        let message =
            info.payload_as_str().and_then(|text| text.lines().next()).unwrap_or_default();
        let location = info.location().map(ToString::to_string).unwrap_or_default();
        exit_with_failure(format!("{message} ({location})"))
    }));
    let (progress, watchdog) = mpsc::channel();
    thread::spawn(move || {
        while watchdog.recv().is_ok() {
            if watchdog.recv_timeout(SEED_TIMEOUT).is_err() {
                exit_with_failure(format!("the run exceeds timeout={SEED_TIMEOUT:?}"));
            }
        }
    });
    for line in io::stdin().lines() {
        let seed = line?.parse()?;
        progress.send(())?;
        let report = run_seed(seed);
        progress.send(())?;
        print_outcome(&Ok(report));
    }
    Ok(())
}

struct Worker {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Worker {
    fn spawn() -> io::Result<Worker> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--worker").env_remove("LANECAST_TRACE");
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
        Ok(Worker { child, output })
    }

    fn run_seed(&mut self, seed: u64) -> io::Result<Outcome> {
        let input = self.child.stdin.as_mut().expect("standard input is piped");
        input.write_all(format!("{seed}\n").as_bytes())?;
        let mut line = String::new();
        if self.output.read_line(&mut line)? == 0 {
            return Ok(Err(format!("the worker ended with {}", self.child.wait()?)));
        }
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // This closes standard input, at whose end the worker exits.
        let _ = self.child.wait();
    }
}

/// Runs `seeds` on `job_count` workers, and calls `on_outcome` for each in order of completion.
pub fn run_seeds(
    seeds: Range<u64>,
    job_count: usize,
    mut on_outcome: impl FnMut(u64, Outcome),
) -> io::Result<()> {
    let (seeds, (sender, outcomes)) = (Mutex::new(seeds), mpsc::channel());
    let take_seed = || seeds.lock().expect("no thread panics while it holds the seeds").next();
    let run_job = |sender: mpsc::Sender<(u64, Outcome)>| {
        let mut idle_worker = None;
        while let Some(seed) = take_seed() {
            let mut worker = idle_worker.take().map_or_else(Worker::spawn, Ok)?;
            let outcome = worker.run_seed(seed)?;
            idle_worker = outcome.is_ok().then_some(worker);
            sender.send((seed, outcome)).expect("the receiver outlives the jobs");
        }
        Ok(())
    };
    thread::scope(|scope| {
        let senders = std::iter::repeat_n(sender, job_count);
        let jobs: Vec<_> = senders.map(|sender| scope.spawn(move || run_job(sender))).collect();
        outcomes.iter().for_each(|(seed, outcome)| on_outcome(seed, outcome));
        jobs.into_iter().try_for_each(|job| job.join().expect("a job does not panic"))
    })
}
