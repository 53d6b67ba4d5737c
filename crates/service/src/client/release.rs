//! Agents and libraries from before release 0.6.0. They never write, and from format 7 they get nothing.

use kedge_core::{
    error::{Code, Error},
    format::Format,
};

use super::{Client, Request, view_for};

const NO_WRITES: &str = "nothing was changed: this cluster takes writes only from release 0.6.0 on; upgrade this agent, library or command";
const NOTHING: &str = "this cluster has format 7, and serves only release 0.6.0 or later; upgrade this agent, library or command";

impl Client {
    pub(super) fn check_release(&self, request: &Request<'_>) -> Result<(), Error> {
        let why = match request {
            _ if !self.is_old() => return Ok(()),
            // Without these it would show no refusal, and only dial again until its caller's time is up.
            Request::Lease(_) | Request::Ping => {
                self.note_if_old();
                return Ok(());
            }
            _ if self.is_cut_off() => NOTHING,
            // † Earlier agents mark no repeats, and send AWS's delete and restore as Vault's.
            Request::Write(_) => NO_WRITES,
            _ => return Ok(()),
        };
        Err(Error::new(Code::Invalid, why))
    }

    pub(super) fn is_cut_off(&self) -> bool {
        let is_raised =
            || (self.gate().standing().view.as_ref()).is_some_and(|it| it.format >= Format::V7);
        self.is_old() && is_raised()
    }

    /// For `kedge format raise`. A client that runs renews its lease every few seconds, even if it is idle.
    pub(super) fn note_if_old(&self) {
        // A revoked client must not hold up the raise.
        if self.is_old() && matches!(view_for(self.gate(), &self.caller), Ok(Some(_))) {
            (self.lane.service.old_clients).note(&self.caller, self.format);
        }
    }

    fn is_old(&self) -> bool {
        self.format < Format::V6
    }
}
