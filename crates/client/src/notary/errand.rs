//! Which nodes carry a plea, and when.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{error::Code, limits::DEADLINE, login::Verdict};
use tokio::{
    sync::mpsc::UnboundedSender,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    hearing::{Hearing, Reached, Step, failed},
    ways::Ways,
};
use crate::{
    Error,
    driver::{self, HEAD_START, LoginCredit, Progress, Staying},
};

/// How long a handshake has before another node is dialled beside it, besides three round trips, which also cover the client's lag.
const DIAL_PATIENCE: Duration = Duration::from_millis(50);
/// How long the registry's verdict has before its node is doubted, besides what the handshake took.
const VERDICT_PATIENCE: Duration = Duration::from_millis(200);
/// So many handshakes may hang because their region is frozen. With more, the nodes are probably busy.
const AT_HOME: usize = 3;
/// A node with a longer round trip is in another region.
const FAR: Duration = Duration::from_millis(50);

/// How a client goes about a plea, through all its tries.
#[derive(Default)]
pub(crate) struct Errand {
    credit: LoginCredit,
    pub(super) is_repeat: bool,
    /// The one that waits for this login, and takes over its way to the node.
    pub(super) driver: Option<UnboundedSender<Progress>>,
}

/// The node that fetched a verdict.
pub(crate) struct Carrier {
    pub address: String,
    pub staying: Option<Staying>,
}

impl Errand {
    pub fn staying(driver: UnboundedSender<Progress>) -> Self {
        Self {
            driver: Some(driver),
            ..Self::default()
        }
    }

    pub fn stays(&self) -> bool {
        self.driver.is_some()
    }

    pub fn report(&self, progress: Progress) {
        _ = self.driver.as_ref().map(|it| it.send(progress));
    }

    /// Ends with the registry's first verdict and the node that fetched it, or once some nodes have failed to.
    ///
    /// Nodes race, and only the winner carries the plea, until its verdict is late and it seems unwell. Each patience doubles when it
    /// runs out, and each node spends credit, so that a crowd that is slow or refused does not grow.
    pub(super) async fn run(
        &mut self,
        nodes: Vec<String>,
        replicas: &[String],
        hearing: Hearing,
    ) -> Result<(Verdict, Carrier), Error> {
        let hurries = !std::mem::replace(&mut self.is_repeat, true) && self.stays();
        let (mut ways, credit) = (Ways::new(nodes, hearing.clone(), hurries), &mut self.credit);
        let (mut steps, mut connected) = (JoinSet::new(), VecDeque::<(String, _, _)>::new());
        let mut directions = Box::pin(driver::find_nodes(replicas, &hearing.trust));
        let (mut may_ask, mut has_trouble) = (!replicas.is_empty(), ways.is_empty());
        let (mut dial_patience, mut verdict_patience) = (DIAL_PATIENCE, VERDICT_PATIENCE);
        let began = Instant::now();
        // A frozen node's machine takes connections, so one of those holds up no tap.
        let (mut tap_at, mut dial_at, mut plead_at) = (began, began, began);
        let mut doubt = None;
        let mut failure = failed("no node answered in time");
        loop {
            let now = Instant::now();
            if let Some((address, line, took)) = connected.pop_front_if(|_| now >= plead_at) {
                doubt = Some(Box::pin(hearing.clone().doubt(
                    address.clone(),
                    verdict_patience,
                    took,
                )));
                steps.spawn(hearing.clone().plead(address, line, took));
                plead_at = began + DEADLINE;
                (tap_at, dial_at, verdict_patience) =
                    (plead_at, plead_at, DEADLINE.min(2 * verdict_patience));
            }
            if steps.is_empty() && connected.is_empty() && ways.is_empty() && !may_ask {
                return Err(failure);
            }
            let (may_tap, may_dial) = (connected.is_empty() && now >= tap_at, now >= dial_at);
            let trouble_at = dial_at.max(ways.lags_until.unwrap_or(began + 3 * HEAD_START));
            tokio::select! {
                biased;
                Some(Ok((step, address))) = steps.join_next() => {
                    match step {
                        Step::Ruled(verdict, staying) => return Ok((verdict?, Carrier { address, staying })),
                        Step::Connected(line, took) => {
                            credit.heard(took);
                            ways.call_off_all_but(&address, credit);
                            connected.push_back((address, line, took));
                            continue;
                        }
                        Step::Unopened => ways.dial(address),
                        Step::Undialled(error) => {
                            credit.dial_failed(&error);
                            failure = driver::explain(&address, &error);
                        }
                        Step::Unheard(error) => {
                            if error.code == Code::Overloaded {
                                credit.registry_is_full();
                            }
                            // Only the registry can refuse for good.
                            failure = failed(error.message);
                        }
                    }
                    (tap_at, dial_at, plead_at, has_trouble) = (now, now, now, true);
                    doubt = None;
                }
                () = async { doubt.as_mut().expect("it is there").await }, if doubt.is_some() => {
                    (tap_at, dial_at, plead_at, has_trouble) = (now, now, now, true);
                    doubt = None;
                }
                () = sleep_until(began + DEADLINE) => return Err(failure),
                (address, reached) = ways.next(credit, may_dial), if may_tap => match reached {
                    Ok((reached, round_trip)) => {
                        if steps.len() >= AT_HOME {
                            dial_patience = DEADLINE.min(2 * dial_patience);
                        }
                        dial_at = Instant::now() + 3 * round_trip + dial_patience;
                        let is_tapped = matches!(reached, Reached::Tapped(_));
                        if is_tapped {
                            tap_at = dial_at;
                        }
                        if round_trip > FAR && ways.lags_until.is_none() {
                            hearing.report(Progress::Far(vec![address.clone()]));
                        } else if is_tapped {
                            hearing.report(Progress::Near);
                        }
                        steps.spawn(hearing.clone().shake_hands(address, reached, round_trip));
                    }
                    Err(error) => (failure, has_trouble) = (error, true),
                },
                found = &mut directions, if may_ask && has_trouble => {
                    credit.has_heard_replica = !found.is_empty();
                    ways.prefer(found);
                    may_ask = false;
                }
                () = sleep_until(plead_at), if !connected.is_empty() => {}
                () = sleep_until(tap_at), if now < tap_at => {}
                () = sleep_until(dial_at), if now < dial_at => {}
                () = sleep_until(trouble_at), if !has_trouble => has_trouble = ways.lags_until <= Some(trouble_at),
            }
        }
    }
}
