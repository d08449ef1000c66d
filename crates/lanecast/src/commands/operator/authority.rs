//! `lanecast authority`: the three steps that rotate the certificate authority.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use super::probe::{Prober, ensure_no_blockers};
use super::{OperatorFlags, commit_and_report, load_authority, revoke_certificates};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Step 1: generate a new authority, and add it to every ca.pem.
    Prepare(OperatorFlags),
    /// Step 2: sign with the new authority from now on, and delete the old key.
    Activate(CheckedArguments),
    /// Step 3: remove the old authority from every ca.pem, and revoke its certificates.
    Retire(CheckedArguments),
}

#[derive(clap::Args)]
pub struct CheckedArguments {
    /// Do not check that the previous step has reached everyone.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Prepare(flags) => {
            let editor = flags.open_renewal_editor()?;
            load_authority(&editor)?.prepare_successor()?;
            println!("Every ca.pem now has the new authority. Copy it to every node and client.");
        }
        Command::Activate(arguments) => activate_successor(arguments)?,
        Command::Retire(arguments) => retire_predecessors(arguments)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn activate_successor(CheckedArguments { force, flags }: CheckedArguments) -> Result<()> {
    let editor = flags.open_renewal_editor()?;
    let authority = load_authority(&editor)?;
    let successor = (authority.find_successor()?)
        .context("no new authority is prepared; `lanecast authority prepare` generates one")?;
    if !force {
        ensure_no_blockers(&Prober::open(&flags)?.list_blockers(&editor.config.nodes, |report| {
            let is_trusted = report.authorities.iter().any(|name| name == successor);
            (!is_trusted).then(|| "its ca.pem lacks the new authority".to_owned())
        }))?;
    }
    authority.activate_successor()?;
    println!("The new authority signs from now on. Rotate every certificate.");
    Ok(())
}

fn retire_predecessors(CheckedArguments { force, flags }: CheckedArguments) -> Result<()> {
    let (mut editor, registry) = (flags.open_current_editor()?, flags.load_registry()?);
    let mut authority = load_authority(&editor)?;
    ensure!(
        authority.find_successor()?.is_none(),
        "the new authority is not active; run `lanecast authority activate` first"
    );
    let (config, name) = (&editor.config, authority.get_name());
    if !force {
        let mut blockers = Prober::open(&flags)?.list_blockers(&config.nodes, |report| {
            (report.certificate.issuer != name)
                .then(|| "runs with a certificate of the old authority".to_owned())
        });
        blockers.extend(
            (registry.list_active_certificates(&config.access).into_iter())
                .filter(|certificate| certificate.issuer != name)
                .map(|certificate| {
                    format!("{}: has no certificate of the new authority", certificate.name)
                }),
        );
        ensure_no_blockers(&blockers)?;
    }
    // A smaller bundle affects only handshakes; the revocation also ends open connections.
    revoke_certificates(
        &mut editor,
        registry.certificates.iter().filter(|certificate| certificate.issuer != name),
    );
    commit_and_report(&mut editor)?;
    authority.retire_predecessors()?;
    println!("Every ca.pem now has only the new authority. Copy it to every node and client.");
    Ok(())
}
