//! A replica's side of its talk with the witnesses: it tells them the news, and says what they have confirmed.
//!
//! A commit does not wait for them. Only the answers to writes and orders do, so all else goes on while they are down.

mod cover;
mod forecast;
mod records;
mod relay;
mod report;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use cover::Cover;
use forecast::Forecast;
use kedge_consensus::Position;
use kedge_core::{
    format::Format,
    ids::IncarnationId,
    session::{ToNode, Witnessed},
    witnesses::{Edition, Witness, WitnessId},
};
use kedge_witness::{Claim, Note, Rank, Record, Request};
pub(crate) use records::Records;

use crate::{Clock, Output, Registry, state::State};

const ASK_EVERY: Duration = Duration::from_millis(400);
/// While anything waits for them.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// Key nodes then refuse writes, whose outcome would stay unknown.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// The admins repeat an order far more often.
const CANDIDATES_LAPSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Witnessing {
    pub records: Records,
    pub cover: Cover,
    /// As leader: what it asks them to store, and since when.
    pub claim: Option<(Claim, Duration)>,
    pub forecast: Forecast,
    relay: relay::Relay,
    told: Rank,
    edition: Edition,
    ask_at: Duration,
    /// Since when it has had any to ask.
    since: Option<Duration>,
    /// Those that an order would name, and when it last came.
    candidates: (Vec<Witness>, Duration),
    /// The key nodes that wait to hear of a higher version than this.
    askers: BTreeMap<IncarnationId, u64>,
}

impl Witnessing {
    /// The leader's, until the log has it.
    pub fn open_claim(&self, state: &State) -> Option<Claim> {
        (self.claim.map(|it| it.0)).filter(|it| *it > state.witnessed.rank.claim)
    }

    /// No rollback can lose a write up to this one unnoticed, or there are no witnesses.
    pub fn version(&self, state: &State) -> u64 {
        match state.witnesses().is_empty() {
            true => state.descent.version.least(),
            false => self.cover.version(state),
        }
    }

    pub fn stopped_leading(&mut self) {
        self.claim = None;
        self.forecast = Forecast::default();
    }

    pub fn ask_now(&mut self) {
        self.ask_at = Duration::ZERO;
    }

    pub fn disconnected(&mut self, node: &IncarnationId) {
        self.askers.remove(node);
    }

    fn asked<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Witness> {
        // A link goes by the id, so one that moves is dialled only at its new address.
        let stays = |it: &&Witness| self.candidates.0.iter().all(|new| new.id != it.id);
        (state.witnesses().all().filter(stays)).chain(&self.candidates.0)
    }
}

impl Registry {
    /// `from` must have shown that id's key on the link.
    pub fn receive_witness(&mut self, clock: Clock, from: WitnessId, record: Record) {
        self.read(clock);
        self.relay_record(from, &record);
        self.hear_witness(from, record);
    }

    pub(crate) fn hear_witness(&mut self, from: WitnessId, record: Record) {
        if (self.witnessing.asked(self.state())).any(|it| it.id == from) {
            self.witnessing.records.hear(from, record, self.timer.now());
            self.remember_noted_admins(&from);
            self.hasten();
        }
    }

    pub(crate) fn hear_synced(&mut self, from: IncarnationId, term: u64, height: u64) {
        if self.state().is_sequencer(from, term) {
            self.witnessing.forecast.note_synced(term, height);
            self.tell_witnesses_the_news();
        }
    }

    /// † A recovery needs the note's admins, whose own profiles may not know of their office yet.
    fn remember_noted_admins(&mut self, id: &WitnessId) {
        let known = [&self.desk.remembered, &self.view().policy.successions];
        let known = known.into_iter().max_by_key(|it| it.len());
        let noted = self.note_ahead(id).and_then(|it| it.line.as_ref());
        let line = noted.zip(known).and_then(|(it, known)| it.extending(known));
        if let Some(line) = line.filter(|it| self.trust.admins_after(it).is_ok()) {
            self.desk.remembered = line;
        }
    }

    /// Called whenever the state, the disk or a record may have changed.
    pub(crate) fn tend_witnesses(&mut self) {
        let (state, now) = (self.group.machine(), self.timer.now());
        let it = &mut self.witnessing;
        if now >= it.candidates.1 + CANDIDATES_LAPSE {
            it.candidates.0.clear();
        }
        if it.asked(state).next().is_none() {
            if it.since.is_some() {
                *it = Witnessing::default();
            }
            return;
        }
        it.since.get_or_insert(now);
        let edition = state.witnesses().edition;
        // † Whoever damages or cuts a log takes it back to an earlier record. None must be from before the witnesses.
        if std::mem::replace(&mut it.edition, edition) != edition {
            self.group.rewrite_log();
        }
        let state = self.group.machine();
        (it.forecast).follow(self.group.proposed_through(), self.group.applied());
        it.cover.follow(state, self.group.term(), now);
        it.cover.settle(state, &it.records);
        self.answer_askers();
        self.tell_witnesses_the_news();
        if now >= self.witnessing.ask_at {
            self.ask_witnesses();
        }
    }

    /// The leader does not wait for the commit, so that their answers travel beside the followers'.
    fn tell_witnesses_the_news(&mut self) {
        if !self.group.is_leading() {
            return;
        }
        let it = &self.witnessing;
        // † Any earlier, a power cut would look like a rollback.
        let foretold = it.forecast.through(self.group.durable());
        let claim = self.state().witnessed.rank.claim;
        let rank_of = |Position { term, index }| Rank { claim, term, index };
        let due = foretold.map(|it| it.0).or(it.cover.awaited());
        if due.is_some_and(|due| rank_of(due) > it.told)
            && let Some(mut note) = self.own_note()
        {
            if let Some((position, written)) = foretold {
                (note.rank, note.written) = (rank_of(position), written);
            }
            self.witnessing.told = note.rank;
            let request = self.signed(note);
            let named = self.group.machine().witnesses().all();
            (self.outputs).extend(named.map(|it| Output::ToWitness(it.clone(), request.clone())));
        }
    }

    /// Every replica also repeats the news, so that the leader need not reach them.
    fn ask_witnesses(&mut self) {
        let (state, now) = (self.group.machine(), self.now());
        let it = &self.witnessing;
        let lacks_news = |id: &WitnessId| !it.cover.is_known_to(id, state, &it.records);
        let is_due = state.witnesses().all().any(|it| lacks_news(&it.id));
        let note = is_due
            .then(|| self.own_note())
            .flatten()
            .map(|it| self.signed(it));
        let claim = it.open_claim(state);
        // † One that can't read the cluster's notes must not pass for one that answers.
        let ask = match state.view.format >= Format::V8 {
            true => Request::AskFormat,
            false => Request::Ask,
        };
        let request = |id: &WitnessId| match (claim, &note) {
            // One that is no member yet must not be claimed, nor told.
            _ if state.witnesses().all().all(|it| it.id != *id) => ask.clone(),
            (Some(claim), _) => Request::Claim(claim),
            (None, Some(note)) if lacks_news(id) => note.clone(),
            (None, _) => ask.clone(),
        };
        let asked = Vec::from_iter(it.asked(state).cloned());
        let mut requests = Vec::from_iter(asked.iter().map(|it| (it.clone(), request(&it.id))));
        // No sooner, since an older witness logs each message that it can't read.
        if self.could_raise_but_for_witnesses() {
            requests.extend(asked.iter().map(|it| (it.clone(), Request::AskFormat)));
        }
        for (witness, request) in requests {
            self.ask_through_others(witness.id, &request);
            self.outputs.push_back(Output::ToWitness(witness, request));
        }
        let is_stalled = self.are_witnesses_stalled();
        let it = &mut self.witnessing;
        let is_awaited = claim.is_some() || it.cover.awaited().is_some();
        it.ask_at = now + if is_awaited { REPEAT_EVERY } else { ASK_EVERY };
        it.records.keep_only(&asked);
        if is_stalled {
            let word = self.word_on_witnesses(true);
            let nodes = self.nodes.at_home(now);
            (self.outputs).extend(nodes.map(|it| Output::ToNode(it, word.clone())));
        }
    }

    /// † An entry of an earlier term may have been committed only since, so that a log of a higher rank lacks it.
    fn own_note(&self) -> Option<Note> {
        let is_of_this_term = self.group.term() == Some(self.group.applied().term);
        self.state().note().filter(|_| is_of_this_term)
    }

    fn signed(&self, note: Note) -> Request {
        Request::Note(Box::new(self.publisher.sign(note)))
    }

    fn are_witnesses_stalled(&self) -> bool {
        let (it, now) = (&self.witnessing, self.now());
        let is_recent = |at: Duration| now < at + STALLED_AFTER;
        let answers = |id: &WitnessId| self.may_answer(id);
        !self.state().witnesses().are_most(answers) || !it.cover.waits_since().is_none_or(is_recent)
    }

    /// It has lately, or this replica has only begun to ask.
    fn may_answer(&self, id: &WitnessId) -> bool {
        let heard_at = (self.witnessing.records.heard_at(id)).or(self.witnessing.since);
        heard_at.is_some_and(|at| self.now() < at + STALLED_AFTER)
    }

    /// A key node has writes to answer, and knows only this version to be witnessed.
    pub(crate) fn await_witnesses(&mut self, node: IncarnationId, known: u64) {
        self.witnessing.askers.insert(node, known);
        self.answer_askers();
    }

    fn answer_askers(&mut self) {
        let (version, word) = (self.witnessed_version(), self.word_on_witnesses(false));
        let answered = (self.witnessing.askers).extract_if(.., |_, known| *known < version);
        (self.outputs).extend(answered.map(|it| Output::ToNode(it.0, word.clone())));
    }

    fn witnessed_version(&self) -> u64 {
        self.witnessing.version(self.state())
    }

    fn word_on_witnesses(&self, are_stalled: bool) -> ToNode {
        ToNode::Witnessed(Witnessed {
            branch: self.state().view.branches.since_epoch(),
            version: self.witnessed_version(),
            are_stalled,
        })
    }

    /// Whether no rollback can undo the admin log's entry of this number unnoticed, or there are no witnesses.
    pub(crate) fn is_witnessed(&self, action: u64) -> bool {
        self.state().witnesses().is_empty() || self.witnessing.cover.actions(self.state()) >= action
    }

    /// Those that must answer before an order names them. Fails if one remembers another history.
    pub(crate) fn try_witnesses(&mut self, members: &[Witness]) -> Result<(), String> {
        let is_tried = |it: &Witness| self.witnessing.candidates.0.contains(it);
        let moves = |old: &&Witness| {
            (members.iter()).any(|new| new.id == old.id && new != *old && !is_tried(new))
        };
        // † Its link would answer for any address, and the next restart would find no witness.
        let moved = Vec::from_iter(self.state().witnesses().all().filter(moves));
        if let Some(it) = moved.iter().find(|it| self.may_answer(&it.id)) {
            return Err(format!(
                "the witness at {} still answers there, so its new address can't be tried: stop it, run this again, and then start it",
                it.address
            ));
        }
        let asked = self.witnessing.asked(self.state());
        let same = Vec::from_iter(
            asked
                .filter(|it| !members.iter().any(|new| new.id == it.id && new != *it))
                .cloned(),
        );
        let it = &mut self.witnessing;
        if it.candidates.0 != members {
            // What one has said at another address proves nothing of this one.
            it.records.keep_only(&same);
            it.ask_now();
        }
        it.candidates = (members.to_vec(), self.timer.now());
        let is_ahead = |it: &&Witness| self.note_ahead(&it.id).is_some();
        members.iter().find(is_ahead).map_or(Ok(()), |it| {
            Err(format!(
                "the witness at {} remembers more than the registry, so the cluster may have gone back. \
                 If you have accepted that, empty the witness's data folder, and name its new id",
                it.address
            ))
        })
    }

    /// One that has not lately said that it reads the format.
    pub(crate) fn witness_without(&self, format: Format) -> Option<&Witness> {
        let mut all = self.state().witnesses().all();
        all.find(|it| !self.witnessing.records.reads(&it.id, format, self.now()))
    }

    pub(crate) fn silent_among<'a>(
        &self,
        witnesses: impl Iterator<Item = &'a Witness>,
    ) -> Vec<&'a str> {
        let silent = witnesses.filter(|it| !self.witnessing.records.answers(&it.id, self.now()));
        silent.map(|it| it.address.as_str()).collect()
    }

    fn note_ahead(&self, id: &WitnessId) -> Option<&Note> {
        (self.witnessing.records).note_ahead(id, self.state(), &self.trust)
    }
}
