//! What clients see: how many requests are on time, which part is slow, and which app is behind it.

use std::collections::BTreeMap;

use kedge_core::{
    ids::{AppName, NodeId},
    status::{RefusedLogins, Served, Waits},
};
use kedge_registry::admin::Status;
use serde::Serialize;

use super::finding::{Finding, Health, finding, some_of};

pub const KINDS: [&str; 3] = ["derive", "read", "write"];
const DERIVE: usize = 0;
const READ: usize = 1;
const WRITE: usize = 2;
/// A hundred times the goal. A single late request is no finding.
const MAX_LATE_SHARE: f64 = 0.001;
const MIN_LATE: u64 = 2;
/// A write waits for up to three syncs in a row, and a derive for one confirm.
const SLOW_SYNC_MS: u64 = 200;
/// Three of these leave a write almost no time, so it is a finding even if none was late just now.
const STALLING_SYNC_MS: u64 = 500;
const SLOW_CONFIRM_MS: u64 = 200;
const HEAVY_PERCENT: u8 = 40;
const HALTED_PERCENT: u8 = 10;
/// In a minute. Fewer may be somebody's trial with the wrong token.
const MIN_UNSIGNED_LOGINS: u64 = 3;

/// The sum of the nodes' last few seconds.
#[derive(Debug, Default, Serialize)]
pub struct Clients {
    /// By [`KINDS`].
    pub asked: [u64; 3],
    pub late: [u64; 3],
    pub handshakes_shed: u64,
    /// Only while requests are late.
    pub slow_part: Option<Part>,
    /// Only an admin is told names.
    #[serde(skip)]
    pub heaviest: Option<AppName>,
    #[serde(skip)]
    most_refused: Option<(AppName, u64)>,
    /// Where the slow part is.
    #[serde(skip)]
    nodes: Vec<NodeId>,
    #[serde(skip)]
    stalling: Vec<NodeId>,
    /// Those that are stopped again and again, each with the share of its time.
    #[serde(skip)]
    halted: Vec<(NodeId, u8)>,
    /// Those that are past their capacity, each with the share of sessions that it ignores.
    #[serde(skip)]
    ignoring: Vec<(NodeId, u8)>,
    #[serde(skip)]
    logins: RefusedLogins,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Part {
    ClientThreads,
    Confirms,
    Disks,
    /// Between a write's arrival and its anchor, with the key nodes' disks in good order.
    Anchors,
    Unknown,
}

type Seen<'a> = (NodeId, Option<&'a Served>, Waits);
type IsSlow<'a> = &'a dyn Fn(&Seen) -> bool;

impl Clients {
    pub fn of(status: &Status) -> Self {
        let live = status.nodes.iter().filter(|node| node.live);
        let reports = live.filter_map(|node| Some((node.node, node.report.as_ref()?)));
        Self::sum(&Vec::from_iter(
            reports.map(|(node, it)| (node, it.served.as_deref(), it.waits)),
        ))
    }

    /// `None` without requests.
    pub fn on_time_share(&self, kind: usize) -> Option<f64> {
        let (asked, late) = (self.asked[kind], self.late[kind]);
        (asked > 0).then(|| 1.0 - late.min(asked) as f64 / asked as f64)
    }

    pub fn findings(&self) -> impl Iterator<Item = Finding> {
        let shed = (self.handshakes_shed >= MIN_LATE).then(|| {
            let problem = format!("{} connections were just turned away", self.handshakes_shed);
            let remedy = "look for clients that dial again and again, check the nodes' limit on open files, or add key nodes";
            finding(Health::Degraded, problem, remedy)
        });
        let disks = (!self.stalling.is_empty()).then(|| {
            let problem = format!(
                "{} takes over half a second to sync",
                some_of(&self.stalling)
            );
            finding(Health::Degraded, problem, "mend or replace the disks")
        });
        let halted = self.halted.iter().map(|it| it.1).max().map(|percent| {
            let nodes = some_of(&Vec::from_iter(self.halted.iter().map(|it| it.0)));
            let problem = format!("{nodes} is stalled for up to {percent}% of the time");
            let remedy = "raise its CPU limit, and check its machine for swapping and other load";
            finding(Health::Degraded, problem, remedy)
        });
        let ignoring = self.ignoring.iter().map(|it| it.1).max().map(|percent| {
            let nodes = some_of(&Vec::from_iter(self.ignoring.iter().map(|it| it.0)));
            let problem = format!(
                "{nodes} ignores up to {percent}% of its library clients or new connections"
            );
            finding(Health::Degraded, problem, "add key nodes or cores")
        });
        let logins = (self.logins.unsigned >= MIN_UNSIGNED_LOGINS).then(|| {
            let count = self.logins.unsigned;
            let problem = format!("{count} logins in the last minute had a token that no listed key has signed");
            let remedy = "if their issuer has a new key, run `kedge ca add-issuer` again, or have a keeper follow its keys";
            finding(Health::Degraded, problem, remedy)
        });
        [halted, ignoring, self.lateness().or(disks), shed, logins]
            .into_iter()
            .flatten()
    }

    /// For an admin's eyes.
    pub fn findings_on_apps(&self) -> impl Iterator<Item = Finding> {
        let heavy = self.heaviest.as_ref().map(|app| {
            let problem = format!("app {app} keeps the late nodes busiest");
            let remedy = format!("if that is not as it should be, run `kedge app rates {app}`");
            finding(Health::Degraded, problem, remedy)
        });
        let refused = self.most_refused.as_ref().map(|(app, count)| {
            let problem = format!("app {app} is held to its share: {count} requests just refused");
            let remedy =
                "have it slow down, raise its limits with `kedge app rates`, or add key nodes";
            finding(Health::Safe, problem, remedy)
        });
        let RefusedLogins { count, why, .. } = &self.logins;
        let logins = (*count > 0).then(|| {
            let problem = format!(
                "logins or renewals refused in the last minute: {count}, such as with {why:?}"
            );
            finding(
                Health::Safe,
                problem,
                "`kedge audit export` has each one's address and reason",
            )
        });
        heavy.into_iter().chain(refused).chain(logins)
    }

    fn sum(seen: &[Seen]) -> Self {
        let (mut sum, mut refused) = (Self::default(), BTreeMap::<_, u64>::new());
        let has_slow_disk = seen.iter().any(|it| it.2.sync_ms >= SLOW_SYNC_MS);
        for served in seen.iter().filter_map(|it| it.1) {
            // The greediest app's refusals are its own doing, unless slow disks have filled the queues.
            let total = served
                .refused
                .iter()
                .fold(0, |sum: u64, it| sum.saturating_add(*it));
            let others = total.saturating_sub(served.most_refused.as_ref().map_or(0, |it| it.1));
            for kind in 0..KINDS.len() {
                let undeserved = match kind == WRITE && has_slow_disk {
                    true => served.refused[kind],
                    false => served.refused[kind].min(others),
                };
                let late = served.late[kind].saturating_add(undeserved);
                sum.asked[kind] = sum.asked[kind].saturating_add(served.asked[kind]);
                sum.late[kind] = sum.late[kind].saturating_add(late);
            }
            sum.handshakes_shed = sum.handshakes_shed.saturating_add(served.handshakes_shed);
            sum.logins.add(&served.logins);
            if let Some((app, count)) = &served.most_refused {
                let total = refused.entry(app.clone()).or_default();
                *total = total.saturating_add(*count);
            }
        }
        let stalling = seen.iter().filter(|it| it.2.sync_ms >= STALLING_SYNC_MS);
        sum.stalling = stalling.map(|it| it.0).collect();
        let halted = (seen.iter()).filter_map(|it| Some((it.0, it.1?.stalled_percent)));
        sum.halted = halted.filter(|it| it.1 >= HALTED_PERCENT).collect();
        let ignoring = (seen.iter()).filter_map(|it| Some((it.0, it.1?.ignored_percent)));
        sum.ignoring = ignoring.filter(|it| it.1 > 0).collect();
        sum.most_refused = refused.into_iter().max_by_key(|(_, count)| *count);
        if (0..KINDS.len()).any(|kind| sum.is_late(kind)) {
            sum.blame(seen);
        }
        sum
    }

    fn is_late(&self, kind: usize) -> bool {
        self.late[kind] >= MIN_LATE && self.on_time_share(kind) < Some(1.0 - MAX_LATE_SHARE)
    }

    fn blame(&mut self, seen: &[Seen]) {
        let late = |it: &Seen| it.1.is_some_and(|it| [it.late, it.refused] != [[0; 3]; 2]);
        let heavy = |it: &Seen| {
            let busiest = it.1?.busiest.clone();
            busiest.filter(|(_, percent)| late(it) && *percent >= HEAVY_PERCENT)
        };
        let heaviest = seen.iter().filter_map(heavy).max_by_key(|it| it.1);
        self.heaviest = heaviest.map(|(app, _)| app);
        let only_writes = !self.is_late(DERIVE) && !self.is_late(READ);
        let suspects: [(Part, IsSlow); 5] = [
            (Part::Disks, &|it| {
                !self.is_late(DERIVE) && it.2.sync_ms >= SLOW_SYNC_MS
            }),
            (Part::Confirms, &|it| {
                late(it) && it.2.confirm_ms >= SLOW_CONFIRM_MS
            }),
            (Part::ClientThreads, &|it| heavy(it).is_some()),
            (Part::Anchors, &|it| late(it) && only_writes),
            (Part::Unknown, &late),
        ];
        let found = suspects.into_iter().find_map(|(part, is_slow)| {
            let nodes = Vec::from_iter(seen.iter().filter(|it| is_slow(it)).map(|it| it.0));
            (!nodes.is_empty()).then_some((Some(part), nodes))
        });
        (self.slow_part, self.nodes) = found.unwrap_or_default();
    }

    fn lateness(&self) -> Option<Finding> {
        let (cause, remedy) = match self.slow_part? {
            Part::Disks => ("has a slow disk", "mend or replace the disks"),
            Part::Confirms => (
                "waits long for the registry",
                "check the replicas' load, and the links to and between them",
            ),
            Part::ClientThreads => ("is busy", "add key nodes, or slow the busiest app"),
            Part::Anchors => (
                "waits long for anchors",
                "check the replicas' disks, and the links between regions",
            ),
            Part::Unknown => ("answers late", "check their load, disks and logs"),
        };
        let shares = (0..KINDS.len())
            .filter(|&kind| self.is_late(kind))
            .map(|kind| {
                let percent = 100.0 * self.on_time_share(kind).unwrap_or(0.0);
                format!(
                    "{:.1}% of {}s",
                    (10.0 * percent).floor() / 10.0,
                    KINDS[kind]
                )
            });
        let (shares, nodes) = (Vec::from_iter(shares).join(", "), some_of(&self.nodes));
        let problem = format!("only {shares} are on time: {nodes} {cause}");
        Some(finding(Health::Degraded, problem, remedy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(late: [u64; 3], busy: u8, sync_ms: u64, confirm_ms: u64) -> Clients {
        let served = Served {
            asked: [10_000, 1000, 100],
            late,
            busiest: Some(("hog".parse().unwrap(), busy)),
            ..Served::default()
        };
        let waits = Waits {
            sync_ms,
            confirm_ms,
        };
        Clients::sum(&[
            (NodeId([1; 16]), Some(&served), waits),
            (NodeId([2; 16]), None, Waits::default()),
        ])
    }

    #[test]
    fn late_requests_are_a_finding_that_names_the_slow_part() {
        for (clients, part) in [
            (judge([5, 1, 1], 90, 400, 900), None),
            (judge([0, 0, 10], 1, 900, 80), Some(Part::Disks)),
            (judge([0, 0, 10], 1, 5, 80), Some(Part::Anchors)),
            (judge([500, 0, 0], 1, 900, 400), Some(Part::Confirms)),
            (judge([500, 0, 0], 90, 5, 80), Some(Part::ClientThreads)),
            (judge([0, 50, 0], 1, 5, 80), Some(Part::Unknown)),
        ] {
            assert_eq!(clients.slow_part, part);
            assert_eq!(clients.findings().count(), usize::from(part.is_some()));
        }
        assert_eq!(judge([0; 3], 1, 900, 80).findings().count(), 1);
        let problem = judge([0, 0, 10], 1, 900, 80).lateness().unwrap().problem;
        assert_eq!(
            problem,
            "only 90.0% of writes are on time: node 01010101 has a slow disk"
        );
    }

    #[test]
    fn refusals_are_late_unless_they_are_the_greediest_apps_own_doing() {
        let late = |greediest: u64, sync_ms| {
            let served = Served {
                asked: [0, 0, 100],
                refused: [0, 0, 50],
                most_refused: Some(("hog".parse().unwrap(), greediest)),
                ..Served::default()
            };
            let waits = Waits {
                sync_ms,
                confirm_ms: 0,
            };
            Clients::sum(&[(NodeId::default(), Some(&served), waits)]).late[WRITE]
        };
        assert_eq!([late(50, 5), late(30, 5), late(50, 900)], [0, 20, 50]);
    }

    #[test]
    fn a_node_that_ignores_clients_is_a_finding_although_it_counts_none_as_late() {
        let served = Served {
            ignored_percent: 40,
            ..Served::default()
        };
        let clients = Clients::sum(&[(NodeId::default(), Some(&served), Waits::default())]);
        assert!(clients.findings().any(|it| it.health == Health::Degraded));
    }

    #[test]
    fn only_an_admin_is_told_the_apps_name() {
        let clients = judge([500, 0, 0], 90, 5, 80);
        let public = serde_json::to_string(&(&clients, Vec::from_iter(clients.findings())));
        assert!(!public.unwrap().contains("hog"));
        assert!(
            clients
                .findings_on_apps()
                .any(|it| it.problem.contains("hog"))
        );
    }
}
