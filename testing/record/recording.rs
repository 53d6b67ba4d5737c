//! Writes down each message and command that has a feature which its process has not met before.
//!
//! `run.py` copies this into a scratch copy of `kedge-core`. No release has it.

pub mod features;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::Write,
    sync::Mutex,
};

use features::Features;
use serde::Serialize;

use crate::format::Format;

/// Built in, since some tests start servers with an empty environment.
const POOL: &str = env!("KEDGE_POOL");
pub const MAX_BYTES: usize = 20_000;

/// Also keeps a line that has a known feature in half the bytes.
pub fn keep(list: &str, features: BTreeSet<String>, words: &[&str]) {
    static SMALLEST: Mutex<BTreeMap<String, usize>> = Mutex::new(BTreeMap::new());
    let (mut smallest, size) = (SMALLEST.lock().unwrap(), words.concat().len());
    let is_new = |it| smallest.get(it).is_none_or(|&known| size * 2 < known);
    if !features.iter().any(is_new) {
        return;
    }
    for feature in &features {
        let known = smallest.entry(feature.clone()).or_insert(size);
        *known = size.min(*known);
    }
    let features = Vec::from_iter(features).join("\t");
    let line = format!("{}\t{features}\t.\n", words.join(" "));
    let path = format!("{POOL}/{list}-{}", std::process::id());
    // Some tests leave a server no right or room to write.
    if let Ok(mut file) = File::options().create(true).append(true).open(path) {
        file.write_all(line.as_bytes()).ok();
    }
}

/// Listing features is slow, so only the first few values that look alike are listed.
pub fn is_familiar(start: &[u8], lengths: [usize; 2]) -> bool {
    thread_local! {
        static MET: RefCell<HashMap<([u8; 2], [usize; 2]), u32>> = RefCell::default();
    }
    let start = start.first_chunk().copied().unwrap_or_default();
    MET.with_borrow_mut(|met| {
        let times = met.entry((start, lengths)).or_default();
        *times += 1;
        *times > 4
    })
}

pub fn message<T: Serialize + ?Sized>(value: &T, bytes: &[u8]) {
    let name = std::any::type_name::<T>().trim_start_matches('&');
    if bytes.len() <= MAX_BYTES
        && name.contains("kedge_")
        && !is_familiar(bytes, [bytes.len(), name.as_ptr().addr()])
    {
        let kind = name.replace(' ', "");
        let features = Features::of(value);
        let names = features.names().chain([format!("format {}", bytes[0])]);
        let names = names.map(|it| format!("{kind} {it}")).collect();
        keep("messages", names, &[&kind, &hex::encode(bytes)]);
    }
}

thread_local! {
    static REACHED: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
    static SWITCHED_OFF: Cell<&'static str> = const { Cell::new("") };
}

/// Stands for the newest format in a rule that compares the view's format with it.
pub fn newest(rule: &'static str) -> Format {
    REACHED.with_borrow_mut(|it| it.insert(rule));
    Format(Format::NEWEST.0 + u8::from(SWITCHED_OFF.get() == rule))
}

/// The result of `work`, and the rules of the newest format without which it would be another.
pub fn deciding_rules(work: impl Fn() -> Vec<u8>) -> (Vec<u8>, Vec<&'static str>) {
    REACHED.take();
    let result = work();
    let decides = |rule: &&'static str| {
        SWITCHED_OFF.set(rule);
        let other = work();
        SWITCHED_OFF.set("");
        other != result
    };
    let rules = REACHED.take().into_iter().filter(decides).collect();
    (result, rules)
}

pub fn hex(bytes: &[u8]) -> String {
    hex::encode(bytes)
}
