//! A report as text.

use std::fmt;

use super::{ClassSummary, FaultSummary, Report};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, what) in &self.events {
            writeln!(f, "{at:>7.1} s  {what}")?;
        }
        if !self.servers.is_empty() {
            writeln!(
                f,
                "\n{:<14}{:>10}{:>10}{:>10}",
                "server", "CPU s", "peak MB", "peer MB"
            )?;
        }
        for server in &self.servers {
            let [resident, peer] =
                [server.peak_resident_bytes, server.peer_bytes].map(|bytes| bytes as f64 / 1e6);
            writeln!(
                f,
                "{:<14}{:>10.2}{resident:>10.0}{peer:>10.1}",
                server.name, server.cpu_s
            )?;
        }
        for window in &self.windows {
            let outage = number(window.write_outage_s, 2);
            write!(f, "\n{}: writes paused for {outage} s", window.what)?;
            write!(
                f,
                "\n{}% were on time, and {}% of those that no stall of the load touched",
                percent(window.on_time_share),
                percent(window.on_time_share_without_lagging_load)
            )?;
            write_classes(f, &window.classes)?;
            for (region, row) in &window.writes_by_region {
                write_row(f, &format!("  put {region}"), row)?;
            }
        }
        for fault in &self.faults {
            write!(f, "\n{fault}")?;
        }
        let regions = self.regions.chunk_by(|a, b| a.0 == b.0);
        for rows in regions.filter(|rows| rows.len() < self.regions.len()) {
            write!(f, "\nClients in {}", rows[0].0)?;
            write_classes(f, rows.iter().map(|(_, row)| row))?;
        }
        let kinds = self.clients.chunk_by(|a, b| a.0 == b.0);
        for rows in kinds.filter(|rows| rows.len() < self.clients.len()) {
            let sum = |of: fn(&ClassSummary) -> u64| rows.iter().map(|it| of(&it.1)).sum::<u64>();
            let share = sum(|it| it.on_time) as f64 / sum(|it| it.requests) as f64;
            write!(
                f,
                "\n{:?} clients: {:.5}% on time",
                rows[0].0,
                share * 100.0
            )?;
            write_classes(f, rows.iter().map(|(_, row)| row))?;
        }
        write!(f, "\nAll requests")?;
        write_classes(f, &self.classes)?;
        writeln!(
            f,
            "{} were late, {} of them avoidably.",
            self.late, self.avoidable_late
        )?;
        writeln!(
            f,
            "The load's own stalls touched {} requests, and {} of the late ones. Of the others, {}% were on time.",
            self.requests_with_lagging_load,
            self.late_with_lagging_load,
            percent(self.on_time_share_without_lagging_load)
        )?;
        if !self.causes.is_empty() {
            writeln!(f, "{:<52}late  with a queue  load lagged", "")?;
        }
        for it in &self.causes {
            let what = format!("{} clients in {}, {}", it.clients, it.region, it.when);
            let (late, queued, lagged) = (it.late, it.with_queue, it.with_lagging_load);
            writeln!(f, "  {what:<46}{late:>8}{queued:>14}{lagged:>13}")?;
        }
        if let Some(seconds) = self.back_on_time_s {
            writeln!(
                f,
                "99% were on time from {seconds:.1} s after the last fault."
            )?;
        }
        if self.clock_error_ms > 0.0 {
            writeln!(
                f,
                "The check allowed at most {:.1} ms for the clocks.",
                self.clock_error_ms
            )?;
        }
        if self.late_with_lagging_load * 10 > self.late {
            writeln!(
                f,
                "THE LOAD'S OWN LAG DECIDED {} of the late requests. Give it more threads or machines.",
                self.late_with_lagging_load
            )?;
        }
        writeln!(
            f,
            "The load generator was at most {:.1} ms late.\n",
            self.worst_send_lag_ms
        )?;
        for figure in &self.figures {
            let digits = if figure.name.ends_with("share") { 7 } else { 2 };
            write!(f, "{:<26}{:>12}", figure.name, number(figure.value, digits))?;
            if let Some(bound) = figure.expected {
                write!(f, "   expected {bound}")?;
            }
            writeln!(f, "{}", if figure.missed { "   MISSED" } else { "" })?;
        }
        writeln!(f)?;
        for violation in &self.violations {
            writeln!(f, "BROKEN {:?}: {}", violation.promise, violation.detail)?;
        }
        if self.undecided_secrets > 0 {
            writeln!(
                f,
                "The search ran out of time on {} secrets.",
                self.undecided_secrets
            )?;
        }
        match self.exit_code() {
            0 => write!(f, "No promise was broken, and no expectation was missed."),
            1 => write!(f, "Promises were broken {} times.", self.violation_count),
            _ => write!(
                f,
                "No promise was seen broken, but an expectation was missed."
            ),
        }
    }
}

fn write_classes<'a>(
    f: &mut fmt::Formatter<'_>,
    rows: impl IntoIterator<Item = &'a ClassSummary>,
) -> fmt::Result {
    writeln!(
        f,
        "\n                requests  answered   on time    p50 ms    p99 ms  p99.9 ms    max ms"
    )?;
    let mut rows = rows.into_iter().filter(|row| row.requests > 0);
    rows.try_for_each(|row| write_row(f, row.class, row))
}

fn write_row(f: &mut fmt::Formatter<'_>, name: &str, row: &ClassSummary) -> fmt::Result {
    write!(
        f,
        "{name:<14}{:>10}{:>10}{:>10}",
        row.requests, row.answered, row.on_time
    )?;
    for wait in [row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms] {
        write!(f, "{:>10}", number(wait, 1))?;
    }
    writeln!(f)
}

fn percent(share: Option<f64>) -> String {
    number(share.map(|it| it * 100.0), 5)
}

fn number(value: Option<f64>, digits: usize) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.is_infinite() => "never".into(),
        Some(value) => format!("{value:.digits$}"),
    }
}

impl fmt::Display for FaultSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pause = number(self.write_pause_s, 2);
        let Self { what, lasted_s, .. } = self;
        writeln!(
            f,
            "{what}, for {lasted_s:.1} s: writes paused for {pause} s"
        )?;
        if let Some(share) = self.on_time_share {
            write!(
                f,
                "  {:.5}% on time during it; p99 in ms (and before any fault):",
                share * 100.0
            )?;
            for (class, during, quiet) in &self.p99_ms {
                write!(f, " {class} {during:.1} ({quiet:.1})")?;
            }
            writeln!(f)?;
        }
        for late in &self.late {
            write!(f, "  {:<8} {} late during it", late.class, late.during)?;
            if let Some(last) = late.last_during_s {
                write!(f, " (the last {last:.2} s in)")?;
            }
            writeln!(
                f,
                ", {} after it (stayed late for {:.2} s), {} avoidable",
                late.after, late.stayed_late_s, late.avoidable
            )?;
        }
        let mut served: Vec<_> = self.served_after_s.iter().collect();
        served.sort_by(|a, b| a.1.total_cmp(&b.1));
        if let Some((last, _)) = served.last() {
            let [first, median, slowest] =
                [0, served.len() / 2, served.len() - 1].map(|at| number(Some(served[at].1), 2));
            writeln!(
                f,
                "  {} nodes served after its end: first {first} s, median {median} s, last {slowest} s ({last})",
                served.len()
            )?;
        }
        Ok(())
    }
}
