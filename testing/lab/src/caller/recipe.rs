//! A plain client's choice of node, by the recipe in `docs/reference/api.md`, whose steps the comments number.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use hyper::{Method, Request};
use kedge_client::{Code, Error};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    pools::{DERIVE, Dial, Pools},
    reply::{NOT_SENT, Reply},
};
use crate::layout::KeyNode;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The second node has no lease, and its quorum check may take most of a derive's 250 ms.
const HEDGE_AFTER: Duration = Duration::from_millis(15);
/// The hedges that a client can save up, and what an answer and a second each earn.
const MOST_HEDGES: f32 = 10.0;
const HEDGES_AN_ANSWER: f32 = 0.1;
const HEDGES_A_SECOND: f32 = 0.2;
/// So many nearby nodes must refuse a request or stay silent before it goes to another region.
const NEAR_FAILURES: usize = 2;
const ROUND_PAUSE: Duration = Duration::from_millis(50);
const TICK: Duration = Duration::from_secs(1);
/// Between probes of a silent node, while others nearby serve.
const PROBE_TICKS: u32 = 10;
const UPKEEP: Duration = Duration::from_secs(50);
/// To the standby, over HTTP/1.1.
const STANDBY_CONNECTIONS: usize = 3;

pub(super) struct Recipe {
    pools: Pools,
    order: Mutex<Order>,
}

struct Order {
    /// Home first.
    near: Vec<usize>,
    /// The standby first.
    far: Vec<usize>,
    /// No request goes to a nearby node first, until one has answered a probe.
    is_away: bool,
    /// Asked last, until they answer again. The next to be probed is first.
    silent: Vec<usize>,
    /// What `Retry-After` has asked for. Derives, reads and writes each have their own method, and rate.
    avoided_until: HashMap<(usize, Method), Instant>,
    hedges: f32,
}

impl Recipe {
    pub fn new(dial: Dial, nodes: Arc<[KeyNode]>, home: usize) -> Arc<Self> {
        let mut all = Vec::from_iter(0..nodes.len());
        all.shuffle(&mut rand::rng());
        let is_near = |node: &usize| nodes[*node].site.region == nodes[home].site.region;
        let (near, far) = all.into_iter().partition(is_near);
        let order = Mutex::new(Order {
            near,
            far,
            is_away: false,
            silent: Vec::new(),
            avoided_until: HashMap::new(),
            hedges: MOST_HEDGES,
        });
        let pools = Pools::new(dial, nodes);
        let recipe = Arc::new(Self { pools, order });
        tokio::spawn(keep_up(Arc::downgrade(&recipe)));
        recipe
    }

    pub async fn call(
        &self,
        request: Request<Bytes>,
        deadline: Instant,
        if_lost: Code,
    ) -> Result<Reply, Error> {
        let mut trouble = Error::new(Code::Unavailable, NOT_SENT);
        while Instant::now() < deadline {
            match self.round(&request, deadline, if_lost, &mut trouble).await {
                Some(reply) if reply.response.status().is_success() => return Ok(reply),
                Some(reply) => return Err(reply.error()),
                None => sleep_until(deadline.min(Instant::now() + ROUND_PAUSE)).await,
            }
        }
        Err(trouble)
    }

    /// Asks each node at most once, until one gives an answer that no other would better.
    async fn round(
        &self,
        request: &Request<Bytes>,
        deadline: Instant,
        if_lost: Code,
        trouble: &mut Error,
    ) -> Option<Reply> {
        let ask = |node| async move {
            let end = deadline.min(Instant::now() + ATTEMPT_TIMEOUT);
            (
                node,
                timeout_at(end, self.pools.ask(node, request.clone())).await,
            )
        };
        let mut may_hedge = request.uri().path() == DERIVE;
        // `silent` has those that have not answered, in the order in which they were asked.
        let (mut asked, mut tried, mut silent) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        let mut refusals = 0;
        loop {
            let next = self
                .order
                .lock()
                .next(request.method(), &tried, refusals + silent.len());
            if let Some(node) = next.filter(|_| Instant::now() < deadline) {
                tried.push(node);
                silent.push(node);
                asked.push(ask(node));
            }
            let hedge = async {
                let began = Instant::now();
                sleep(HEDGE_AFTER).await;
                let is_alive = silent
                    .last()
                    .is_some_and(|it| self.pools.has_heard(*it, began));
                !is_alive && self.order.lock().spend_hedge()
            };
            let (node, outcome) = tokio::select! {
                biased;
                ended = asked.next() => ended?,
                true = hedge, if may_hedge => {
                    may_hedge = false;
                    continue;
                }
            };
            let error = match outcome {
                Ok(Ok(reply)) => {
                    let Some(error) = reply.passing_error() else {
                        let overtaken = silent.split(|it| *it == node).next()?;
                        self.order.lock().answered(node, overtaken);
                        return Some(reply);
                    };
                    let until = reply
                        .retry_after()
                        .map(|wait| ((node, request.method().clone()), Instant::now() + wait));
                    self.order.lock().avoided_until.extend(until);
                    silent.retain(|it| *it != node);
                    refusals += 1;
                    error
                }
                Ok(Err(cause)) => {
                    silent.retain(|it| *it != node);
                    self.order.lock().put_last(node);
                    Error::new(if_lost, format!("no answer: {cause:#}"))
                }
                Err(_) => Error::new(if_lost, "no answer in time"),
            };
            if trouble.code != Code::OutcomeUnknown {
                *trouble = error;
            }
        }
    }

    async fn status(&self, node: usize) -> Result<Reply> {
        let request = Request::get("/v1/status").body(Bytes::new())?;
        timeout(ATTEMPT_TIMEOUT, self.pools.ask(node, request)).await?
    }

    /// Steps 4 and 5.
    async fn probe(&self, node: usize) -> Option<Reply> {
        let status = self.status(node).await.ok();
        self.order.lock().probed(node, status.is_some());
        status
    }

    /// The nearby nodes take turns until one answers.
    async fn probe_home(&self) -> Option<Reply> {
        let home = self.order.lock().near[0];
        self.probe(home).await
    }

    /// Step 1. It stays with `old` while that answers.
    async fn keep_standby(&self, old: Option<usize>) -> Option<usize> {
        let status = self.probe_home().await;
        let linked = status.map_or(Vec::new(), |it| it.linked(&self.pools.nodes));
        for node in old.into_iter().chain(linked) {
            let asked = (0..STANDBY_CONNECTIONS).map(|_| self.status(node));
            if try_join_all(asked).await.is_ok() {
                self.order.lock().far.sort_by_key(|it| *it != node);
                return Some(node);
            }
        }
        None
    }
}

impl Order {
    /// Step 2.
    fn next(&self, method: &Method, tried: &[usize], failures: usize) -> Option<usize> {
        let goes_abroad = self.is_away || failures >= NEAR_FAILURES;
        let standby = self.far.first().filter(|_| goes_abroad);
        let all = standby.into_iter().chain(&self.near).chain(&self.far);
        let now = Instant::now();
        let is_free = |node: usize| self.avoided_until.get(&(node, method.clone())) <= Some(&now);
        let left = all
            .copied()
            .filter(|it| !tried.contains(it) && is_free(*it));
        left.min_by_key(|it| self.silent.contains(it))
    }

    /// Step 3.
    fn spend_hedge(&mut self) -> bool {
        let has_one = self.hedges >= 1.0;
        self.hedges -= f32::from(has_one);
        has_one
    }

    fn earn_hedges(&mut self, share: f32) {
        self.hedges = MOST_HEDGES.min(self.hedges + share);
    }

    /// Steps 4 and 5. `overtaken` were asked before `node`, and have not answered.
    fn answered(&mut self, node: usize, overtaken: &[usize]) {
        self.earn_hedges(HEDGES_AN_ANSWER);
        self.silent
            .retain(|it| *it != node && !overtaken.contains(it));
        self.silent.extend(overtaken);
        for silent in overtaken {
            self.is_away |= self.near.contains(silent) && !self.near.contains(&node);
            self.put_last(*silent);
        }
    }

    fn probed(&mut self, node: usize, has_answered: bool) {
        match has_answered {
            true => self.silent.retain(|it| *it != node),
            false => self.put_last(node),
        }
        self.is_away &= !(has_answered && self.near.contains(&node));
    }

    fn put_last(&mut self, node: usize) {
        for nodes in [&mut self.near, &mut self.far, &mut self.silent] {
            nodes.sort_by_key(|it| *it == node);
        }
    }
}

async fn keep_up(recipe: Weak<Recipe>) -> Option<()> {
    // At random, so that a fleet which has started together does not dial abroad together.
    let (mut standby, mut due) = (None, Instant::now() + (UPKEEP / 10).mul_f64(rand::random()));
    for tick in 1.. {
        sleep(TICK.mul_f64(rand::random_range(0.5..1.5))).await;
        let recipe = recipe.upgrade()?;
        recipe.order.lock().earn_hedges(HEDGES_A_SECOND);
        let silent = recipe.order.lock().silent.first().copied();
        if Instant::now() >= due {
            standby = Box::pin(recipe.keep_standby(standby)).await;
            due = Instant::now() + standby.map_or(UPKEEP / 10, |_| UPKEEP);
        } else if recipe.order.lock().is_away {
            Box::pin(recipe.probe_home()).await;
        } else if let Some(node) = silent.filter(|_| tick % PROBE_TICKS == 0) {
            Box::pin(recipe.probe(node)).await;
        }
    }
    None
}

#[test]
fn one_bad_node_sends_nobody_abroad_and_no_request_tests_a_silent_region() {
    let mut order = Order {
        near: vec![0, 1, 2],
        far: vec![3, 4],
        is_away: false,
        silent: Vec::new(),
        avoided_until: HashMap::new(),
        hedges: 0.0,
    };
    assert_eq!(order.next(&Method::GET, &[0], 1), Some(1));
    order.answered(1, &[0]);
    assert_eq!(order.next(&Method::GET, &[], 0), Some(1));
    assert_eq!(order.next(&Method::GET, &[1, 2], 2), Some(3));
    // After refusals, home is still asked first, since it may have a lease.
    order.answered(3, &[]);
    assert_eq!(order.next(&Method::GET, &[], 0), Some(1));
    order.answered(3, &[1, 2]);
    assert_eq!(order.next(&Method::GET, &[], 0), Some(3));
}
