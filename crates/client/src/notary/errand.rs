//! Carries a plea: does what its [race](super::race) says, and tells that what came of it.

use std::{pin::pin, time::Duration};

use kedge_core::{error::Code, frames::datagram::opening::Fitness, login::Verdict};
use rustc_hash::FxHashMap;
use tokio::{
    sync::mpsc::{UnboundedSender, unbounded_channel},
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    hearing::{Hearing, Line, Reached, Step, Urge, failed},
    race::{Act, News, Race},
    record::Record,
    way::{Means, Way},
};
use crate::{
    Error,
    driver::{self, Miss, Progress, SILENCE, Staying},
};

/// A node with a longer round trip is in another region.
const FAR: Duration = Duration::from_millis(50);

/// How a client goes about a plea, through all its tries.
#[derive(Default)]
pub(crate) struct Errand {
    record: Record,
    /// The one that waits for this login, and takes over its way to the node.
    pub(super) driver: Option<UnboundedSender<Progress>>,
}

/// The node that fetched a verdict.
pub(crate) struct Carrier {
    pub address: String,
    pub staying: Option<Staying>,
}

/// A race's sockets and tasks.
struct Try<'a> {
    race: Race<'a>,
    hearing: Hearing,
    /// Apart from the rest, since hurried ones outlive the try.
    taps: JoinSet<(Way, Step)>,
    steps: JoinSet<(Way, Step)>,
    urges: FxHashMap<usize, UnboundedSender<Urge>>,
    hurried: Vec<String>,
    /// Each with how long its last step took.
    reached: FxHashMap<Way, (Reached, Duration)>,
    lines: FxHashMap<Way, (Line, Duration)>,
    /// Whether it waits for the beacon.
    asks: bool,
    failure: Error,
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

    pub(super) fn is_repeat(&self) -> bool {
        self.record.is_repeat()
    }

    pub fn report(&self, progress: Progress) {
        _ = self.driver.as_ref().map(|it| it.send(progress));
    }

    /// One try. It ends with the registry's first verdict and the node that fetched it, or once no way is left, or at the deadline.
    pub(super) async fn run(
        &mut self,
        nodes: Vec<String>,
        replicas: &[String],
        hearing: Hearing,
    ) -> Result<(Verdict, Carrier), Error> {
        let (trust, terms) = (hearing.trust.clone(), (!replicas.is_empty(), self.stays()));
        let mut this = Try {
            race: Race::new(&mut self.record, nodes, terms, Instant::now()),
            hearing,
            taps: JoinSet::new(),
            steps: JoinSet::new(),
            urges: FxHashMap::default(),
            hurried: Vec::new(),
            reached: FxHashMap::default(),
            lines: FxHashMap::default(),
            asks: false,
            failure: failed("no node answered in time"),
        };
        let mut directions = pin!(driver::find_nodes(replicas, &trust));
        loop {
            // What has come is heard first, since it may spare the next act.
            let ended = match (this.steps.try_join_next()).or_else(|| this.taps.try_join_next()) {
                Some(ended) => ended,
                None => {
                    let due = this.act_until_idle()?;
                    tokio::select! {
                        biased;
                        Some(ended) = this.steps.join_next() => ended,
                        Some(ended) = this.taps.join_next() => ended,
                        found = &mut directions, if this.asks => {
                            this.race.directed(found);
                            this.asks = false;
                            continue;
                        }
                        () = sleep_until(due) => continue,
                    }
                }
            };
            if let Some(outcome) = ended.ok().and_then(|(way, step)| this.hear(way, step)) {
                return outcome;
            }
        }
    }
}

impl Try<'_> {
    /// Returns when to go on, or why the try has failed.
    fn act_until_idle(&mut self) -> Result<Instant, Error> {
        let hurried = self.hurried.len();
        let due = loop {
            match self.race.next(Instant::now()) {
                Ok(act) => self.act(act)?,
                Err(due) => break due,
            }
        };
        if self.hurried.len() > hurried {
            self.hearing.report(Progress::Far(self.hurried.clone()));
        }
        Ok(due)
    }

    fn act(&mut self, act: Act) -> Result<(), Error> {
        let hearing = self.hearing.clone();
        match act {
            Act::Reach { way, repeats } => {
                let address = self.race.address(way.node).to_owned();
                match way.means {
                    Means::Opening => {
                        let (urge, urges) = unbounded_channel();
                        self.urges.insert(way.node, urge);
                        spawn(&mut self.taps, way, hearing.reach_by_tap(address, urges));
                    }
                    Means::Stream => spawn(&mut self.steps, way, hearing.dial(address, repeats)),
                }
            }
            Act::Hurry(node) => {
                _ = self.urges[&node].send(Urge::Hello(Instant::now()));
                self.hurried.push(self.race.address(node).into());
            }
            Act::TapAgain(node) => _ = self.urges[&node].send(Urge::Tap),
            Act::ShakeHands(way) => {
                let (reached, round_trip) = self.reached.remove(&way).expect("it was reached");
                if round_trip > FAR && !self.race.has_lagged() {
                    hearing.report(Progress::Far(vec![self.race.address(way.node).into()]));
                } else if way.means == Means::Opening {
                    hearing.report(Progress::Near);
                }
                spawn(
                    &mut self.steps,
                    way,
                    hearing.shake_hands(reached, round_trip),
                );
            }
            Act::Plead(way, patience) => {
                let (line, took) = self.lines.remove(&way).expect("it has shaken hands");
                let address = self.race.address(way.node).to_owned();
                let doubt = hearing.clone().doubt(address.clone(), patience, took);
                spawn(&mut self.steps, way, hearing.plead(address, line, took));
                spawn(&mut self.steps, way, doubt);
            }
            Act::DialAgain(_) => unreachable!("the race makes that a dial of its own"),
            Act::AskBeacon => self.asks = true,
            Act::GiveUp => return Err(self.failure.clone()),
        }
        Ok(())
    }

    fn hear(&mut self, way: Way, step: Step) -> Option<Result<(Verdict, Carrier), Error>> {
        let (address, now) = (self.race.address(way.node).to_owned(), Instant::now());
        let news = match step {
            Step::Reached(reached, round_trip) => {
                let fitness = reached.fitness();
                if fitness == Fitness::Full {
                    self.failure = failed(format!("{address:?}: its network is full"));
                }
                self.reached.insert(way, (reached, round_trip));
                News::Reached(fitness, round_trip)
            }
            Step::Shaken(line, took) => {
                self.lines.insert(way, (line, took));
                News::Shaken(took)
            }
            Step::Doubted => News::Doubted,
            Step::Broke(error) => {
                let is_turned_away = matches!(Miss::of(&error), Miss::TurnedAway);
                // Anyone can make an opening fail, and only a stream can say why.
                if is_turned_away || way.means == Means::Stream {
                    self.failure = driver::explain(&address, &error);
                }
                match is_turned_away {
                    true => News::TurnedAway,
                    false => News::Broke,
                }
            }
            Step::Unheard(error) => {
                // Only the registry can refuse for good.
                self.failure = failed(error.message);
                match error.code {
                    Code::Overloaded => News::RegistryIsFull,
                    _ => News::TurnedAway,
                }
            }
            Step::Ruled(verdict, staying) => {
                self.race.hear(way, News::Ruled, now);
                return Some(verdict.map(|it| (it, Carrier { address, staying })));
            }
        };
        self.race.hear(way, news, now);
        None
    }
}

/// Each hurried hello holds a place at its node, which can be freed only once that has answered.
impl Drop for Try<'_> {
    fn drop(&mut self) {
        self.reached.drain().for_each(|(_, it)| it.0.leave());
        if !self.hurried.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut taps = std::mem::take(&mut self.taps);
            let leave = async move {
                while let Some(Ok((_, step))) = taps.join_next().await {
                    if let Step::Reached(reached, _) = step {
                        reached.leave();
                    }
                }
            };
            runtime.spawn(async { timeout(SILENCE, leave).await });
        }
    }
}

fn spawn(
    tasks: &mut JoinSet<(Way, Step)>,
    way: Way,
    step: impl Future<Output = Step> + Send + 'static,
) {
    tasks.spawn(async move { (way, step.await) });
}
