//! Runs seeds, replays one with its trace, or measures a large cluster.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
    time::Duration,
};

use clap::{Parser, Subcommand};
use kedge_sim::{Report, Violation, lasting, rollbacks, run, run_many, scale, with_trace};
use tracing::Level;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About one seed in 100,000 ends in a doubt that only an admin can settle. Many more mean false doubts.
const SEEDS_A_DOUBT: u64 = 20_000;

/// A seeded simulator that attacks Kedge's protocol code
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// How much of the trace to print: error, info, debug (requests too) or trace (every message)
    #[arg(long, global = true)]
    trace: Option<Level>,
    /// For `seeds` and `replay`: rounds in which any disks go back, in place of a storm of faults
    #[arg(long, global = true)]
    rollbacks: bool,
    /// With `--rollbacks`: the cluster has witnesses
    #[arg(long, global = true, requires = "rollbacks")]
    witnesses: bool,
    /// For `seeds` and `replay`: faults that are never undone, and rolling replacements
    #[arg(long, global = true, conflicts_with = "rollbacks")]
    lasting: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a range of seeds, and name those that break a promise
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
        threads: u16,
    },
    /// Run one seed, and print its trace
    Replay { seed: u64 },
    /// Measure the traffic of a cluster, idle and under writes of 1 KB
    Scale {
        #[arg(value_parser = clap::value_parser!(u16).range(3..))]
        nodes: u16,
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..))]
        writes_a_second: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Measure the waits of writes at rising rates, second by second
    Ramp(scale::Ramp),
    /// Measure how long nodes take to catch up
    CatchUp(scale::Absence),
    /// Measure many nodes joining at once
    Join {
        #[arg(value_parser = clap::value_parser!(u16).range(3..))]
        members: u16,
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        joiners: u16,
        #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
        secrets: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

fn main() -> ExitCode {
    let Arguments {
        command,
        trace,
        rollbacks,
        witnesses,
        lasting,
    } = Arguments::parse();
    let run = match (rollbacks, lasting) {
        (true, _) if witnesses => rollbacks::run_with_witnesses,
        (true, _) => rollbacks::run,
        (_, true) => lasting::run,
        _ => run,
    };
    let usual = match command {
        Command::Replay { .. } => Level::INFO,
        _ => Level::ERROR,
    };
    with_trace(trace.unwrap_or(usual), io::stdout, || match command {
        Command::Seeds {
            count,
            from,
            threads,
        } => seeds(run, from..from.saturating_add(count), threads.into()),
        Command::Replay { seed } => show(run(seed).violation.map_or(Ok("no violation"), Err)),
        Command::Scale {
            nodes,
            writes_a_second,
            seed,
        } => show(scale::steady(nodes.into(), writes_a_second, seed)),
        Command::Ramp(ramp) => show(scale::ramp(&ramp, say).map(|()| "no violation")),
        Command::CatchUp(absence) => show(scale::catch_up(absence)),
        Command::Join {
            members,
            joiners,
            secrets,
            seed,
        } => show(scale::join_storm(
            members.into(),
            joiners.into(),
            secrets,
            seed,
        )),
    })
}

fn seeds(run: fn(u64) -> Report, seeds: std::ops::Range<u64>, threads: usize) -> ExitCode {
    let (mut counts, mut simulated) = (BTreeMap::<String, u64>::new(), Duration::ZERO);
    let (mut failed, mut doubted) = (0, 0);
    run_many(run, seeds.clone(), threads, |report| {
        simulated += report.simulated;
        if report.counts.get("doubts overruled") > Some(&0) {
            say(format!("seed {}: the admin overruled a doubt", report.seed));
            doubted += 1;
        }
        if report.counts.get("harmed majorities") > Some(&0) {
            say(format!(
                "seed {}: the admin did without harmed disks",
                report.seed
            ));
            doubted += 1;
        }
        for (name, count) in report.counts {
            *counts.entry(name).or_default() += count;
        }
        if let Some(violation) = report.violation {
            failed += 1;
            say(format!("seed {}: {violation}", report.seed));
        }
    });
    counts
        .iter()
        .for_each(|(name, count)| say(format!("{count:12} {name}")));
    let hours = simulated.as_secs_f64() / 3600.0;
    say(format!(
        "seeds {seeds:?}: {failed} failed, in {hours:.1} simulated hours"
    ));
    let allowed = (seeds.end - seeds.start).div_ceil(SEEDS_A_DOUBT);
    if doubted > allowed {
        say(format!(
            "{doubted} seeds needed --accept-loss, and at most {allowed} may: replay them"
        ));
    }
    ExitCode::from(u8::from(failed > 0 || doubted > allowed))
}

fn show(outcome: Result<impl Display, Violation>) -> ExitCode {
    match &outcome {
        Ok(result) => say(result),
        Err(violation) => say(violation),
    }
    ExitCode::from(u8::from(outcome.is_err()))
}

/// A reader that has gone, such as `head`, is no error.
fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}
