//! The changes of admins that callers have shown, beyond those that the log has.
//!
//! A line grows for ever. So each change is verified once, and a line that fits no message comes in pieces.

use kedge_core::{
    foundings::{extends, sets},
    trust::Succession,
};

use crate::{
    Registry,
    admin::{Action, Call, Session},
};

/// Each history that the log has forgotten has one.
const MAX_LINES: usize = 8;
/// Keys and signatures, in some 32 MB. Former admins can make any number for an empty registry.
const MAX_ENTRIES: usize = 1 << 19;

impl Registry {
    /// Puts back what the caller has left out of its lines. False if it must show that first.
    pub(super) fn complete_lines(&self, session: &mut Session, call: &mut Call) -> bool {
        let Some(start) = session.line_start.take() else {
            return true;
        };
        let Some(known) = self.proven_lines().find_map(|it| start.within(it)) else {
            return false;
        };
        session.successions.splice(..0, known.iter().cloned());
        if let Call::Order(order) | Call::Insist(order) | Call::Recover(order, _) = call
            && matches!(order.statement.action, Action::Recover(_))
        {
            order.successions.clone_from(&session.successions);
        }
        true
    }

    /// Keeps as much of a line of heirs as is proven.
    pub(super) fn note_line(&mut self, line: &[Succession]) {
        if !self.view().policy.obeys(sets(line)) {
            return;
        }
        let (known, news) = self.proven_parts(line);
        if news.is_empty() {
            return;
        }
        // † Only the caller's news have had their signatures checked.
        let mut line = [known, news].concat();
        self.trust.trim(&mut line);
        let entries = |it: &Succession| it.admins.keys.len() + it.signatures.len();
        if line.iter().map(entries).sum::<usize>() <= MAX_ENTRIES {
            let shown = &mut self.desk.shown;
            shown.retain(|it| !extends(&line, it));
            shown.insert(0, line);
            shown.truncate(MAX_LINES);
        }
    }

    pub(super) fn has_line(&self, line: &[Succession]) -> bool {
        self.proven_lines().any(|it| extends(it, line))
    }

    /// Whether each of these sets has followed the one before it.
    pub(super) fn is_proven(&self, line: &[Succession]) -> bool {
        let (known, news) = self.proven_parts(line);
        known.len() + news.len() == line.len()
    }

    /// This replica's own copy of the line's start, and what rightly follows that.
    fn proven_parts<'a>(&'a self, line: &'a [Succession]) -> (&'a [Succession], &'a [Succession]) {
        let shared = |own: &'a [Succession]| {
            let pairs = sets(own).zip(sets(line));
            &own[..pairs.take_while(|(own, other)| own == other).count()]
        };
        let known = self.proven_lines().map(shared).max_by_key(|it| it.len());
        let known = known.unwrap_or_default();
        let (last, rest) = (sets(known).last(), &line[known.len()..]);
        let before = [last.unwrap_or(&self.trust.admins)]
            .into_iter()
            .chain(sets(rest));
        // † Anyone can show a line.
        let changes = before
            .zip(rest)
            .take_while(|(old, new)| self.trust.check_change(old, new).is_ok());
        (known, &rest[..changes.count()])
    }

    fn proven_lines(&self) -> impl Iterator<Item = &[Succession]> {
        let own = [&self.view().policy.successions, &self.desk.remembered];
        own.into_iter().chain(&self.desk.shown).map(Vec::as_slice)
    }
}
