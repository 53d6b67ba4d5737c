//! What this machine did in each second, so that a starved machine can be told from a slow server.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;

use crate::record::{self, Micros};

/// What is counted, and whose it is.
type Name = (&'static str, String);
/// Totals since the boot. Threads share names, so each counter also has its source.
type Counters = HashMap<(Name, PathBuf), f64>;

/// Adds rows to the file each second, from `start` on this machine's clock.
pub fn watch(path: &Path, start: Micros, seconds: f64) -> Result<()> {
    let mut file = File::create(path)?;
    writeln!(file, "second,what,whose,sum,most")?;
    std::thread::spawn(move || {
        let mut before = None;
        for second in 0..=seconds as u64 {
            let due = start + second * record::SECOND;
            std::thread::sleep(Duration::from_micros(due.saturating_sub(record::now())));
            let now = counters();
            if let Some(before) = &before {
                _ = file.write_all(rows(second - 1, before, &now).as_bytes());
            }
            before = Some(now);
        }
    });
    Ok(())
}

/// The growth under each name, and the most that one source had of it.
fn rows(second: u64, before: &Counters, now: &Counters) -> String {
    let mut grown = BTreeMap::<&Name, (f64, f64)>::new();
    for (key, total) in now {
        let growth = total - before.get(key).unwrap_or(&0.0);
        let (sum, most) = grown.entry(&key.0).or_default();
        (*sum, *most) = (*sum + growth, most.max(growth));
    }
    let rows = grown.into_iter().filter(|(_, (sum, _))| *sum >= 0.001);
    rows.map(|((what, whose), (sum, most))| format!("{second},{what},{whose},{sum:.3},{most:.3}\n"))
        .collect()
}

fn counters() -> Counters {
    let whole = cores().into_iter().chain(packets()).chain(disks());
    let whole = whole.map(|(name, total)| ((name, PathBuf::new()), total));
    whole.chain(threads()).collect()
}

/// A thread may end between two reads.
fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn numbers<const N: usize>(text: &str) -> [f64; N] {
    let mut numbers = text.split_whitespace().filter_map(|it| it.parse().ok());
    [(); N].map(|()| numbers.next().unwrap_or(0.0))
}

fn cores() -> [(Name, f64); 5] {
    let [user, nice, system, idle, disk_wait, irq, soft_irq, stolen] = numbers(&read("/proc/stat"));
    let ticks = [
        ("user", user + nice),
        ("system", system + irq + soft_irq),
        ("disk_wait", disk_wait),
        ("stolen", stolen),
        ("idle", idle),
    ];
    let per_second = rustix::param::clock_ticks_per_second() as f64;
    ticks.map(|(whose, ticks)| (("cores", whose.into()), ticks / per_second))
}

fn packets() -> Vec<(Name, f64)> {
    let of_device = |(device, counts): (&str, &str)| {
        let counts: [f64; 12] = numbers(counts);
        let totals = [
            ("packets_in", counts[1]),
            ("packets_out", counts[9]),
            ("packets_dropped", counts[3] + counts[11]),
            ("bytes", counts[0] + counts[8]),
        ];
        totals.map(|(what, total)| ((what, device.trim().into()), total))
    };
    let table = read("/proc/net/dev");
    let devices = table.lines().filter_map(|line| line.split_once(':'));
    devices.flat_map(of_device).collect()
}

fn disks() -> Vec<(Name, f64)> {
    let busy = |disk: PathBuf| {
        let [.., busy_ms] = numbers::<10>(&read(disk.join("stat")));
        let name = disk.file_name().unwrap_or_default().to_string_lossy();
        (("disk_busy", name.into()), busy_ms / 1e3)
    };
    folders("/sys/block").map(busy).collect()
}

/// Each thread's time on a core and in the queue for one, as `program/thread` without its number.
fn threads() -> Counters {
    let name = |task: &Path| {
        let name = read(task.join("comm"));
        let stem = name.split(|it: char| !it.is_alphabetic() && it != '-');
        stem.take(1).collect::<String>()
    };
    let mut counters = Counters::new();
    for process in folders("/proc").filter(|it| !it.is_symlink()) {
        let program = name(&process);
        for task in folders(process.join("task")) {
            let whose = format!("{program}/{}", name(&task).trim_end_matches('-'));
            let [running, queued] = numbers(&read(task.join("schedstat")));
            for (what, nanos) in [("running", running), ("queued", queued)] {
                counters.insert(((what, whose.clone()), task.clone()), nanos / 1e9);
            }
        }
    }
    counters
}

fn folders(parent: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_is_counted_under_its_name() {
        let before = counters();
        let spin = move || {
            while numbers::<1>(&read("/proc/thread-self/schedstat"))[0] < 5e7 {}
            rows(7, &before, &counters())
        };
        let thread = std::thread::Builder::new().name("spinner-12".into());
        let rows = thread.spawn(spin).unwrap().join().unwrap();
        let is_its = |row: &&str| row.starts_with("7,running,") && row.contains("/spinner,");
        let row = rows.lines().find(is_its).expect(&rows);
        let most: f64 = row.rsplit(',').next().unwrap().parse().unwrap();
        assert!((0.05..1.0).contains(&most), "{row}");
        assert!(rows.contains("7,cores,"), "{rows}");
    }
}
