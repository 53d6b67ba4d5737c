//! Until its first login has passed, a client has no certificate to dial with. Its links are then the login's openings.

use std::task::{Context, Poll};

use tokio::{sync::mpsc::UnboundedReceiver, time::Instant};

use super::{Pool, dials::Search};
use crate::{
    Error,
    driver::{beacon::Beacon, login::Progress},
};

pub(super) struct Login {
    progress: UnboundedReceiver<Progress>,
    /// The registry's, until the next try gets further.
    refusal: Option<Error>,
}

impl Pool {
    pub fn await_login(&mut self, progress: UnboundedReceiver<Progress>) {
        let refusal = None;
        self.login = Some(Box::new(Login { progress, refusal }));
    }

    /// While it stands, requests fail at once.
    pub fn refusal(&self) -> Option<&Error> {
        self.login.as_ref()?.refusal.as_ref()
    }

    pub fn awaits_login(&self) -> bool {
        self.login.is_some()
    }

    /// Returns whether there was news.
    pub fn hear_login(&mut self, cx: &mut Context<'_>, epoch: u64) -> bool {
        let Some(login) = &mut self.login else {
            return false;
        };
        let Poll::Ready(Some(progress)) = login.progress.poll_recv(cx) else {
            return false;
        };
        let now = Instant::now();
        match progress {
            Progress::Far(addresses) if self.atlas.is_blank() => {
                let start = || Beacon::start(&self.seeds.replicas(), &self.trust, self.source);
                (self.beacon.get_or_insert_with(start))
                    .ask_about(addresses.iter().map(String::as_str));
            }
            Progress::Far(_) => {}
            Progress::Near => self.beacon = None,
            Progress::Opened(address, connection, challenge) => {
                let mut link = self.new_link(address, connection, self.tls.clone(), now);
                link.offered = Some(challenge).filter(|_| self.atlas.is_blank());
                self.links.push(link);
                self.rank_links();
            }
            Progress::Failed(error) => {
                login.refusal = Some(error.clone()).filter(Error::is_refusal);
                (self.trouble, self.beacon) = (Some(error), None);
                self.links.iter_mut().for_each(|link| link.retire());
            }
            Progress::Passed(credential, address, kept) => {
                (self.login, self.trouble, self.search) = (None, None, Search::new(now));
                self.tls = self.trust.tls(&credential);
                self.opens = kept.is_none();
                self.seeds.begin_at(address.clone(), kept);
                for link in &mut self.links {
                    link.tls = self.tls.clone();
                    match self.opens && link.address == address || link.app.is_some() {
                        // Not before, or the ruling's wait would pass for distance.
                        true => link.ping(epoch, &mut self.credit, now),
                        false => link.retire(),
                    }
                }
            }
        }
        true
    }
}
