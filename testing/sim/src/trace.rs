//! The readable trace: the protocol's own log lines, stamped with simulated time and the process.

use std::{cell::Cell, fmt, time::Duration};

use tracing::Level;
use tracing_subscriber::fmt::{MakeWriter, format::Writer, time::FormatTime};

use crate::world::Name;

thread_local! {
    static PLACE: Cell<(Duration, Option<Name>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// Runs `act`, and writes what it simulates to `out`. `INFO` has faults and changes of standing,
/// `DEBUG` adds clients' requests, and `TRACE` every message.
pub fn with_trace<T, W>(level: Level, out: W, act: impl FnOnce() -> T) -> T
where
    W: for<'a> MakeWriter<'a> + Send + Sync + 'static,
{
    let subscriber = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(out)
        .with_timer(Place)
        .with_ansi(false)
        .log_internal_errors(false)
        .with_level(false)
        .with_target(false);
    tracing::subscriber::with_default(subscriber.finish(), act)
}

/// Says when, and in which process, the next lines happen.
pub(crate) fn at(now: Duration, process: Option<Name>) {
    PLACE.set((now, process));
}

struct Place;

impl FormatTime for Place {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let (now, process) = PLACE.get();
        let name = process.map_or("*".to_owned(), |name| name.to_string());
        write!(out, "{:9.4} {name:7}", now.as_secs_f64())
    }
}
