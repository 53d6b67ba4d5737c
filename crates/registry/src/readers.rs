//! Which releases read which formats, so that no raise leaves a server behind.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{format::Format, ids::Hash};

use crate::{
    Registry,
    admin::{Action, Outlook},
    state::{SignedOrder, check_nodes},
};

/// The newest format of each release, as attested processes that run it have said.
#[derive(Default)]
pub(crate) struct Readers {
    releases: BTreeMap<Hash, Format>,
    /// By address, the oldest format that an authority which answers does not read.
    old_authorities: BTreeMap<String, Format>,
}

impl Readers {
    pub fn record(&mut self, release: Hash, reads: Format) {
        self.releases.insert(release, reads);
    }

    fn of(&self, format: Format) -> BTreeSet<Hash> {
        let able = self.releases.iter().filter(|&(_, &reads)| reads >= format);
        able.map(|(&release, _)| release).collect()
    }
}

impl Action {
    /// Whether a cluster at this format can carry it out.
    pub fn check_format(&self, format: Format) -> Result<(), String> {
        match self.format() {
            needed if needed > format => Err(format!(
                "this needs format {needed}: upgrade every server, then run `kedge format raise`"
            )),
            _ => Ok(()),
        }
    }
}

impl Registry {
    pub fn note_authority_release(&mut self, address: &str, unread: Option<Format>) {
        let old = &mut self.readers.old_authorities;
        old.remove(address);
        old.extend(unread.map(|format| (address.into(), format)));
    }

    /// Checks an order that raises the format, and notes in it the releases that read that format.
    pub(crate) fn check_readers(&self, signed: &mut SignedOrder) -> Result<(), String> {
        if let Action::RaiseFormat(format) = signed.order.action {
            signed.readers = self.readers_of(format)?;
        }
        Ok(())
    }

    /// What the action would do now. The log alone does not know which servers would hold up a raise.
    pub(crate) fn foresee(&self, action: &Action) -> impl FnOnce() -> Outlook + Send + use<> {
        let mut obstacle = None;
        if let Action::RaiseFormat(format) = *action {
            // † The command asks the nodes a question that older ones can't read, unless this says no.
            obstacle = self.readers_of(format).err();
        }
        let (state, action) = (self.state().clone(), action.clone());
        move || {
            let mut outlook = state.preview(action);
            outlook.refusal = outlook.refusal.or(obstacle);
            outlook
        }
    }

    pub(crate) fn could_raise_but_for_witnesses(&self) -> bool {
        self.view().format < Format::NEWEST && self.readers_inside(Format::NEWEST).is_ok()
    }

    /// The releases that read the format, if every server runs one.
    fn readers_of(&self, format: Format) -> Result<BTreeSet<Hash>, String> {
        let readers = self.readers_inside(format)?;
        // † A witness that can't read the notes confirms no write.
        match (self.witness_without(format)).filter(|_| format > self.view().format) {
            Some(witness) => Err(format!(
                "the witness at {} is silent, or can't read format {format}: start or upgrade it first",
                witness.address
            )),
            None => Ok(readers),
        }
    }

    /// The same, without regard to witnesses.
    fn readers_inside(&self, format: Format) -> Result<BTreeSet<Hash>, String> {
        let mut old = self.readers.old_authorities.iter();
        if let Some((address, _)) = old.find(|&(_, &unread)| format >= unread) {
            return Err(format!(
                "the authority at {address} can't read format {format}: upgrade it first"
            ));
        }
        for replica in self.heard_replicas() {
            let reads = |id| {
                let me = (id == self.id).then_some(&self.me);
                (me.or_else(|| self.fellows.get(&id))).is_some_and(|it| it.reads >= format)
            };
            let (slot, processes) = (replica.slot, &replica.processes);
            // † A replica that can't read the order would stop for good when it met it in the log.
            if processes.is_empty() || !processes.iter().all(|it| reads(it.incarnation)) {
                return Err(format!(
                    "registry slot {slot} is silent, or can't read format {format}: \
                     start or upgrade it first"
                ));
            }
        }
        let mut readers = self.readers.of(format);
        readers.insert(self.me.release);
        check_nodes(&self.state().view, format, &readers).map(|()| readers)
    }
}
