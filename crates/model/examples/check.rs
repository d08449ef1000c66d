//! Checks the named configurations, or all of them, and prints one Markdown table row for each.
//!
//! Usage: `cargo run --release -p lanecast-model --example check -- [NAME...]`

use std::process::ExitCode;
use std::time::Instant;

use lanecast_model::{check_configuration, list_configurations};

fn main() -> ExitCode {
    let names: Vec<String> = std::env::args().skip(1).collect();
    let mut configurations = list_configurations();
    let known_names: Vec<&str> = configurations.iter().map(|known| known.name).collect();
    if let Some(name) = names.iter().find(|name| !known_names.contains(&name.as_str())) {
        eprintln!("unknown configuration {name}; expected one of {known_names:?}");
        return ExitCode::from(2);
    }
    configurations.retain(|known| names.is_empty() || names.iter().any(|name| name == known.name));
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut exit_code = ExitCode::SUCCESS;
    println!("| Configuration | States | Depth | Seconds |\n|---|---|---|---|");
    for configuration in configurations {
        let start = Instant::now();
        let report = check_configuration(&configuration, thread_count);
        let (name, seconds) = (configuration.name, start.elapsed().as_secs_f64());
        println!("| `{name}` | {} | {} | {seconds:.1} |", report.state_count, report.depth_max);
        for failure in report.failures {
            println!("{failure}");
            exit_code = ExitCode::FAILURE;
        }
    }
    exit_code
}
