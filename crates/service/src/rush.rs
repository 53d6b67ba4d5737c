//! A rush of callers that the node's machine has no time for, as its port sees it.

use std::time::Duration;

use kedge_core::error::{Code, Error};

use crate::excess::LONGEST_WAIT_S;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Rush {
    /// Of the requests to connect.
    pub ignored_percent: u8,
    /// Whether packets leave the client threads almost no time.
    pub swamps: bool,
}

impl Rush {
    /// How long a caller whose TCP asks each second would take to get in.
    pub(crate) fn wait(self) -> Duration {
        let let_in = 100_u32.saturating_sub(self.ignored_percent.into()).max(1);
        Duration::from_secs((100 / let_in).min(LONGEST_WAIT_S).into())
    }

    /// For a plain client, which keeps no pauses. Its connection is closed too: if it does not wait, each attempt
    /// then costs one ignored packet, and not five.
    pub(crate) fn refusal() -> Error {
        let why =
            "this node gets more than its machine can receive; slow down, or try another node";
        Error::new(Code::Overloaded, why)
    }
}
