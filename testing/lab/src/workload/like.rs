//! `like = "FILE"`: a workload takes the size and the rates that it leaves out from another.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

/// What makes each workload its own.
const NOT_TAKEN: [&str; 5] = ["name", "phase", "fault", "random_faults", "expect"];

/// The file's text, with the keys that it takes from another written out.
pub fn read(path: &Path) -> Result<String> {
    let text = text_of(path)?;
    let mut own: Table = text.parse()?;
    let Some(like) = own.remove("like") else {
        return Ok(text);
    };
    let like = path.with_file_name(like.as_str().context("like must name a file")?);
    let mut base: Table = text_of(&like)?.parse()?;
    ensure!(
        !base.contains_key("like"),
        "{} is itself like another",
        like.display()
    );
    let rates = base
        .get("phase")
        .and_then(|phases| phases.get(0)?.as_table());
    let phases = own.get_mut("phase").and_then(Value::as_array_mut);
    for phase in phases.into_iter().flatten().filter_map(Value::as_table_mut) {
        for (key, rate) in rates.into_iter().flatten() {
            phase.entry(key).or_insert(rate.clone());
        }
    }
    base.retain(|key, _| !NOT_TAKEN.contains(&key));
    base.extend(own);
    Ok(base.to_string())
}

fn text_of(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}
