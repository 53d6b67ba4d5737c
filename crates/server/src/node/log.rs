//! Logs whether a node serves, and why not.

use std::time::Duration;

use kedge_core::status::Refusal;

/// A node on its way to serving passes through many refusals, and only those that last are worth a line.
const LASTING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct StandingLog {
    serving: bool,
    refusal: Option<Refusal>,
    due: Option<Duration>,
}

impl StandingLog {
    pub(super) fn note(&mut self, refusal: Option<&Refusal>, now: Duration) {
        let served = std::mem::replace(&mut self.serving, refusal.is_none());
        if refusal != self.refusal.as_ref() {
            self.refusal = refusal.cloned();
            self.due = Some(if served { now } else { now + LASTING });
        }
        match refusal {
            None if !served => tracing::info!("serving"),
            None | Some(Refusal::Stopping) => {}
            Some(why) if self.due.take_if(|due| *due <= now).is_some() => {
                tracing::warn!("not serving, because {why}; {}", why.remedy());
            }
            Some(_) => {}
        }
    }
}
