//! What this machine's cores did in each second, so that a starved machine can be told from a slow server.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;

use crate::record::{self, Micros};

/// Adds a row to the file each second, from `start` on this machine's clock.
pub fn watch(path: &Path, start: Micros, seconds: f64) -> Result<()> {
    let mut file = File::create(path)?;
    writeln!(
        file,
        "second,user_cores,system_cores,disk_wait_cores,stolen_cores"
    )?;
    std::thread::spawn(move || {
        let mut before = None::<[f64; 4]>;
        for second in 0..=seconds as u64 {
            let due = start + second * record::SECOND;
            std::thread::sleep(Duration::from_micros(due.saturating_sub(record::now())));
            let now = cpu_seconds();
            if let Some(before) = before.replace(now) {
                let cores = [0, 1, 2, 3].map(|it| format!("{:.2}", now[it] - before[it]));
                _ = writeln!(file, "{},{}", second - 1, cores.join(","));
            }
        }
    });
    Ok(())
}

fn cpu_seconds() -> [f64; 4] {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let mut ticks = stat
        .split_whitespace()
        .filter_map(|field| field.parse::<f64>().ok());
    let [user, nice, system, _idle, disk_wait, irq, soft_irq, stolen] = [(); 8]
        .map(|()| ticks.next().unwrap_or(0.0) / rustix::param::clock_ticks_per_second() as f64);
    [user + nice, system + irq + soft_irq, disk_wait, stolen]
}
