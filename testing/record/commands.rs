//! Writes down a registry command as `compatibility.rs` replays it.
//!
//! `run.py` copies this into a scratch copy of `kedge-registry`. No release has it.

use std::{cell::Cell, collections::BTreeSet};

use kedge_consensus::StateMachine;
use kedge_core::{
    format::Format,
    ids::Hash,
    recording::{MAX_BYTES, deciding_rules, features::Features, hex, is_familiar, keep},
    wire,
};

use super::{Command, State};

thread_local! {
    static IS_REPLAYING: Cell<bool> = const { Cell::new(false) };
}

pub fn record(state: &State, command: &[u8]) {
    if !IS_REPLAYING.replace(true) {
        replay(state, command);
        IS_REPLAYING.set(false);
    }
}

/// For one that its replica may refuse before the log does. The log must refuse it too.
pub fn offered(state: &State, command: Command) {
    record(state, &wire::encode(&command));
}

fn replay(state: &State, command: &[u8]) -> Option<()> {
    let before = Some(state.snapshot()).filter(|it| it.len() + command.len() <= 10 * MAX_BYTES)?;
    if State::is_routine(command) && is_familiar(command, [command.len(), before.len() / 8]) {
        return None;
    }
    let decoded = Features::of(&wire::decode::<Command>(command).ok()?);
    let (after, rules) = deciding_rules(|| {
        let mut copy: State = wire::decode(&before).unwrap();
        copy.index_records();
        copy.apply(command);
        copy.snapshot()
    });
    let next: State = wire::decode(&after).unwrap();
    // An emptied registry has its cluster's first format until it has recovered.
    if next.view.format != Format::NEWEST && state.is_open() {
        return None;
    }
    let is_name = |of: &&(&str, &str)| ["Command", "Action"].contains(&of.0);
    let name = Vec::from_iter(decoded.variants.iter().filter(is_name).map(|it| it.1)).join("+");
    let effect = match (before == after, state.view.epoch == next.view.epoch) {
        (true, _) => "nothing",
        (_, true) => "state",
        _ => "view",
    };
    let name = format!("{name}/changes-{effect}");
    let (old, new) = (Features::of(state), Features::of(&next));
    let is_shut = if state.is_open() { "open" } else { "shut" };
    let mut features = BTreeSet::from([format!("{name} {is_shut} {}", state.view.format)]);
    features.extend(old.names().map(|it| format!("state {it}")));
    features.extend(decoded.names().map(|it| format!("command {it}")));
    features.extend(rules.iter().map(|it| format!("{name} rule {it}")));
    features.extend(rules.iter().map(|it| format!("rule {it}")));
    let changed = (new.contents.iter()).filter(|it| old.contents.get(it.0).unwrap_or(&0) != it.1);
    for ((of, field), _) in changed {
        features.insert(format!("changes {of}.{field}"));
        if ["State", "View", "Policy", "Descent", "Recovery"].contains(of) {
            features.insert(format!("{name} changes {of}.{field}"));
        }
    }
    // The admin log's words are hashed, so each kind of sentence counts.
    for sentence in new.sentences.difference(&old.sentences) {
        let is_word = |it: &&str| it.bytes().all(|it| it.is_ascii_lowercase());
        let words = Vec::from_iter(sentence.split(' ').filter(is_word).take(6));
        features.insert(format!("says {}", words.join(" ")));
    }
    // A large state is worth keeping only for a rule that no small one reaches.
    if before.len() + command.len() > MAX_BYTES {
        features.retain(|it| it.starts_with("rule "));
    }
    let after = Hash::of_bytes(&after).to_string();
    let words = [&*name, &hex(&before), &hex(command), &after];
    keep("commands", features, &words);
    Some(())
}
