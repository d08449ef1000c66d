//! The commands that an operator schedules, which keep a long run's disks level.

use std::borrow::Borrow;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use lanecast_protocol::CommitTime;
use tokio::process::Command;

use crate::load::clock::{RunClock, convert_from_seconds};
use crate::report::Window;
use crate::workload::{IdDates, Workload};

/// Runs `lanecast` commands as the operator of one cluster.
pub struct OperatorCommands<'a> {
    pub binary: &'a Path,
    pub config_path: &'a Path,
    pub workload: &'a Workload,
}

impl OperatorCommands<'_> {
    /// Gives the banks their ID policy, if they use dates.
    pub async fn set_id_policies(&self) -> Result<()> {
        if self.workload.traffic.id_dates.is_none() {
            return Ok(());
        }
        let client_ids = (1..=self.workload.traffic.bank_count).map(|id| id.to_string());
        let arguments = ["set-id-policy", "business-date"].map(String::from);
        self.run_command(&Vec::from_iter(arguments.into_iter().chain(client_ids))).await
    }

    /// Expires the IDs at the start of each date within `phases`. Returns a violation per failed command.
    pub async fn expire_ids(&self, clock: RunClock, phases: &Window) -> Vec<String> {
        let mut violations = Vec::new();
        let Some(IdDates { day_s, kept_day_count }) = self.workload.traffic.id_dates else {
            return violations;
        };
        let day_count = (self.workload.compute_duration_s() / day_s).ceil() as u16;
        for day_index in kept_day_count + 1..day_count {
            clock
                .sleep_until(phases.start + convert_from_seconds(f64::from(day_index) * day_s))
                .await;
            let horizon = format!("{}T00:00:00Z", IdDates::get_date(day_index - kept_day_count));
            let outcome = self.run_command(&["expire-ids", "--before", &horizon]).await;
            violations.extend(outcome.err().map(|error| format!("{error:#}")));
        }
        violations
    }

    /// Writes a checkpoint at each interval within `phases`, and prunes the archive up to an earlier one. Returns
    /// a violation per failed command.
    pub async fn prune_archive(&self, clock: RunClock, phases: &Window) -> Vec<String> {
        let mut violations = Vec::new();
        let Some(interval_s) = self.workload.prune_interval_s else { return violations };
        let interval = convert_from_seconds(interval_s);
        for time in phases.clone().step_by(interval as usize).skip(1) {
            clock.sleep_until(time).await;
            let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let before = unix_time.saturating_sub(Duration::from_secs_f64(interval_s / 2.0));
            let before = CommitTime::from_unix_ms(before.as_millis() as u64);
            let before = before.map(|time| time.to_string()).unwrap_or_default();
            for arguments in
                [&["archive", "checkpoint"][..], &["archive", "prune", "--before", &before]]
            {
                let outcome = self.run_command(arguments).await;
                violations.extend(outcome.err().map(|error| format!("{error:#}")));
            }
        }
        violations
    }

    async fn run_command(&self, arguments: &[impl Borrow<str>]) -> Result<()> {
        let mut command = Command::new(self.binary);
        command.args(arguments.iter().map(Borrow::borrow)).arg("--cluster").arg(self.config_path);
        command.env_remove("LANECAST_CLIENT");
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.binary.display()))?;
        let (name, message) = (arguments[..2].join(" "), String::from_utf8_lossy(&output.stderr));
        ensure!(
            output.status.success(),
            "`lanecast {name}` has {}: {}",
            output.status,
            message.trim()
        );
        Ok(())
    }
}
