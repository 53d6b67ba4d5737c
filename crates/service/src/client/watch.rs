//! One client's watch: its place in the history, and the checks before each reply. And a timeline, which tells the same.

use std::{collections::HashMap, time::Duration};

use kedge_audit::Event;
use kedge_core::{
    error::{Code, Error},
    frames::{Change, WATCH_HEARTBEAT},
    ids::AppId,
    limits,
    policy::{Place, Right},
    query::{Period, Timeline},
    status::Refusal,
};
use kedge_node::Permit;
use tokio::time::{Instant, sleep_until};

use super::{Client, Order};
use crate::{
    account::Rate,
    call::{Call, in_time},
    history::Changes,
    relay::Subscription,
    shares::{Held, overloaded},
    ticket::Need,
    turns,
};

/// Leaves time for a confirm within the promised interval.
const HEARTBEAT: Duration = WATCH_HEARTBEAT.saturating_sub(Duration::from_millis(200));
const CHANGES_A_READ: usize = 100;

pub struct Watch {
    app: AppId,
    prefix: String,
    /// Of the prefix's [`Place::mount`].
    mount_bytes: usize,
    after: u64,
    /// It tells the changes up to this version before it looks for more.
    goal: u64,
    subscription: Subscription,
    /// The request that began it.
    call: Call,
    /// Of its last confirm.
    permit: Permit,
    confirm_at: Instant,
    /// Whether a confirm has come that the client has not yet heard of.
    owes_heartbeat: bool,
    _held: Held,
}

impl Client {
    /// All its watches go by this call's date from now on.
    pub fn date_watches(&self, call: Call) {
        *self.clock_call.lock() = Some(call.into());
    }

    pub(super) async fn timeline(&self, period: &Period, call: Call) -> Result<Timeline, Error> {
        let (service, prefix) = (&self.lane.service, &period.prefix);
        let round = self.confirm_read(1, call).await?;
        let permit = round.permit().await?;
        permit.version_for_watch(&self.caller, prefix)?;
        let Place { app, name, .. } = service.gate.allow(&self.caller, Right::Watch, prefix)?;
        service.history.check_current(permit.head)?;
        if let Some(view) = service
            .gate
            .standing()
            .view
            .as_ref()
            .filter(|_| period.needs_all)
        {
            let now_s = (service.gate.time_ms() / 1000) as u32;
            // † A node dates its memory by cluster time, so one that began while that was set back claims too much.
            period.check_dates(&view.policy.time_corrections, now_s)?;
            (service.history).check_order(app, period, view.policy.corrected_at_height)?;
        }
        turns::pause().await;
        let stored = Period {
            prefix: name.into(),
            ..period.clone()
        };
        let Timeline {
            changes,
            next,
            mut pasts,
        } = service.history.timeline(app, &stored)?;
        in_time(service.gate.marked(), call).await?;
        let turns = HashMap::<_, _>::from_iter(changes.iter().map(|it| (it.0.version, it.1)));
        let mut shown = Vec::from_iter(changes.into_iter().map(|it| it.0));
        if service
            .gate
            .show_changes(&self.caller, Right::Watch, prefix, &mut shown)?
            .0
            != app
        {
            return Err(remounted());
        }
        self.app
            .account
            .owe(Rate::Reads, shown.len() / CHANGES_A_READ);
        self.record(Event::Watch { prefix });
        let may_write = (service.gate.allow(&self.caller, Right::Write, prefix)).is_ok();
        let dated = |change: Change| match (turns[&change.version], may_write) {
            (turn, true) => (change, turn),
            (turn, false) => (change, turn.without_hashes()),
        };
        pasts.retain(|(version, _)| shown.binary_search_by_key(version, |it| it.version).is_ok());
        let changes = shown.into_iter().map(dated).collect();
        Ok(Timeline {
            changes,
            next,
            pasts,
        })
    }
}

fn remounted() -> Error {
    let why = "a share has changed what these names mean; list them, and watch again";
    Error::new(Code::TooOld, why)
}

impl Watch {
    pub(super) async fn start(
        client: &Client,
        prefix: &str,
        after: Option<u64>,
        call: Call,
    ) -> Result<Self, Error> {
        limits::check_name_part(prefix)?;
        let held = client.app.account.watches.hold(1).ok_or_else(overloaded)?;
        let service = &client.lane.service;
        let round = client.confirm_read(1, call).await?;
        let permit = round.permit().await?;
        let now = permit.version_for_watch(&client.caller, prefix)?;
        let Place { app, mount, .. } = service.gate.allow(&client.caller, Right::Watch, prefix)?;
        let (mount_bytes, after) = (mount.len(), after.unwrap_or(now));
        in_time(service.gate.marked(), call).await?;
        if after > now {
            let why = format!("a watch cannot start in the future; the newest version is {now}");
            return Err(Error::new(Code::Invalid, why));
        }
        service.history.check_current(permit.head)?;
        let watch = Self {
            subscription: client.app.subscribe(service, app, &prefix[mount_bytes..]),
            goal: after,
            mount_bytes,
            app,
            prefix: prefix.into(),
            after,
            call,
            permit: permit.clone(),
            confirm_at: Instant::now() + HEARTBEAT,
            owes_heartbeat: true,
            _held: held,
        };
        watch.changes(client, after)?;
        client.record(Event::Watch { prefix });
        Ok(watch)
    }

    /// Whether its replies so far hold every change up to its last confirm.
    pub fn has_caught_up(&self) -> bool {
        !self.owes_heartbeat
    }

    pub(super) fn prefix(&self) -> &str {
        &self.prefix
    }

    /// The next that the client may learn of, given that none lies before `from`.
    fn changes(&self, client: &Client, from: u64) -> Result<Changes, Error> {
        let (service, caller) = (&client.lane.service, &client.caller);
        let stored = &self.prefix[self.mount_bytes..];
        let mut found = service.history.between(self.app, stored, from, self.goal);
        let mut none = Vec::new();
        let changes = found.as_mut().map_or(&mut none, |it| &mut it.changes);
        // † After the history was read, so by a view no older than the floor of these changes.
        let (app, hides) =
            (service.gate).show_changes(caller, Right::Watch, &self.prefix, changes)?;
        if app != self.app || hides || self.is_remounted(client, stored)? {
            return Err(remounted());
        }
        let call = client.clock_call.lock().as_deref().copied();
        let permit = (self.permit).dated(call.unwrap_or(self.call).present_clock_ms());
        // † Without this, the servers' clocks alone would decide when a watcher drops a secret.
        permit.check_lifetimes(caller, &self.prefix)?;
        found
    }

    /// Whether a share has brought or hidden names since, which no change tells of.
    fn is_remounted(&self, client: &Client, stored: &str) -> Result<bool, Error> {
        let service = &client.lane.service;
        let mounts = |app| service.history.mounts_since(app, self.after);
        let mount = &self.prefix[..self.mount_bytes];
        if !mount.is_empty() && mounts(client.caller.app.id()).contains(&mount.into()) {
            return Ok(true);
        }
        if stored.is_empty() || stored.starts_with('@') {
            for mount in mounts(self.app) {
                if mount.starts_with(stored) && service.gate.stores_under(self.app, &mount)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Aims at the newest version. Returns the version up to which it has nothing to tell.
    async fn set_goal(&mut self, client: &Client) -> Result<u64, Error> {
        let service = &client.lane.service;
        // The relay speaks only of the changes since the last goal was set.
        let quiet = self
            .subscription
            .take_quiet()
            .filter(|_| self.after >= self.goal);
        let goal = service.history.through();
        // † A rollback could undo an unmarked change unnoticed.
        service.gate.marked().await?;
        self.goal = goal;
        Ok(self.after.max(quiet.unwrap_or(0)))
    }

    /// The next changes, or none as a heartbeat, and the version through which all have been told.
    pub(super) async fn next(&mut self, client: &Client) -> Result<(Vec<Change>, u64), Error> {
        let service = &client.lane.service;
        loop {
            if client.has_order(Order::Leave) {
                service.gate.authorize(&client.caller)?;
                return Err(Refusal::Stopping.into());
            }
            let is_due = Instant::now() >= self.confirm_at;
            if is_due {
                self.confirm_at = Instant::now() + HEARTBEAT;
                // † A heartbeat says that nothing was missed, which only a new confirm can show.
                let round = client.lane.rounds.confirm(Need::Head);
                self.permit = round.permit().await?.clone();
                service.history.check_current(self.permit.head)?;
                self.owes_heartbeat = true;
            }
            let from = match is_due || self.after >= self.goal {
                true => self.set_goal(client).await?,
                false => self.after,
            };
            turns::pause().await;
            let found = self.changes(client, from)?;
            self.after = found.through;
            if !found.changes.is_empty() || (self.owes_heartbeat && !found.more) {
                self.owes_heartbeat &= found.more;
                client.touch();
                return Ok((found.changes, found.through));
            }
            if found.more {
                continue;
            }
            tokio::select! {
                () = client.ordered(Order::Leave) => {}
                () = self.subscription.concerned() => {}
                () = sleep_until(self.confirm_at) => {}
            }
        }
    }
}
