//! Runs the models, also at sizes too slow for the test suite, and prints state counts and counterexamples.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// Run only the cases whose name contains this text
    #[arg(default_value = "")]
    filter: String,
    /// Run the large sizes instead of those in the test suite
    #[arg(long)]
    large: bool,
    /// Print the steps of each counterexample
    #[arg(long)]
    steps: bool,
    /// Threads that explore each case
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut cases = kedge_models::cases();
    cases.retain(|case| case.large == arguments.large && case.name.contains(&arguments.filter));
    if cases.is_empty() {
        eprintln!(
            "no case matches {:?}; try anchor, membership, genesis, registry or confirm",
            arguments.filter
        );
        return ExitCode::FAILURE;
    }
    let mut status = ExitCode::SUCCESS;
    for case in cases {
        let started = Instant::now();
        match case.run(arguments.threads.get()) {
            Ok(outcome) => {
                let seconds = started.elapsed().as_secs_f64();
                println!(
                    "{:<44}{:>11} states {seconds:>6.1} s",
                    case.name, outcome.states
                );
                for (invariant, steps) in outcome.violations {
                    println!("    breaks \"{invariant}\" in {} steps", steps.len());
                    if arguments.steps {
                        println!("        {}", steps.join("\n        "));
                    }
                }
            }
            Err(complaint) => {
                eprintln!("FAILED {complaint}");
                status = ExitCode::FAILURE;
            }
        }
    }
    status
}
