//! One sync of a node's disk: that of its log, and that of its [mark's file](crate::mark_note).

use kedge_store::{SyncDone, SyncJob};

use crate::{context::Context, job::Work, mark_note::MarkNote};

pub(super) struct Syncing {
    log: Option<SyncDone>,
    is_noting: bool,
}

impl Syncing {
    /// `is_stored` says that the log has the note's block already. Then neither file waits for the other.
    pub fn start(
        log: SyncJob,
        mut note: Option<Box<MarkNote>>,
        is_stored: bool,
        cx: &mut Context,
    ) -> Self {
        // † A power cut must not leave a note of a block that the log lacks: no recovery could keep that.
        let beside = note.take_if(|_| is_stored);
        let is_noting = beside.is_some();
        cx.start(Work::Sync(log, note));
        beside.into_iter().for_each(|it| cx.start(Work::Note(it)));
        Self {
            log: None,
            is_noting,
        }
    }

    /// † It ends only with both jobs, so whatever it lets a node say covers both files.
    pub fn on_done(&mut self, log: Option<SyncDone>) -> Option<SyncDone> {
        match log {
            Some(done) => self.log = Some(done),
            None => self.is_noting = false,
        }
        self.log.take_if(|_| !self.is_noting)
    }
}
