//! The `lanecast` command.

mod commands;
mod logging;
mod memory;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// The exit code of a command that could not run. Code 1 reports a negative outcome.
const EXIT_CODE_CANNOT_RUN: u8 = 2;

/// Totally ordered broadcast for ledger transactions.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// The format of the log on standard error.
    #[arg(
        long,
        global = true,
        env = "LANECAST_LOG_FORMAT",
        default_value = "text",
        help_heading = "Logging"
    )]
    log_format: logging::LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Run a three-region cluster on this machine, pause a leader and check the guarantees.
    Demo(commands::demo::Arguments),
    /// Generate a cluster's configuration, certificates and empty data directories.
    Init(commands::init::Arguments),
    /// Run one node, or add, remove, replace, drain and list nodes.
    Node(commands::node::Arguments),
    /// Enrol, suspend, resume and list banks and auditors.
    #[command(subcommand)]
    Client(commands::operator::client::Command),
    /// List, rotate and revoke certificates.
    #[command(subcommand)]
    Certificate(commands::operator::certificate::Command),
    /// Rotate the certificate authority.
    #[command(subcommand)]
    Authority(commands::operator::authority::Command),
    /// Move lane members to other nodes, or recover lanes that have lost their majority.
    #[command(subcommand)]
    Lane(commands::operator::lane::Command),
    /// Write a checkpoint into the archive, or prune the history before one.
    #[command(subcommand)]
    Archive(commands::operator::archive::Command),
    /// Continue the whole cluster from a backup, in a new epoch.
    Restore(commands::operator::restore::Arguments),
    /// Show the rule versions of the state machines, or activate new ones.
    #[command(subcommand)]
    Upgrade(commands::upgrade::Command),
    /// Run a cluster on this machine.
    Local(commands::local::Arguments),
    /// Submit postings from a file or standard input.
    Submit(commands::submit::Arguments),
    /// Stream the global order.
    Tail(commands::tail::Arguments),
    /// Write a range of the global order as CSV or JSON Lines.
    Export(commands::export::Arguments),
    /// Report what became of transaction IDs.
    Lookup(commands::lookup::Arguments),
    /// Make the outcomes of transaction IDs final: each keeps its result, or this client never posts under it.
    Cancel(commands::lookup::Arguments),
    /// Read account balances.
    Balance(commands::balance::Arguments),
    /// List accounts with their balances.
    Accounts(commands::accounts::Arguments),
    /// Write the entries of accounts, with opening, running and closing balances.
    Statement(commands::statement::Arguments),
    /// Show the state of nodes and lanes.
    Status(commands::status::Arguments),
    /// Declare that the transaction IDs of some clients carry a time, so that they can expire.
    SetIdPolicy(commands::expire_ids::PolicyArguments),
    /// Refuse those clients' IDs from before a time, and reclaim their space.
    ExpireIds(commands::expire_ids::Arguments),
    /// Make the replicas take a snapshot at one position.
    Snapshot(commands::snapshot::Arguments),
    /// Replay an archive, check it, and print the resulting state's hashes.
    Verify(commands::verify::Arguments),
    /// Run a workload on a local cluster, check the guarantees and write a report.
    Bench(commands::bench::Arguments),
    /// Plot several benchmark reports together, as SVG.
    Plot(commands::plot::Arguments),
    /// Run the proxy that adds regional delays to a local cluster.
    #[command(hide = true)]
    LinkEmulator(commands::link_emulator::Arguments),
}

fn main() -> ExitCode {
    memory::retain_freed_memory();
    lanecast_testbed::cluster::bind_to_parent_process();
    let CommandLine { command, log_format } = CommandLine::parse();
    let default_level = if matches!(command, Command::Node(_)) { "info" } else { "error" };
    logging::start_logging(log_format, default_level);

    let result = match command {
        Command::Demo(arguments) => commands::demo::run_command(arguments),
        Command::Init(arguments) => commands::init::run_command(arguments),
        Command::Node(arguments) => commands::node::run_command(arguments),
        Command::Client(command) => commands::operator::client::run_command(command),
        Command::Certificate(command) => commands::operator::certificate::run_command(command),
        Command::Lane(command) => commands::operator::lane::run_command(command),
        Command::Authority(command) => commands::operator::authority::run_command(command),
        Command::Archive(command) => commands::operator::archive::run_command(command),
        Command::Restore(arguments) => commands::operator::restore::run_command(arguments),
        Command::Upgrade(command) => commands::upgrade::run_command(command),
        Command::Local(arguments) => commands::local::run_command(arguments),
        Command::Submit(arguments) => commands::submit::run_command(arguments),
        Command::Tail(arguments) => commands::tail::run_command(arguments),
        Command::Export(arguments) => commands::export::run_command(arguments),
        Command::Lookup(arguments) => commands::lookup::run_command(arguments, false),
        Command::Cancel(arguments) => commands::lookup::run_command(arguments, true),
        Command::Accounts(arguments) => commands::accounts::run_command(arguments),
        Command::Statement(arguments) => commands::statement::run_command(arguments),
        Command::Balance(arguments) => commands::balance::run_command(arguments),
        Command::Status(arguments) => commands::status::run_command(arguments),
        Command::SetIdPolicy(arguments) => commands::expire_ids::run_policy_command(arguments),
        Command::ExpireIds(arguments) => commands::expire_ids::run_command(arguments),
        Command::Snapshot(arguments) => commands::snapshot::run_command(arguments),
        Command::Verify(arguments) => commands::verify::run_command(arguments),
        Command::Bench(arguments) => commands::bench::run_command(arguments),
        Command::Plot(arguments) => commands::plot::run_command(arguments),
        Command::LinkEmulator(arguments) => commands::link_emulator::run_command(arguments),
    };
    let exit_code = result.unwrap_or_else(|error| {
        logging::report_error(log_format, &error);
        ExitCode::from(EXIT_CODE_CANNOT_RUN)
    });
    logging::flush_log();
    exit_code
}
