//! The log on standard error. `LANECAST_LOG` sets its filter. A line that cannot be written is dropped,
//! and no thread waits for it.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::panic::PanicHookInfo;

use lanecast_node::LogWriter;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object per line, the final error and panics included.
    Json,
}

pub fn start_logging(format: LogFormat, default_level: &str) {
    let filter = EnvFilter::try_from_env("LANECAST_LOG").unwrap_or_else(|_| default_level.into());
    // By default an internal error is reported with `eprintln!`, which can block or panic.
    let builder =
        tracing_subscriber::fmt().log_internal_errors(false).with_writer(LogWriter::default);
    match format {
        LogFormat::Text => builder.with_env_filter(filter).with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => {
            // No filter may hide why the process has ended.
            let directive = concat!(module_path!(), "=error").parse();
            let filter = filter.add_directive(directive.expect("the directive is valid"));
            builder.with_env_filter(filter).json().flatten_event(true).init();
        }
    }
    std::panic::set_hook(Box::new(move |panic| report_panic(format, panic)));
}

/// Waits for the queued lines, unless standard error is blocked.
pub fn flush_log() {
    LogWriter.flush().ok();
}

fn report_panic(format: LogFormat, panic: &PanicHookInfo<'_>) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    match format {
        LogFormat::Text => {
            write_text_line(format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
            if backtrace.status() == BacktraceStatus::Captured {
                write_text_line(backtrace.to_string());
            }
        }
        LogFormat::Json => tracing::error!(thread = thread.name(), %panic, "panic"),
    }
    flush_log();
}

fn write_text_line(line: String) {
    LogWriter.write_all((line + "\n").as_bytes()).ok();
}

/// Reports the error that ends the process.
pub fn report_error(format: LogFormat, error: &anyhow::Error) {
    match format {
        LogFormat::Text => write_text_line(format!("error: {error:#}")),
        LogFormat::Json => tracing::error!(error = format!("{error:#}"), "the command has failed"),
    }
}
