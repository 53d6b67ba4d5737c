//! `kedge audit export`: every node's trail and the admin log, checked, as JSON lines.
//!
//! The cursor is saved only after the lines that it covers are written, so none is ever skipped.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, BufWriter, StdoutLock, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Args;
use kedge_audit::{Chain, Entry, Event, Folder, Problem};
use kedge_core::{
    audit::{AuditHead, AuditKey, Verb},
    branches::Branches,
    error::Code,
    format::Format,
    ids::{NodeId, Nonce},
};
use kedge_registry::admin::{Leavers, Member, Members, Trail};
use kedge_server::files;
use rustix::{fs::FileType, io::Errno};
use serde_json::{Value, json};

use super::{
    cursor::{Cursor, Place},
    fetching::{Fetched, Fetcher, has_slot},
    keyring::Keyring,
};
use crate::{
    exit,
    operator::{Operator, Registry, admins, tenures},
    report::{Report, one_line, timestamp},
};

/// A node reports a head before its disk has the batch.
const DISK_PATIENCE: Duration = Duration::from_secs(10);
const DISK_PAUSE: Duration = Duration::from_millis(500);
/// From when a node hears that its steward lacks a write's record until its own disk has that.
const RECORDED_WITHIN: Duration = Duration::from_secs(2);
/// After its removal, a node has made its last record and handed that over.
const HANDED_WITHIN_MS: u64 = 60_000;
/// A cursor can have megabytes.
const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Export {
    /// Leave out what is older: a time such as 2027-01-05T00:00:00Z, or an age such as 24h. A cursor keeps that of its first run
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: Option<u64>,
    /// Go on from where the last run with this file stopped, and note the new place in it
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
}

struct Run {
    cursor: Cursor,
    /// For the trail in hand.
    since_ms: u64,
    /// When the cursor is due, if lines have been written since it was saved.
    save_at: Option<Instant>,
    out: BufWriter<StdoutLock<'static>>,
    gaps: BTreeSet<String>,
    has_kills: bool,
}

struct Files {
    folder: Folder,
    keys: Vec<AuditKey>,
}

impl Export {
    pub fn run(self, operator: &Operator) -> Result<Report> {
        let cluster = operator.trust().cluster();
        let cursor = Cursor::load(self.cursor.as_deref(), cluster)?;
        let first_since = cursor.as_ref().map_or(self.since, Cursor::since_ms);
        let mut run = Run {
            // Whatever came after the cursor's place is due, however long the pause was.
            since_ms: self.since.filter(|_| cursor.is_none()).unwrap_or(0),
            save_at: None,
            cursor: cursor.unwrap_or_else(|| Cursor {
                cluster,
                ..Cursor::default()
            }),
            out: BufWriter::new(io::stdout().lock()),
            gaps: BTreeSet::new(),
            has_kills: false,
        };
        if ends_in_a_torn_line() {
            writeln!(run.out)?;
        }
        let registry = Registry::connect(operator)?;
        let members = registry.members()?;
        let earlier = run.cursor.branches.clone();
        run.follow(&members.branches)?;
        run.actions(&registry)?;
        let mut silent = BTreeSet::new();
        // The heads come first, so that a running node's files will soon be ahead of them.
        let awaited = run.cursor.trails.iter().filter(|it| it.1.was_silent);
        let nodes = (members.nodes.iter().map(|it| it.node)).chain(awaited.map(|it| *it.0));
        let keyring = Keyring::new(&registry, members.format);
        let mut trails = keyring.trails(nodes.chain(members.absent.iter().copied()))?;
        // Asked again, or a node that has joined meanwhile would seem to have left.
        let (branches, members) = (members.branches, registry.members()?);
        let mut remembered = BTreeSet::new();
        if members.format >= Format::V7 {
            remembered = run.tenures(&registry)?;
        }
        let mut fetcher = Fetcher::new(operator, &registry, &keyring, &members);
        trails.extend(fetcher.trails_besides(&trails)?);
        let written_by = Instant::now() + DISK_PATIENCE;
        let since_ms = std::mem::replace(&mut run.since_ms, first_since.unwrap_or(0));
        run.forgotten_trails(&registry, &members, &trails)?;
        if members.format >= Format::V8 {
            let leavers = registry.leavers()?;
            // A steward that is silent may have theirs.
            let all = fetcher.has_heard_all().then_some(&trails[..]);
            run.forgotten_leavers(&leavers, (&members, &earlier), all)?;
            remembered.extend(leavers.nodes);
        }
        for trail in &trails {
            let place = run.cursor.trails.entry(trail.node).or_default();
            place.since_ms = first_since.map(|it| it.min(members.time_ms));
            // † Or one trail would reach further back than the others, and `unused` take that for all.
            run.since_ms = first_since.filter(|_| !place.was_read).unwrap_or(0);
            if trail.ended_ms.is_some_and(|it| it < run.since_ms) {
                (run.cursor.cut).extend(trail.heads.iter().map(|it| (it.chain, it.records)));
            }
            let member = members.nodes.iter().find(|it| it.node == trail.node);
            let why = match member {
                Some(it) => run.of_member(&fetcher, it, trail, written_by)?,
                None => None,
            };
            let why = match member.is_some() && why.is_none() {
                true => None,
                false => run.of_absent(&fetcher, trail, &members, why)?,
            };
            if let Some(why) = &why {
                eprintln!(
                    "kedge: node {} gave no trail: {}",
                    trail.node,
                    one_line(why)
                );
                silent.insert(trail.node);
            }
            run.note_silence(trail.node, why.as_deref(), &members)?;
            if member.is_none() && why.is_none() {
                run.note_departure(&fetcher, trail, &members)?;
            }
            if run.save_at.is_some_and(|it| it <= Instant::now()) {
                run.save(self.cursor.as_deref())?;
            }
        }
        if silent.is_empty() && fetcher.has_heard_all() {
            remembered.extend(trails.iter().map(|it| it.node));
            remembered.extend(members.lineup.iter().flat_map(|it| &it.banned));
            run.cursor.keep_to(&remembered);
        }
        if silent.is_empty() {
            run.since_ms = since_ms;
            run.unrecorded_writes(&fetcher, &members, &trails)?;
        }
        // The registry may have started cold meanwhile, and the last versions be of its new branch.
        if let Ok(now) = registry.members()
            && now.branches.0.starts_with(&branches.0)
        {
            run.cursor.branches = now.branches;
        }
        run.save(self.cursor.as_deref())?;
        if !run.gaps.is_empty() {
            eprintln!("kedge: the trail has gaps; the lines whose event is \"gap\" name them");
        }
        if run.has_kills {
            eprintln!(
                "kedge: a killed node's last reads may have no record; the lines whose event is \"unclosed\" say when"
            );
        }
        Ok(Report::silent(match (run.gaps.len(), silent.len()) {
            (0, 0) if run.has_kills => exit::NOT_FOUND,
            (0, 0) => 0,
            (0, _) => exit::UNAVAILABLE,
            _ => 1,
        }))
    }
}

/// To be read as far as the heads with which the export began.
fn files_of(
    keyring: &Keyring<'_>,
    trail: &Trail,
    fetched: &Fetched,
    since_ms: u64,
) -> Result<Files> {
    let mut folder = Folder::default();
    folder.since_ms = since_ms;
    (fetched.folders.iter()).try_for_each(|it| folder.add(it.path()))?;
    let keys = keyring.unlock(trail.node, &mut folder)?;
    if !fetched.kept.is_empty() {
        // A chain that has begun since had no records then.
        (keyring.trail(trail.node)?.heads.iter()).for_each(|head| folder.limit(head.chain, 0));
        (trail.heads.iter()).for_each(|head| folder.limit(head.chain, head.records));
    }
    Ok(Files { folder, keys })
}

/// Whether standard output is a file that a full disk or a kill has left in mid-line.
fn ends_in_a_torn_line() -> bool {
    let read_last = || {
        let found = rustix::fs::fstat(io::stdout()).ok()?;
        let end = u64::try_from(found.st_size).ok()?.checked_sub(1)?;
        FileType::from_raw_mode(found.st_mode)
            .is_file()
            .then_some(())?;
        let mut last = [0];
        File::open("/dev/stdout")
            .ok()?
            .read_exact_at(&mut last, end)
            .ok()?;
        Some(last)
    };
    read_last().is_some_and(|last| last != *b"\n")
}

impl Run {
    /// After a rollback of every machine, new writes have versions that would pass for shown.
    fn follow(&mut self, branches: &Branches) -> Result<()> {
        let cursor = &mut self.cursor;
        let shown = cursor.writes.span().map(|it| *it.end());
        let highest = shown.max(cursor.ahead.last().copied()).unwrap_or(0);
        let earlier = std::mem::replace(&mut cursor.branches, branches.clone());
        let Some(version) = branches.repeats_above(&earlier, highest) else {
            return Ok(());
        };
        cursor.writes.forget_above(version);
        cursor.ahead.retain(|&it| it <= version);
        cursor.unrecorded = cursor.unrecorded.min(version);
        self.gap(json!({"detail": format!("the cluster has gone back: the writes shown after version {version} may be lost, and others have their versions")}))
    }

    /// Returns why it gave no trail, if so.
    fn of_member(
        &mut self,
        fetcher: &Fetcher<'_>,
        member: &Member,
        trail: &Trail,
        written_by: Instant,
    ) -> Result<Option<String>> {
        loop {
            let may_wait = Instant::now() < written_by;
            let seen = self
                .cursor
                .trails
                .entry(trail.node)
                .or_default()
                .seen
                .clone();
            let mut fetched = match fetcher.own(member, &seen, self.since_ms)? {
                Ok(fetched) => fetched,
                Err(why) => return Ok(Some(why)),
            };
            let mut files = files_of(fetcher.keyring, trail, &fetched, self.since_ms)?;
            // It may have left, and returned with an empty disk.
            if fetcher.has_copies(trail.node) && self.lacks_an_end(trail, &files)? {
                let copies = fetcher.copies(trail.node, &seen)?;
                fetched.folders.extend(copies.folders);
                fetched.kept.extend(copies.kept);
                files = files_of(fetcher.keyring, trail, &fetched, self.since_ms)?;
            }
            let place = self.cursor.trails.entry(trail.node).or_default();
            place.seen.kept.clone_from(&fetched.kept);
            if self.trail(trail, &files, may_wait)? {
                self.cursor.trails.entry(trail.node).or_default().was_read = true;
                return Ok(None);
            }
            thread::sleep(DISK_PAUSE);
        }
    }

    /// Reads what its stewards have. Returns why more may yet come, if so. `failure` is a member's own.
    fn of_absent(
        &mut self,
        fetcher: &Fetcher<'_>,
        trail @ Trail { node, .. }: &Trail,
        members: &Members,
        failure: Option<String>,
    ) -> Result<Option<String>> {
        let place = self.cursor.trails.entry(*node).or_default();
        let (was_silent, read_end) = (place.was_silent, place.ended_ms);
        let copied = fetcher.copied_bytes(*node);
        let is_measured = !place.copied.is_empty();
        // † A node that was removed while it ran goes on handing over.
        let has_changed =
            is_measured && copied.iter().any(|it| place.copied.get(it.0) != Some(it.1));
        let has_more = was_silent || self.has_unread(trail);
        // † A node can leave before the registry has heard of its last records.
        let is_new_end = (trail.ended_ms).map_or(!is_measured, |it| {
            it >= self.since_ms && Some(it) != read_end
        });
        let is_due = is_new_end || has_changed || (has_more && !is_measured);
        let mut fetched = match is_due {
            true => fetcher.copies(*node, &self.cursor.trails[node].seen)?,
            false => Fetched::default(),
        };
        let has_failed = fetched.may_be_partial;
        fetched.may_be_partial |= (has_more || is_new_end) && fetcher.may_miss_copies(*node);
        let absent = members
            .absent
            .contains(node)
            .then_some("no process has its slot");
        let with_a_slot = failure.or(absent.map(String::from));
        let dropped = members.dropped.contains(node).then_some(
            "it was dropped for its silence; if it is gone for good, run `kedge node remove` with that id",
        );
        // † A gap is reported once, and the records in it are not asked for again.
        let unheard = (fetched.may_be_partial)
            .then_some("it has left, and a node that may keep its trail does not answer");
        let without = dropped.filter(|_| has_more).or(unheard);
        let may_wait = with_a_slot.is_some() || without.is_some();
        let files = files_of(fetcher.keyring, trail, &fetched, self.since_ms)?;
        let is_read = !may_wait
            || (is_measured && !is_due)
            || (!fetched.folders.is_empty() && !self.has_hole(trail, &files)?);
        if is_read {
            let place = self.cursor.trails.entry(*node).or_default();
            place.seen.kept.extend(&fetched.kept);
            // What is left of a kept file is for the next run.
            let is_whole = fetched.kept.is_empty() || !may_wait;
            place
                .copied
                .extend(copied.into_iter().filter(|_| is_whole && !has_failed));
            self.trail(trail, &files, may_wait)?;
        }
        let is_over = is_read && !fetched.may_be_partial && !self.has_unread(trail);
        let why = with_a_slot.or(without.filter(|_| !is_over).map(String::from));
        // Before format 8 no steward says that its copy has grown.
        let may_grow = members.format == Format::V7
            && (trail.ended_ms).is_some_and(|it| members.time_ms < it + HANDED_WITHIN_MS);
        if why.is_none() && !may_grow {
            self.cursor.trails.entry(*node).or_default().ended_ms = trail.ended_ms;
        }
        Ok(why)
    }

    /// Whether the registry knows of records that were neither read nor reported as lost, or a chain is open.
    fn has_unread(&self, trail: &Trail) -> bool {
        let place = &self.cursor.trails[&trail.node];
        let is_unread = |head: &AuditHead| {
            let read = place.seen.chains.get(&head.chain);
            let reported = self.cursor.cut.get(&head.chain).copied();
            read.map(|it| it.records).max(reported) < Some(head.records)
        };
        trail.heads.iter().any(is_unread) || !place.left_open(trail).is_empty()
    }

    /// Whether reading these files would pass over records that other files may have.
    fn has_hole(&self, trail: &Trail, files: &Files) -> Result<bool> {
        let chains = self.preview(trail, files)?;
        let mut problems = chains.iter().flat_map(|it| &it.problems);
        Ok(problems.any(|it| matches!(it, Problem::Missing { .. } | Problem::Damaged { .. })))
    }

    /// Whether these files end before a head, or leave an earlier boot open: the registry may not have heard its end.
    fn lacks_an_end(&self, trail: &Trail, files: &Files) -> Result<bool> {
        let open = &self.cursor.trails[&trail.node].open;
        let latest = trail.heads.last().map(|it| it.chain);
        let is_cut = |it: &Problem| matches!(it, Problem::Cut { .. } | Problem::Short { .. });
        Ok(self.preview(trail, files)?.iter().any(|it| {
            it.problems.iter().any(is_cut)
                || (open.contains(&it.chain) && !it.closed && Some(it.chain) != latest)
        }))
    }

    /// What reading these files would find, with no line shown.
    fn preview(&self, trail: &Trail, files: &Files) -> io::Result<Vec<Chain>> {
        let from = self.cursor.trails[&trail.node].seen.chains.values();
        files
            .folder
            .read_after(from.copied(), trail.node, &files.keys, &trail.heads, |_| {})
    }

    /// When each machine got the master secret, and lost its right to that. Returns those machines.
    fn tenures(&mut self, registry: &Registry) -> Result<BTreeSet<NodeId>> {
        let mut nodes = BTreeSet::new();
        for it in registry.tenures()?.list {
            nodes.insert(it.node);
            let began = (
                it.from_ms,
                "node_joined",
                format!("on the word of {}", tenures::word_for(&it)),
            );
            let ended = it.until_ms.zip(it.end);
            let ended =
                ended.map(|(time_ms, end)| (time_ms, "node_left", tenures::ending(end).into()));
            for (step, (time_ms, event, detail)) in (0..).zip([began].into_iter().chain(ended)) {
                let shown = &mut self.cursor.trails.entry(it.node).or_default().tenure;
                let is_new = *shown < Some((it.from_ms, step));
                *shown = Some((it.from_ms, step)).max(*shown);
                if is_new && time_ms >= self.since_ms {
                    self.line(&json!({
                        "time": timestamp(time_ms), "event": event, "node": it.node, "region": it.region,
                        "issuer": it.issuer, "signers": it.admins, "detail": detail,
                    }))?;
                }
            }
        }
        Ok(nodes)
    }

    /// Those of revoked nodes, whose revocations a recovery has kept although the registry had lost them.
    fn forgotten_trails(
        &mut self,
        registry: &Registry,
        members: &Members,
        trails: &[Trail],
    ) -> Result<()> {
        let last = members.branches.0.iter().rfind(|it| it.is_recovery());
        let Some(recovered_ms) = last.map(|it| it.began_ms) else {
            return Ok(());
        };
        let known = BTreeSet::from_iter(trails.iter().map(|it| it.node));
        let is_settled =
            |node| (self.cursor.trails.get(node)).is_some_and(|it| it.ended_ms.is_some());
        let revoked = members.lineup.iter().flat_map(|it| &it.banned);
        let mut unknown =
            Vec::from_iter(revoked.filter(|it| !known.contains(it) && !is_settled(*it)));
        unknown.retain(|it| !members.roots.former_replicas.contains(it));
        if unknown.is_empty() {
            return Ok(());
        }
        let log = admins::actions_from(registry, 1)?;
        for node in unknown {
            self.cursor.trails.entry(*node).or_default().ended_ms = Some(recovered_ms);
            // † Only a registry that has seen the revocation knows that there was no trail.
            let is_seen = log
                .iter()
                .any(|it| it.description.contains(&node.to_string()));
            if !is_seen && recovered_ms >= self.since_ms {
                let why = "it is revoked, and since a recovery the registry knows nothing of its trail; read its files with `kedge audit find`";
                self.gap(json!({"node": node, "detail": why}))?;
            }
        }
        Ok(())
    }

    /// The same for those that left in another way. `earlier` are the last export's branches.
    fn forgotten_leavers(
        &mut self,
        leavers: &Leavers,
        (members, earlier): (&Members, &Branches),
        trails: Option<&[Trail]>,
    ) -> Result<()> {
        let last = members.branches.0.iter().rfind(|it| it.is_recovery());
        let Some(last) = last.filter(|it| it.began_ms >= self.since_ms) else {
            return Ok(());
        };
        if leavers.may_lack_some && !earlier.0.contains(last) {
            self.gap(json!({"detail": "since a recovery the registry does not know all the nodes that have left, so their trails may be missing"}))?;
        }
        let Some(known) = trails.map(|all| BTreeSet::from_iter(all.iter().map(|it| it.node)))
        else {
            return Ok(());
        };
        for node in leavers.nodes.difference(&known) {
            let ended_ms = &mut self.cursor.trails.entry(*node).or_default().ended_ms;
            if ended_ms.is_none() {
                *ended_ms = Some(last.began_ms);
                let why = "it has left, and since a recovery the registry knows nothing of its trail; read its files with `kedge audit find`";
                self.gap(json!({"node": node, "detail": why}))?;
            }
        }
        Ok(())
    }

    /// † Whoever reads the lines later sees neither the exit code nor standard error.
    fn note_silence(&mut self, node: NodeId, why: Option<&str>, members: &Members) -> Result<()> {
        let place = self.cursor.trails.entry(node).or_default();
        let was_silent = std::mem::replace(&mut place.was_silent, why.is_some());
        let event = match why {
            Some(_) => "silent",
            None if was_silent => "caught_up",
            None => return Ok(()),
        };
        self.line(&json!({"time": timestamp(members.time_ms), "event": event, "node": node, "detail": why}))
    }

    fn note_departure(
        &mut self,
        fetcher: &Fetcher<'_>,
        trail: &Trail,
        members: &Members,
    ) -> Result<()> {
        let place = self.cursor.trails.entry(trail.node).or_default();
        let mut open = place.left_open(trail);
        place.open.clear();
        let is_new = |chain: &Nonce| trail.heads.iter().all(|it| it.chain != *chain);
        // † It may have returned since the export began, and still be adding to that chain.
        if open.iter().any(is_new)
            && (has_slot(&fetcher.registry.members()?, trail.node)
                || fetcher.keyring.trail(trail.node)?.ended_ms != trail.ended_ms)
        {
            place.open.extend(open.extract_if(.., is_new));
        }
        let time_ms = trail.ended_ms.unwrap_or(members.time_ms);
        (open.into_iter()).try_for_each(|chain| self.unclosed(trail.node, chain, time_ms))
    }

    /// † A boot that was over by then may have answered reads that it never sealed.
    fn unclosed(&mut self, node: NodeId, chain: Nonce, time_ms: u64) -> Result<()> {
        if time_ms < self.since_ms {
            return Ok(());
        }
        self.has_kills = true;
        let why = "it was killed or cut off before this time, so its last reads may have no record";
        self.line(&json!({"time": timestamp(time_ms), "event": "unclosed", "node": node, "chain": chain, "detail": why}))
    }

    fn actions(&mut self, registry: &Registry) -> Result<()> {
        let last = self.cursor.actions;
        let mut records = admins::actions_from(registry, last)?;
        if records
            .first()
            .is_some_and(|it| it.hash() == self.cursor.action)
        {
            records.remove(0);
        } else if last > 0 {
            // A recovery gives the numbers of lost actions to new ones.
            self.gap(json!({"detail": format!("the admin log has lost action {last}, and is shown again from its start")}))?;
            (records, self.cursor.actions) = (admins::actions_from(registry, 1)?, 0);
        }
        for record in records {
            (self.cursor.actions, self.cursor.action) = (record.number, record.hash());
            if record.time_ms >= self.since_ms {
                self.line(&json!({
                    "time": timestamp(record.time_ms),
                    "event": "admin",
                    "number": record.number,
                    "signers": record.signers,
                    "detail": record.description,
                    "result": record.refusal.as_deref().unwrap_or("ok"),
                }))?;
            }
        }
        Ok(())
    }

    /// False if it `may_wait` for a chain's end, which the node's disk does not have yet.
    fn trail(
        &mut self,
        Trail { node, heads, .. }: &Trail,
        Files { folder, keys }: &Files,
        may_wait: bool,
    ) -> Result<bool> {
        let (mut is_settled, mut written) = (true, Ok(()));
        let from = self.cursor.trails[node].seen.chains.clone();
        let chains = folder.read_after(from.into_values(), *node, keys, heads, |entry| {
            let (is_new, record) = (self.is_new(&entry), &entry.record);
            if (is_new || !record.request_id.is_empty())
                && record.time_ms >= self.since_ms
                && written.is_ok()
            {
                let mut line = describe(&entry);
                // The write has been shown by a copy, which lacks the id.
                if !is_new {
                    line["event"] = "write_id".into();
                }
                written = self.line(&line);
            }
        })?;
        written?;
        for Chain {
            chain,
            end,
            problems,
            unfinished,
            passed_version,
            closed,
            followed_ms,
            ..
        } in chains
        {
            self.cursor.unrecorded = passed_version.max(self.cursor.unrecorded);
            let Place { seen, open, .. } = self.cursor.trails.entry(*node).or_default();
            let earlier = seen.chains.insert(chain, end);
            let has_grown = earlier != Some(end) && end.records > 0;
            // † A node serves once its first batch is anchored, although that may hold no record.
            let is_bare = |it: &AuditHead| (it.chain, it.batches, it.records) == (chain, 1, 0);
            let has_begun = earlier.is_none() && (end.batches > 0 || heads.iter().any(is_bare));
            seen.kept.retain(|it| !unfinished.contains(it));
            if closed {
                open.remove(&chain);
            } else if has_grown || has_begun {
                open.insert(chain);
            }
            if let Some(time_ms) = followed_ms.filter(|_| open.remove(&chain)) {
                self.unclosed(*node, chain, time_ms)?;
            }
            let torn = self.cursor.torn.get(&chain).copied();
            for problem in problems {
                // It may yet be found, so the chain's place stays before it.
                if let Problem::Cut { last, .. } | Problem::Short { last, .. } = problem {
                    let is_new = self.cursor.cut.get(&chain) != Some(&last);
                    is_settled &= !(is_new && may_wait);
                    if !is_new || may_wait {
                        continue;
                    }
                    self.cursor.cut.insert(chain, last);
                }
                let detail = match problem {
                    Problem::Damaged { after, .. } if Some(after) == torn => continue,
                    Problem::Damaged { file, after, .. } => {
                        if after == end.batches {
                            self.cursor.torn.insert(chain, after);
                        }
                        // The folder and the offset are those of the fetched part.
                        let name = file.file_name().unwrap_or_default();
                        format!("{name:?} is altered or damaged")
                    }
                    problem => problem.to_string(),
                };
                self.gap(json!({"node": node, "chain": chain, "detail": detail}))?;
            }
        }
        Ok(is_settled)
    }

    fn is_new(&mut self, Entry { record, .. }: &Entry<'_>) -> bool {
        let Cursor { writes, ahead, .. } = &mut self.cursor;
        let is_new = match (record.write(), &record.event) {
            (Some((.., version @ 1..)), _) => !writes.has(version) && ahead.insert(version),
            (_, event) => !matches!(event, Event::Applied { .. }),
        };
        writes.note(record);
        if let Some((.., version)) = record.write().filter(|it| writes.has(it.2)) {
            ahead.remove(&version);
        }
        is_new
    }

    fn unrecorded_writes(
        &mut self,
        fetcher: &Fetcher<'_>,
        members: &Members,
        trails: &[Trail],
    ) -> Result<()> {
        let reported = self.cursor.unrecorded;
        let last = self.cursor.writes.gaps().last().map(|it| *it.end());
        let Some(last) = last.filter(|it| *it > reported) else {
            return Ok(());
        };
        // A trail that was read late can have later writes, without those that its steward recorded meanwhile.
        thread::sleep(RECORDED_WITHIN);
        for trail in trails {
            if let Some(member) = members.nodes.iter().find(|it| it.node == trail.node) {
                let now = Instant::now();
                if (self.of_member(fetcher, member, trail, now)?).is_some() {
                    return Ok(());
                }
            }
        }
        let is_due = |it: &RangeInclusive<u64>| *it.end() > reported && *it.start() <= last;
        for gap in Vec::from_iter(self.cursor.writes.gaps().filter(is_due)) {
            let (first, last) = gap.into_inner();
            self.cursor.unrecorded = last;
            self.gap(json!({"detail": format!("versions {first} to {last} have no record from a block")}))?;
        }
        Ok(())
    }

    fn gap(&mut self, mut line: Value) -> Result<()> {
        line["event"] = "gap".into();
        match self.gaps.insert(line.to_string()) {
            true => self.line(&line),
            false => Ok(()),
        }
    }

    fn line(&mut self, line: &Value) -> Result<()> {
        (self.save_at).get_or_insert_with(|| Instant::now() + SAVE_EVERY);
        writeln!(self.out, "{line}").context("cannot write to standard output")
    }

    fn save(&mut self, path: Option<&Path>) -> Result<()> {
        self.out
            .flush()
            .context("cannot write to standard output")?;
        self.save_at = None;
        let Some(path) = path else { return Ok(()) };
        match rustix::fs::fsync(self.out.get_ref()) {
            // A pipe or a terminal has nothing to sync.
            Err(Errno::INVAL | Errno::NOTSUP) => {}
            synced => synced.context("cannot save standard output, so the cursor stays")?,
        }
        files::write_private(path, &serde_json::to_vec(&self.cursor)?)
    }
}

pub(super) fn parse_since(text: &str) -> Result<u64> {
    let time = match kedge_core::clock::parse_duration(text) {
        Ok(age) => SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH),
        Err(_) => kedge_core::clock::parse_time_or_utc(text)
            .ok()
            .context("expected a time such as 2027-01-05T00:00:00Z, or an age such as 24h")?,
    };
    let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(since.as_millis().try_into()?)
}

pub(super) fn describe(
    Entry {
        node,
        chain,
        number,
        record,
        is_unanchored,
    }: &Entry<'_>,
) -> Value {
    let versioned = |event, name, version: Result<u64, Code>| {
        (event, Some(name), version.err(), json!(version.ok()))
    };
    let refused = |event, from, why| {
        let detail = json!(format!("from {from}: {why}"));
        (event, None, Some(Code::Forbidden), detail)
    };
    let (event, name, failure, detail) = match record.event {
        Event::Put { name, version } => versioned("put", name, version),
        Event::Delete { name, version } => versioned("delete", name, version),
        Event::Get { name, version } => versioned("get", name, version),
        Event::Applied { write, .. } => match write {
            Some((Verb::Put, name, version)) => versioned("put", name, Ok(version)),
            Some((Verb::Delete, name, version)) => versioned("delete", name, Ok(version)),
            Some((Verb::Key(change), name, version)) => versioned(change.into(), name, Ok(version)),
            None => ("upkeep", None, None, Value::Null),
        },
        Event::KeyChanged {
            change,
            name,
            version,
        } => versioned(change.into(), name, version),
        Event::KeyUsed {
            op,
            name,
            version,
            count,
            is_leased,
        } => {
            let mut detail = json!({"version": version.ok(), "count": count});
            if is_leased {
                detail["leased"] = true.into();
            }
            (op.into(), Some(name), version.err(), detail)
        }
        Event::Follows(head) => ("follows", None, None, json!(head.chain)),
        Event::List { prefix } => ("list", Some(prefix), None, Value::Null),
        Event::Watch { prefix } => ("watch", Some(prefix), None, Value::Null),
        Event::Derives { keys } => ("derive", None, None, json!(keys)),
        Event::Denied { request, why, name } => (
            request,
            Some(name).filter(|it| !it.is_empty()),
            Some(Code::Forbidden),
            json!(why),
        ),
        Event::Certified { from, is_renewal } => {
            let event = if is_renewal { "renew" } else { "login" };
            (event, None, None, json!(format!("from {from}")))
        }
        Event::PetitionRefused { from, why } => refused("login", from, why),
        Event::CertificateRefused { from, why } => refused("connect", from, why),
        Event::TokenRefused { from, why } => refused("vault", from, why),
        Event::LoggedOut => ("logout", None, None, Value::Null),
    };
    let mut line = json!({
        "time": timestamp(record.time_ms),
        "node": node,
        "chain": chain,
        "number": number,
        "from_block": record.is_copy(),
        "app": record.app,
        "instance": record.instance,
        "event": event,
        "name": name,
        "result": failure.map_or(json!("ok"), |code| json!(code)),
        "detail": detail,
        "request_id": Some(record.request_id).filter(|it| !it.is_empty()),
    });
    if *is_unanchored {
        line["unanchored"] = true.into();
    }
    line
}
