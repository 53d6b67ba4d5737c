# Mending 0.5.0: what the fixes broke, what they cost, and what is open

Models that tested 0.5.0 left 103 cases. Each bug that has been fixed has its file in `bugs/`, and each open one is a [known issue](../docs/reference/known-issues.md). This page has what belongs to no one bug.

At 248eb345, on a development build, 97 of the cases pass. `revoked-client-at-frozen-node` and `used-certificate-ends` fail. The fix for `migration-shuts-out-a-replica` was undone afterwards, which leaves 96. The fixes stop the set-up of four, which pass as adapted: [two for the roll call](#the-roll-call-and-the-cases), and [two others](#two-adapted-cases).
`half-imported-key-is-used` passes without reaching its trigger, so `a_half_imported_key_neither_signs_nor_calls_a_signature_false` stands for it.

## Fixes made bugs
Each group of fixes went to a model that had not written it, for 15 to 30 minutes on real processes. Every group had passed its cases and its own new tests.

| Fixes to | Finds | Of those, new since 0.5.0 |
|---|---:|---:|
| Secrets and their tools | 16 | 10 |
| Clients, the cache and folders | 10 | 6 |
| Those two again, after their mending | 9 | 6 |
| Keys | 16 | 12 |
| Revocations and the audit trail | 14 | 4 |
| Rollbacks and recoveries, cut short and with no load | 4 | 2 |
| Outages | 4 | 2 |

Two causes came up again and again.
- **A new meaning in an old layout.** A mark, a note or a second line needed no new format, so it was written at format 5, where 0.5.0 read it as something else. Unchanged bytes are no proof: run the real old release on them.
- **A new refusal with no way on.** A guard met a documented routine, such as a rotation after a renaming, or a service that starts after its agent.

Most of these finds are mended. No tester has seen that last mending, for any group, and the one repeat above suggests that it has bugs too.

## What the fixes cost
`kedge-lab compare --runs 1 --seconds 2`, for 15fab2f7 and 693fdfba in turn, on an idle 32-core machine. Thousands a second, in the order of the runs:

| Row | 0.5.0 | Mended | Medians |
|---|---|---|---|
| `kedge3.http1` | 184, 165, 177 | 171, 173, 185 | −2% |
| `kedge3.derive` | 4,597, 4,596, 4,424 | 4,415, 4,547, 4,783 | −1% |
| `kedge5.get` | 605, 667, 603 | 582, 549, 629 | −4% |
| `kedge5.put` | 41.8, 42.3, 43.1 | 40.2, 41.8, 40.8 | −4% |
| `kedge5.put_one` | 0.400, 0.396, 0.406 | 0.394, 0.401, 0.428 | 0 |

Only reads and writes fall outside 0.5.0's range. Which fix costs that was not traced. Secrets with labels, and logged-in clients, were not timed.

The same for 48319856, after the second batch. Every median is within 0.5.0's range, which is wide:

| Row | 0.5.0 | Mended | Medians |
|---|---|---|---|
| `kedge3.http1` | 186, 178, 157 | 169, 172, 176 | −4% |
| `kedge3.derive` | 4,464, 3,577, 4,771 | 4,695, 4,359, 4,621 | +4% |
| `kedge5.get` | 622, 524, 639 | 592, 567, 618 | −5% |
| `kedge5.put` | 39.8, 38.7, 44.7 | 41.4, 39.2, 41.5 | +4% |
| `kedge5.put_one` | 0.400, 0.360, 0.404 | 0.404, 0.356, 0.410 | +1% |

The same for c03f8451, after the third. Writes are now clearly slower. The likely cause, not traced, is the mark's sync with each write:

| Row | 0.5.0 | Mended | Medians |
|---|---|---|---|
| `kedge3.http1` | 150, 156, 159 | 147, 158, 151 | −4% |
| `kedge3.derive` | 4,540, 4,232, 4,475 | 4,452, 4,278, 4,385 | −2% |
| `kedge5.get` | 543, 576, 493 | 517, 594, 530 | −2% |
| `kedge5.put` | 36.4, 39.4, 39.5 | 30.7, 34.1, 36.6 | −13% |
| `kedge5.put_one` | 0.363, 0.346, 0.332 | 0.292, 0.252, 0.280 | −19% |

## The second batch of fixes
CI refused the first batch for [one test](bugs/a-pong-ended-the-back-off.md) that failed half of the time. The second added the roll call, retirements, the [new oracle](an-oracle-with-one-excuse.md) and the checks of keys.

| Tester of | Finds |
|---|---:|
| The core, after the first batch: 577,000 requests, none wrong | 5 |
| Clients, likewise | 5 |
| The operator's tools, likewise | 13 |
| The roll call | 11 |
| Revocations | 14 |
| Late writes, long reads and `rollback` | 6 |
| Retirements, accepted losses and short disks | 8 |
| Keys and the audit trail | 8 |

Those of the last row came too late to mend. Of the others most are mended, and the rest are known issues. Again no tester has seen the last mending of any group.
The machine was the limit: at a load average near 180 a build took nine minutes, and a whole run of the tests could not finish beside the work.

### Long runs
| Run | Result |
|---|---|
| Disaster seeds 200,000 to 203,999 at 48319856, under the new oracle | No older answer. Two fail, and are [not traced](#not-traced) |
| Ordinary seeds 3,000,000 to 3,004,999, likewise | Clean |
| [Secrets' lives](leads-on-secrets-and-keys.md), 3,250 | 26 differed. Four of those still do, all known issues |
| [Keys' lives](key-lives.md), 600 | 583 clean, 15 ended at a write in doubt, and 2 led to a looser check |
| The clients' tests and the new ones outside the simulator, 231 Rust tests five times | Clean |

### The roll call and the cases
Nine cases restart everything with a member off, and expect service. Eight now stop in their set-up, and `admin-in-office-locked-out` fails at its last plain `recover`.
- `silent-loss-before-a-node-objects` can't pass as written under any design. Its two restarts look the same to the servers, and it wants the first to serve and the second not to.
  It passes here, and fails on 0.5.0, if the absent node joins the first restart, stops before the write, and gets its earlier disk back.
- These pass with the standing excuse signed at boot, and nothing else changed: `node-without-view-and-keys-is-not-heard`, `recover-picks-a-fork-unasked`, `silent-loss-after-registry-rollback`, `era-given-out-twice`, `two-futures`, `given-up-nodes-win`, `given-up-admin-rules` and `admin-in-office-locked-out`.

## The third batch of fixes
It added the independent checks of [progress](progress-while-faults-last.md), [answers](true-answers.md) and [rights](rights-lives.md). Each fails on 0.5.0.
Its authors saw `used-certificate-ends` and `migration-shuts-out-a-replica` pass. Nobody ran all 103 cases afterwards.

| Tester of | Finds |
|---|---:|
| The core, after the second batch | 5 |
| Clients, likewise | 3 |
| The operator's tools, likewise | 5 |
| Earlier leads | 0 |
| Lost records, `rollback` and time votes | 5 |
| Cold starts and removed nodes | 1 |
| Keys, revocations and the audit trail | 6 |
| Full disks | 3 |

No tester has seen what followed d3a59315. Several authors did not see each new test fail without its fix.

Long runs of the simulator found more regressions than the testers of the same changes did. Run 6,000 disasters and 20,000 ordinary seeds after any change to cold starts: the author's 165 and 500 were clean.

| Run | Result |
|---|---|
| 8,000 disasters from 300,000, before this batch's changes to cold starts | Clean |
| 6,000 ordinary seeds from 4,000,000, likewise | [One failed](bugs/a-raise-looked-like-a-rollback.md) |
| 6,000 disasters from 400,000 at fe79e5bd | Seven failed. They pass at d15b356d, which has fixes for them, but also deals each seed anew |
| About 17,000 ordinary seeds from 5,000,000, likewise | Two wrong answers, both from [proposing stored writes again](bugs/a-cold-start-dropped-a-stored-write.md), and mended. Three needed `--accept-loss`, which is over the cap, and are not traced |
| 8,000 seeds of lasting faults at 1380ed01 | Clean |
| 4,000 disasters from 500,000 at d15b356d | Three failed, as in 2 below |
| 10,000 ordinary seeds from 6,000,000, likewise | No wrong answer. One needed `--accept-loss` |
| Over 6,000 seeds of lasting faults from 100,000 at aaa9c73d, cut short | 102171 and 106326 fail. In the second a node serves 9 s after its last anchor, which breaks P4, and is not traced |
| 1,000 sequences of rights from 300,000, likewise | 300720 and 300753 differ, and are not traced. In one a keeper's certificate is shut out |
| 1,000 lives of keys, before 28f52844 | Clean |
| 1,500 lives of secrets | Two differ: a needless version, and probably the known issue on quotas |
| The 169 cases of earlier releases, at f6ce2d56 | 160 pass. Eight meet the roll call: the seven above and `fence-never-lifted`. `keeper-locks-out-others` found no name with a lower hash |
| The 20 faults and 51 inputs, likewise | All pass |

## The fourth batch of fixes
A tester of the tools found three bugs, and one of the clients two. All five are mended. The testers of the core and of this batch ran no faults, so neither counts as tested.

| Run | Result |
|---|---|
| The 103 cases, at ecc33782 | 98 pass. The frozen node fails, and the same four stop in their set-up |
| The 169 cases of earlier releases, likewise | 160 pass, and seven meet the roll call. `padded-admin-set` and `ended-issuer-revived` can no longer splice their files |
| The real 0.5.0 forward, back, forward and raised, with kills, likewise | 65,319 requests, none wrong. With 96 power cuts, 38,219 more |
| Backups of each earlier release, likewise | They restore. After 0.2.0's migration one secret's `max_versions` showed 0, and not 2 |
| The large models, and 34 fuzz targets for 60 s each, likewise | Clean |
| The mutations, likewise | [13 survived](bugs/later-rules-masked-mutations.md), and are now caught |
| The soak for six minutes, not an hour, likewise | No promise broken |
| 20,000 ordinary seeds from 7,000,000, and 12,000 of lasting faults from 200,000, likewise | Clean |
| 11,000 disasters from 600,000 and 610,000, likewise | Eleven fail. Eight were one bug, since mended. [612997 and 612168](bugs/two-disaster-seeds-that-stay-open.md) stay open. 603580 asks for `--accept-loss` needlessly |
| 4,000 disasters from 620,000 at b40af2b8 | In 620967 and 623329 a recovery does not end. In 621589 a held order accepts a loss, which may be the oracle's mistake |
| 20,000 seeds of lasting faults from 300,000, likewise | In six a node does not write: 304566, 306859, 307483, 314714, 318878 and 319221. All six fail at ecc33782 too |
| Three times 1,000 sequences of rights | 400436, 400681, 410816 and 420138 differ. Release 0.7.0 mends [the first two](bugs/a-serial-stayed-revoked-in-another-app.md) and [the third](bugs/a-leftover-bundle-revived-a-key.md) |
| 1,000 lives of keys from 800,000 at cb49dd6f | Clean |
| 5,000 lives of secrets from 800,000, likewise | Six differ, and are not traced: 801325, 801336, 801834, 803283, 804317 and 804428 |

## What to take first
1. The failures above, and the two of [the independent check](evidence/independent-check.md). In its disaster 64, lost writes returned after every disk went back. That may be the judge's mistake: `_settle` sets `self.end` before `_read`.
2. Wrong answers and losses that have had no real attempt: seed 612997, `a_stored_write_is_dropped…`, `a_node_that_is_turned_away…`, and the late write through an agent of 0.5.0. For the last, a client's hello states its format, so nodes could mark its writes.
3. Real faults on the fourth batch. If all members read their disks late and hold a stored write, there may be no sequencer. A node that needs a peer's second proof may refuse more often in a partial cut.
4. The known issues without a test, and promises 171, 179, 182, 195 and 230, which have no row in the evidence.
5. The release's checks at full length on its own commit, the cost of the fourth batch, and the installs from the archive and from a git URL.

## Not traced
- At a load average near 60, `test_a_planned_stop_cuts_no_write…` once lost a connection. HAProxy's check has only 50 ms. It passed 36 of 36 afterwards, and now shows HAProxy's reasons.
- `a_registry_that_went_back_before_the_migration…` once got no answer from its node, where it wanted 503. That node had registered just after another's objection, and probably had no certificate. The test now asks all three: none may serve, and one must say 503. A reviewing model calls that slightly looser, since two nodes may now never answer. It also notes that `http/audit.rs` takes its expected exit code from the report.
- At a load average near 190, the witness's short run was not safe 90 s after its crowd grew to 24. Its logs are lost. It failed again while the machine's disk was full.
- In disaster seed 101074 of a build since changed, a recovery never ended: the leader proposed without end after a second adoption. `has_new_revocations` may never settle. The seed passes at 3397531a and 58218111.

Seed 201677 was [a real bug](bugs/a-replaced-recovery-waited-for-ever.md). In 200168 the oracle had never seen a block that was sent only to nodes that were off. It now notes blocks when they are sent.

## Leads
- A fast clock in a history that was given up can stop the cluster needlessly. A step over empty blocks ends live watches. `unread-…` folders pile up.
- While a dead dropped node is silent, `audit export` does not look for unrecorded writes. One whose issuer is revoked stays silent.
- Only the submitting command, and for a keeper one replica, checks that a CA gains no revoked key.
- The manual puts each authority on a registry machine, so a retired machine has one that may never have heard of its retirement.
- A backlog of expiries drains a full disk's ballast by 4 KiB a second, so reads may stop after about 26 minutes. Secrets that `time set` brings back are not paced at all.
- An interrupted `restore --key` that adds over seven versions to a key in use may apply the backup's disabling and period when it is repeated.
- A node that is dropped just before most members die returns only as a joiner.
- `Query::Changed` checks its span and the format before the caller's right, so such a refusal leaves no audit record.
- Nothing tests that reads wait for a stalled sealer. The lab's model of when a majority must serve does not know the roll call, and no soak has run since.

## A fix that was left out
This lets some clients that lost nothing go on after a plain recovery. It passed its scripts, but had no seeds and no review.

```diff
From e0d9196c07a3fb8ae6b32f9be12331c4e18b70e8 Mon Sep 17 00:00:00 2001
From: anchored-enclave-key-cluster maintainers
 <maintainers@users.noreply.anchored-enclave-key-cluster.example>
Date: Sat, 9 Jan 2027 12:43:02 +0000
Subject: [PATCH] Let on a client that has seen just the last kept write

Versions leap, so that number names one write even if no server remembers
the client's branch.
---
 crates/core/src/branches.rs                    |  6 +++++-
 docs/histories.md                              |  2 +-
 .../a-client-that-lost-nothing-stayed-out.md   | 14 ++++++++++++++
 testing/sim/src/rollbacks/scripts/clients.rs   | 18 +++++++++++++++---
 4 files changed, 35 insertions(+), 5 deletions(-)
 create mode 100644 journal/bugs/a-client-that-lost-nothing-stayed-out.md

diff --git a/crates/core/src/branches.rs b/crates/core/src/branches.rs
index d27907dc..585becff 100644
--- a/crates/core/src/branches.rs
+++ b/crates/core/src/branches.rs
@@ -231,7 +231,11 @@ impl Branch {
         let kept = &self.weighed.kept;
         // † A recovery's own version says nothing: its chain may have leapt there on a branch that no view lists.
         if !kept.is_empty() {
-            return (kept.iter()).any(|it| are_near(it.epoch, epoch) && version <= it.version);
+            // Versions leap, so one names the same write on any branch, even on one that nobody remembers.
+            let has = |it: &Kept| {
+                version == it.version || are_near(it.epoch, epoch) && version < it.version
+            };
+            return kept.iter().any(has);
         }
         // † Format 4 has no room for that list. There only a recovery leaps, which shows by its era.
         let known = (version >> ERA_SHIFT).max(self.after.era.into());
diff --git a/docs/histories.md b/docs/histories.md
index 4a92865a..9dfd59a0 100644
--- a/docs/histories.md
+++ b/docs/histories.md
@@ -85,7 +85,7 @@ A library client's answers belong to its lease's branch. Before it takes a lease
 | A plain recovery | It kept the writes of the client's own branch up to that version. The view notes this for the last branch before it, and for each that it left out |
 | A founding | It knew of the client's branch, from the registry or from a node. Any other branch may have begun after it, so those clients must restart |
 
-A recovery knows how far its chain has a branch's writes from the registry's head, the nodes' newest blocks and their views. If all that told of a branch's end have gone back, its clients must restart, even if they lost nothing.
+A recovery knows how far its chain has a branch's writes from the registry's head, the nodes' newest blocks and their views. If all that told of a branch's end have gone back, a client of it goes on only if the highest version that it has seen is just where the kept writes end. The others must restart, even if they lost nothing. Their errors say so, and an agent is not ready.
 
 ## Foundings
 A founding lists the nodes that showed it a view, and every branch that they or the registry knew of.
diff --git a/journal/bugs/a-client-that-lost-nothing-stayed-out.md b/journal/bugs/a-client-that-lost-nothing-stayed-out.md
new file mode 100644
index 00000000..39ddc866
--- /dev/null
+++ b/journal/bugs/a-client-that-lost-nothing-stayed-out.md
@@ -0,0 +1,14 @@
+# A client that had lost nothing stayed out
+
+**Found by** a model that read the manual for promises that had been loosened.
+
+**How it showed.** Every server went back to before the last cold start, and a plain recovery kept every write. Running library clients were refused until they restarted.
+
+**Cause.** A recovery vouches for a client by [its branch](a-client-went-on-behind-itself.md), and nobody remembered that one.
+
+**Fix.** Versions leap, so one number names one write on any branch. A client whose highest version is just where a recovery's kept writes end has lost nothing. That covers one that has watched, listed or read many since the last write, and rests on the odds in numbers.md.
+
+**What stays.** A lower version could be a kept write, or one of a lost branch that a kept branch has leapt over. The view holds the same in both cases, so no rule on it can tell them apart.
+That takes a list of all leaps in the data, which changes blocks, digests and backups. Letting in a version that is merely near would multiply the odds of a wrong answer.
+
+**Test.** `a_client_that_has_seen_the_last_kept_write_goes_on_although_no_server_remembers_its_branch`, which was the known issue's. That now has a write before the recovery.
diff --git a/testing/sim/src/rollbacks/scripts/clients.rs b/testing/sim/src/rollbacks/scripts/clients.rs
index e1ebb906..9f18ad71 100644
--- a/testing/sim/src/rollbacks/scripts/clients.rs
+++ b/testing/sim/src/rollbacks/scripts/clients.rs
@@ -144,7 +144,7 @@ fn a_client_goes_on_once_the_admins_have_accepted_the_loss_of_its_write() -> Che
 }
 
 /// The client takes a lease after a cold start, and nobody writes. Then disks go back to just before that start.
-fn recover_with_every_write(letters: &str) -> Checked {
+fn recover_with_every_write(letters: &str, writes_first: bool) -> Checked {
     let mut stage = cluster(3, 0)?;
     if !stage.world.is_real(LIBRARY_CLIENT) {
         stage.world.start_library();
@@ -160,6 +160,12 @@ fn recover_with_every_write(letters: &str) -> Checked {
     let since = &stage.world.clients.operations[last + 1..];
     assert!(!since.iter().any(|it| matches!(it.kind, Kind::Write(_))));
     stage.strike_as(whole, letters);
+    if writes_first {
+        stage.goes_on()?;
+        stage.write()?;
+        stage.pass(SECOND)?;
+        stage.strike_as(0, "eee rrr");
+    }
     stage.demand_recovery()?;
     assert!(stage.count(PLAIN) > 0 && stage.count(PLAIN) == stage.count(ANY));
     stage.reads_back(last)?;
@@ -169,11 +175,17 @@ fn recover_with_every_write(letters: &str) -> Checked {
 
 #[test]
 fn a_client_that_lost_nothing_goes_on_if_one_node_remembers_its_branch() -> Checked {
-    recover_with_every_write("eee rrr")
+    recover_with_every_write("eee rrr", false)
+}
+
+#[test]
+fn a_client_that_has_seen_the_last_kept_write_goes_on_although_no_server_remembers_its_branch()
+-> Checked {
+    recover_with_every_write("eee bbb", false)
 }
 
 #[test]
 #[should_panic(expected = "the client must restart")]
 fn known_issue_a_client_that_lost_nothing_stays_out_if_no_server_remembers_its_branch() {
-    recover_with_every_write("eee bbb").unwrap();
+    recover_with_every_write("bbb bbb", true).unwrap();
 }
-- 
2.47.3

```

## Two adapted cases
Both still fail on 0.5.0, and a model that wrote neither found them as strict.

```diff
--- ready-joiners-end-two-regions
+++ ready-joiners-end-two-regions
@@ -30,3 +30,6 @@
         start(*new)
-        need(until(lambda: all(map(cluster.is_ready, new)), 150), "the new nodes were not ready in 150 s")
+        if not until(lambda: all(map(cluster.is_ready, new)), 150):
+            # One rightly waits for the other's copy to end.
+            link.rate = 0
+            need(until(lambda: all(map(cluster.is_ready, new)), 60), "the new nodes were not ready in 210 s")
         if CONTROL:
--- expired-secrets-hold-the-disks
+++ expired-secrets-hold-the-disks
@@ -3,3 +3,3 @@
 1. Three nodes have volumes of 256 MiB. The app has the default quota, and dates all its writes.
-2. It writes secrets with a lifetime of one second until it is refused for the disks' sake. They all expire.
+2. It writes secrets with a lifetime of 45 s until it is refused for the disks' sake. They all expire.
 
@@ -20,3 +20,3 @@
         plain.put_all(node, {"password": b"old"})
-        entry = {"value": base64.b64encode(os.urandom(50_000)).decode()} | ({} if CONTROL else {"ttl": 1})
+        entry = {"value": base64.b64encode(os.urandom(50_000)).decode()} | ({} if CONTROL else {"ttl": 45})
         names, refusals = [], 0
@@ -33,3 +33,3 @@
         listed = lambda: len(json.loads(plain.call(node, "GET", "/v1/secrets")[1]).get("secrets", []))
-        need(until(lambda: listed() == 1, 30), "the secrets did not go")
+        need(until(lambda: listed() == 1, 75), "the secrets did not go")
         put = lambda: plain.call(node, "POST", "/v1/write", {"writes": [entry | {"name": it} for it in more]})
```
