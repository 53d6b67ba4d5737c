//! The node's side of the [sounder](kedge_core::frames::datagram::sounder).

use std::{hash::BuildHasher as _, net::IpAddr, time::Duration};

use kedge_core::frames::datagram::{Message, TOKEN_DATAGRAM_BYTES};
use rustc_hash::FxBuildHasher;

use super::{Datagrams, Port, sessions::Remote, socket::Batch};

/// As one batch of datagrams found it.
pub(super) struct Network {
    pub wait: Duration,
    pub wants_sounding: bool,
}

impl Datagrams {
    pub(super) fn look_at_network(&self, batch: &Batch) -> Network {
        let horizon = self.port.now().saturating_sub(batch.longest_wait());
        let mut pacer = self.port.pacer.lock();
        pacer.sounder.note(batch.count, horizon);
        Network {
            wants_sounding: pacer.wants_sounding(self.lane.service.sessions(), self.port.now()),
            wait: pacer.sounder.lasting_wait(),
        }
    }

    pub(super) fn sound(&self, remote: &mut Remote, proven: IpAddr) {
        if !self.port.pacer.lock().sounder.can_use(remote.way) {
            return;
        }
        self.port.time_token(remote);
        remote.send(&Message::Token {
            token: self.token(remote.session.id, proven),
            datagram_bytes: TOKEN_DATAGRAM_BYTES,
        });
    }
}

impl Port {
    pub(super) fn time_token(&self, remote: &mut Remote) {
        let app = FxBuildHasher.hash_one(&remote.client.caller.app);
        (self.pacer.lock().sounder).sound(remote.session.id, app, &mut remote.way, self.now());
    }

    /// An opening's welcome and finish were its first token and echo.
    pub(super) fn note_trip(&self, remote: &mut Remote, (left, back): (Duration, Duration)) {
        let sounder = &mut self.pacer.lock().sounder;
        sounder.sound(remote.session.id, 0, &mut remote.way, left);
        sounder.echoed(remote.session.id, &mut remote.way, back);
    }

    pub(super) fn hear_echo(&self, remote: &mut Remote, waited: Duration) {
        let arrived = self.now().saturating_sub(waited);
        (self.pacer.lock().sounder).echoed(remote.session.id, &mut remote.way, arrived);
    }
}
