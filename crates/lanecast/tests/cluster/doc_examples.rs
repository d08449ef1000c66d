//! Runs the marked shell examples of `README.md` and `docs/`.
//!
//! The marked blocks of a page run in order in one `bash`. Its directory holds `examples/` and a
//! new running cluster in `cluster/`, as from `lanecast local start`; `LANECAST_CLUSTER` is set.
//! `NEW_ADDRESS` is a reserved loopback address, for a node that a page adds.
//!
//! - In a block marked `sh run`, every command must succeed.
//! - In a block marked `console run`, a command starts with `$ ` and continues after a line that
//!   ends with `\` or `|`. The other lines are its standard output, where `...` matches any text
//!   and runs of white space are equal. A command that must fail ends with `# exits with N`.
//!
//! `LANECAST_DOC_PAGE=http.md` selects one page.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::{env, fs};

use lanecast_testbed::cluster::PortReservation;
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::support::*;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Ends the output of each example.
const SEPARATOR: char = '\u{1e}';

#[derive(Debug, PartialEq)]
pub struct Example {
    line_number: usize,
    command: String,
    /// `None` accepts any output.
    expected_output: Option<String>,
}

pub fn parse_examples(page: &str) -> Vec<Example> {
    let mut examples = Vec::<Example>::new();
    let mut lines = page.lines().zip(1..);
    while let Some((fence, line_number)) = lines.next() {
        let Some(marker) = fence.trim_start().strip_prefix("```") else { continue };
        let block = lines.by_ref().take_while(|(line, _)| line.trim() != "```");
        let block: Vec<_> = block.map(|(line, number)| (format!("{line}\n"), number)).collect();
        if marker == "sh run" {
            let command = block.into_iter().map(|(line, _)| line).collect();
            examples.push(Example { line_number, command, expected_output: None });
        } else if marker == "console run" {
            examples.extend(parse_console_block(block));
        }
    }
    examples
}

fn parse_console_block(lines: Vec<(String, usize)>) -> Vec<Example> {
    let mut examples = Vec::<Example>::new();
    for (line, line_number) in lines {
        if let Some(command) = line.trim_start().strip_prefix("$ ") {
            let expected_output = Some(String::new());
            examples.push(Example { line_number, command: command.into(), expected_output });
            continue;
        }
        let example = examples.last_mut().expect("a console block starts with a command");
        if example.command.trim_end().ends_with(['\\', '|']) {
            example.command += &line;
        } else {
            *example.expected_output.get_or_insert_default() += &line;
        }
    }
    examples
}

fn matches_pattern(output: &str, pattern: &str) -> bool {
    let [output, pattern] = [output, pattern].map(|text| {
        format!("{SEPARATOR}{}{SEPARATOR}", Vec::from_iter(text.split_whitespace()).join(" "))
    });
    let mut literals = pattern.split("...").map(str::trim);
    literals.try_fold(&*output, |rest, literal| Some(rest.split_once(literal)?.1)).is_some()
}

fn build_script(examples: &[Example]) -> String {
    let steps = examples.iter().map(|Example { command, .. }| {
        let command = match command.rsplit_once("# exits with ") {
            Some((command, exit_code)) => {
                format!("exit_code=0; {command} || exit_code=$?; test $exit_code = {exit_code}")
            }
            None => command.clone(),
        };
        format!("{command}printf {SEPARATOR}\n")
    });
    steps.collect()
}

/// Runs `examples` in `shell`, and describes the first that fails.
async fn run_examples(shell: &mut Command, examples: &[Example]) -> Result<(), String> {
    shell.args(["-euo", "pipefail", "-c", &build_script(examples)]);
    let output = shell.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(2 * WAIT_TIMEOUT, output).await;
    let output = output.map_err(|_| "the examples timed out")?.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let completed_count = stdout.matches(SEPARATOR).count();
    for (index, (example, output)) in examples.iter().zip(stdout.split(SEPARATOR)).enumerate() {
        let Example { line_number, command, expected_output } = example;
        let expected = expected_output.as_deref().unwrap_or("...");
        // A first submission gets `duplicate` from its own resend after a gateway's timeout.
        let is_expected = matches_pattern(output, expected)
            || matches_pattern(&output.replace("duplicate", "ordered"), expected);
        if index == completed_count || !is_expected {
            return Err(format!(
                "line {line_number}: {command}expected:\n{expected}\nstdout:\n{output}\nstderr:\n{stderr}"
            ));
        }
    }
    Ok(())
}

fn build_shell(directory: &Path, cluster_path: &Path) -> Command {
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    let mut shell = Command::new("bash");
    shell.current_dir(directory).env("LANECAST_CLUSTER", cluster_path);
    shell.env("PATH", format!("{binary_directory}:{}", env::var("PATH").unwrap()));
    shell
}

/// Runs `examples` that need only the `lanecast` command, while the caller keeps control of `cluster`.
pub fn run_examples_on_cluster(
    cluster: &TestCluster,
    examples: Vec<Example>,
) -> impl Future<Output = Result<(), String>> + use<> {
    let directory = cluster.get_directory();
    let mut shell = build_shell(directory.get_path(), &directory.get_config_path());
    async move { run_examples(&mut shell, &examples).await }
}

async fn run_page(path: PathBuf, examples: Vec<Example>) -> Result<(), String> {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.directory.push("cluster");
        options.http_node_count = usize::MAX;
    })
    .await;
    cluster.wait_until_ready().await.unwrap();
    let directory = cluster.get_directory().get_path().parent().unwrap();
    std::os::unix::fs::symlink(Path::new(REPOSITORY).join("examples"), directory.join("examples"))
        .unwrap();
    let mut shell = build_shell(directory, Path::new("cluster/cluster.toml"));
    let (_ports, addresses) = PortReservation::allocate(1).unwrap();
    shell.env("NEW_ADDRESS", &addresses[0]);
    let result = run_examples(&mut shell, &examples).await;
    result.map_err(|cause| format!("{}, {cause}", path.display()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs bash, curl, jq and Java 17"]
async fn marked_examples_of_all_pages_succeed() {
    let repository = Path::new(REPOSITORY).canonicalize().unwrap();
    let pages = fs::read_dir(repository.join("docs")).unwrap().map(|entry| entry.unwrap().path());
    let suffix = env::var("LANECAST_DOC_PAGE").unwrap_or(".md".into());
    let mut runs = JoinSet::new();
    for path in pages.chain([repository.join("README.md")]) {
        if path.to_str().unwrap().ends_with(&suffix) {
            let examples = parse_examples(&fs::read_to_string(&path).unwrap());
            if !examples.is_empty() {
                println!("{}: example_count={}", path.display(), examples.len());
                runs.spawn(run_page(path, examples));
            }
        }
    }
    assert!(!runs.is_empty(), "no page that ends with {suffix:?} has a marked block");
    let failures: Vec<_> = runs.join_all().await.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test]
#[ignore = "needs bash"]
async fn runner_detects_wrong_output_and_exit_codes() {
    for (block, is_valid) in [
        ("console run\n$ X=1\n$ echo a $X \\\n  b\na ... b", true),
        ("console run\n$ false # exits with 1", true),
        ("sh\nfalse", true),
        ("sh run\nfalse | cat\ntrue", false),
        ("console run\n$ true # exits with 1", false),
        ("console run\n$ echo a b\na", false),
        ("console run\n$ echo a b\nb", false),
        ("console run\n$ echo ordered\nduplicate", false),
    ] {
        let examples = parse_examples(&format!("```{block}\n```\n"));
        let result = run_examples(&mut Command::new("bash"), &examples).await;
        assert_eq!(result.is_ok(), is_valid, "{block}: {result:?}");
    }
}
