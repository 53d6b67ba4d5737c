//! Secrets, their histories and their changes, as `docs/reference/api.md` and `docs/use/agent.md` say.

use std::{collections::BTreeMap, time::SystemTime};

use super::{
    Answer, Model,
    rights::{Label, Standing},
};

#[derive(Default)]
pub struct Data {
    pub secrets: BTreeMap<(Label, String), Secret>,
    /// The app, the name, and whether it was deleted.
    pub changes: Vec<(Label, String, bool)>,
    /// One for each of those.
    pub turns: Vec<Turn>,
    /// Versions, each with how many changes there were by then.
    pub marks: Vec<(u64, usize)>,
    /// For each owner and the app that it shares with, the last version from before the first share.
    pub mounts: BTreeMap<(Label, Label), u64>,
    /// By app and path.
    pub keys: BTreeMap<(Label, String), String>,
    pub named: BTreeMap<(Label, String), NamedKey>,
    pub has_changed_a_key: bool,
    /// Every version that was given out.
    pub versions: Vec<u64>,
    pub times: Vec<u64>,
    written: Vec<String>,
}

pub struct Turn {
    /// What a read gave before it. `None` where the nodes can't tell: at a shown secret's erasure, or if one version is kept.
    pub before: Option<Option<String>>,
    pub how: How,
    /// Only a put's or a hiding's can be learnt.
    pub time: Option<u64>,
}

#[derive(PartialEq)]
pub enum How {
    Erased,
    Destroyed,
    Otherwise,
}

#[derive(Default)]
pub struct NamedKey {
    pub rotations: u32,
    pub retired_below: u32,
    pub is_disabled: bool,
    /// Its ciphertexts, with their versions.
    pub sealed: BTreeMap<String, u32>,
}

#[derive(Default, Clone)]
pub struct Secret {
    /// Oldest first.
    pub kept: Vec<Kept>,
    /// Vault's `max_versions`.
    pub keep: Option<usize>,
}

/// A version or a time is 0 until it has been learnt.
#[derive(Clone, PartialEq)]
pub struct Kept {
    pub number: u64,
    pub version: u64,
    pub put_version: u64,
    pub written: u64,
    pub writer: String,
    /// `None` once it is destroyed.
    pub value: Option<String>,
    pub deleted: Option<u64>,
    /// The turn whose time is yet to be learnt.
    undated: Option<usize>,
}

impl Kept {
    pub fn readable(&self) -> Option<&String> {
        self.value.as_ref().filter(|_| self.deleted.is_none())
    }
}

impl Secret {
    pub fn current(&self) -> Option<&Kept> {
        self.kept.last().filter(|it| it.readable().is_some())
    }

    pub fn read(&self) -> Option<String> {
        self.current()?.value.clone()
    }

    pub fn newest_number(&self) -> u64 {
        self.kept.last().map_or(0, |it| it.number)
    }
}

impl Model {
    pub fn secret(&self, who: &Standing, asked: &str) -> Option<&Secret> {
        let (app, name) = self.rights.place(who.app, asked);
        self.data.secrets.get(&(app, name.into()))
    }

    /// Those that a listing may show, in order.
    pub fn under(&self, who: &Standing, prefix: &str) -> Vec<(String, &Secret)> {
        let all = self.data.secrets.iter();
        all.filter_map(|((app, name), it)| Some((self.rights.shown(who, prefix, (app, name))?, it)))
            .collect()
    }

    /// It keeps at least `least` versions.
    pub fn add(&mut self, who: &Standing, name: &str, value: &str, least: usize) {
        let usual = self.rights.versions.get(who.app).copied().unwrap_or(10);
        let undated = Some(self.data.turns.len());
        let secret = self.data.edit(who, name);
        let before = secret.read();
        secret.kept.push(Kept {
            number: secret.newest_number() + 1,
            version: 0,
            put_version: 0,
            written: 0,
            writer: who.instance.clone(),
            value: Some(value.into()),
            deleted: None,
            undated,
        });
        let keep = secret.keep.unwrap_or(usual).max(least);
        secret.kept.drain(..secret.kept.len().saturating_sub(keep));
        let tells = keep > 1 || secret.newest_number() == 1;
        (self.data).note(who, name, false, tells.then_some(before), How::Otherwise);
    }
}

impl Data {
    fn note(
        &mut self,
        who: &Standing,
        name: &str,
        deleted: bool,
        before: Option<Option<String>>,
        how: How,
    ) {
        self.changes.push((who.app, name.into(), deleted));
        let time = None;
        self.turns.push(Turn { before, how, time });
    }

    pub fn edit(&mut self, who: &Standing, name: &str) -> &mut Secret {
        self.written.push(name.into());
        self.secrets.entry((who.app, name.into())).or_default()
    }

    /// Says whether there was anything to erase.
    pub fn erase(&mut self, who: &Standing, name: &str) -> bool {
        let old = self.secrets.remove(&(who.app, name.into()));
        let was_there = old.is_some();
        self.written.push(name.into());
        if was_there {
            let was_hidden = old.is_some_and(|it| it.current().is_none());
            self.note(who, name, true, was_hidden.then_some(None), How::Erased);
        }
        was_there
    }

    /// Changes the versions with these numbers that are not destroyed.
    pub fn change(&mut self, who: &Standing, name: &str, numbers: &[u64], change: fn(&mut Kept)) {
        self.written.push(name.into());
        let Some(secret) = self.secrets.get_mut(&(who.app, name.into())) else {
            return;
        };
        let (existed, before) = (secret.current().is_some(), secret.read());
        let meant = secret
            .kept
            .iter_mut()
            .filter(|it| numbers.contains(&it.number));
        meant.filter(|it| it.value.is_some()).for_each(change);
        if existed != secret.current().is_some() {
            let newest = secret.kept.last_mut().unwrap();
            (newest.version, newest.undated) = (0, newest.deleted.map(|_| self.turns.len()));
            let how = (newest.value.as_ref()).map_or(How::Destroyed, |_| How::Otherwise);
            self.note(who, name, existed, Some(before), how);
        }
    }

    /// Notes a version that a write returned, from which a watch can start.
    pub fn mark(&mut self, got: &Answer) -> u64 {
        let version = got.as_ref().map_or(0, |it| it["version"].as_u64().unwrap());
        assert!(
            Some(&version) > self.versions.iter().max(),
            "{got:?} is no new version"
        );
        self.versions.push(version);
        self.marks.push((version, self.changes.len()));
        version
    }

    pub fn take_written(&mut self) -> Vec<String> {
        self.written.dedup();
        std::mem::take(&mut self.written)
    }

    /// Takes from a history what the model could not know, if it is plausible.
    pub fn learn(&mut self, app: Label, name: &str, history: &Answer) {
        let (Some(secret), Ok(history)) = (self.secrets.get_mut(&(app, name.into())), history)
        else {
            return;
        };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let told = history["versions"].as_array().unwrap();
        for (kept, told) in secret.kept.iter_mut().rev().zip(told) {
            let number = |field| told[field].as_u64().unwrap_or(0);
            if kept.version == 0 {
                kept.version = number("version");
                let is_new = kept.version > self.marks.last().map_or(0, |it| it.0);
                assert!(is_new && !self.versions.contains(&kept.version), "{told}");
                self.versions.push(kept.version);
            }
            if kept.put_version == 0 {
                kept.put_version = kept.version;
            }
            let times = [
                (Some(&mut kept.written), "written"),
                (kept.deleted.as_mut(), "deleted"),
            ];
            for (time, field) in times {
                if let Some(time @ 0) = time {
                    *time = number(field);
                    assert!(time.abs_diff(now) < 60, "{told}");
                    self.times.push(*time);
                    if let Some(turn) = kept.undated.take() {
                        self.turns[turn].time = Some(*time);
                    }
                }
            }
        }
    }
}
