//! The commands that an operator schedules, which keep a long run's disks level.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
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
            let outcome =
                self.run_command(&["expire-ids".into(), "--before".into(), horizon]).await;
            violations.extend(outcome.err().map(|error| format!("{error:#}")));
        }
        violations
    }

    async fn run_command(&self, arguments: &[String]) -> Result<()> {
        let mut command = Command::new(self.binary);
        command.args(arguments).args(["--client", "operator", "--cluster"]).arg(self.config_path);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.binary.display()))?;
        let (name, message) = (&arguments[0], String::from_utf8_lossy(&output.stderr));
        ensure!(
            output.status.success(),
            "`lanecast {name}` has {}: {}",
            output.status,
            message.trim()
        );
        Ok(())
    }
}
