//! What a client's attempts get, in the order in which they reach any node.

use kedge_core::error::Error;

#[derive(Clone)]
pub enum Step {
    Serve,
    HangUp,
    Silence,
    Fail(Error),
}

/// The last step is repeated. A new script ends the open watches, so that they must resume under it.
#[derive(Default)]
pub struct Script {
    pub steps: Vec<Step>,
    pub attempts: usize,
}

impl Script {
    pub fn is_new(&self) -> bool {
        !self.steps.is_empty() && self.attempts == 0
    }

    pub fn next(&mut self) -> Option<Step> {
        self.attempts += 1;
        self.steps
            .get(self.attempts - 1)
            .or(self.steps.last())
            .cloned()
    }
}
