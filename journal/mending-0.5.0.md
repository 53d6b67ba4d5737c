# Mending 0.5.0: what the fixes broke, what they cost, and what is open

Models that tested 0.5.0 left 103 cases. Each bug that has been fixed has its file in `bugs/`, and each open one is a [known issue](../docs/known-issues.md). This page has what belongs to no one bug.

At 75d48b4f, on a development build, 94 of the cases pass and 7 fail. The fixes stop the set-up of two, which pass [as adapted](#two-adapted-cases).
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

## What to take first
1. `rollback` after `import --history` exits with 0 wrongly, in plain use. It is 13 of the 16 differences that [the model](secret-lives.md) still finds.
2. Members that are off are not waited for, and retired replicas can serve: see [the two roll calls](two-roll-calls.md). The oracle still repeats the product's rules.
3. New testers for the last mending of every group.
4. The independent checks for keys, reads, progress and rights, which nobody has written yet.

## Not traced
- At a load average near 190, `a_frozen_node_behind_a_frozen_relay_is_revoked` and `a_frozen_node_beside_a_frozen_sequencer_is_revoked` each reported data sent to the revoked node 20 s after its revocation.
  In both, the frozen relay was the sequencer. It may have released older writes at its thaw, which P3 allows, but that is a guess, and [a like report](a-write-sent-again.md) was once a real fault.
- `a_region_reads_about_a_second_after_a_cut…` failed whenever a change dealt its messages anew. [The fix](bugs/a-cut-made-a-node-too-patient.md) was the one of three that passed, by 40 ms.

## Open, with no test
Shown, or admitted by a fix's author:
- `RestoreSecret` through an agent of 0.5.0 can race a forced delete. A first lifetime is refused after Vault's delete of a secret that AWS made.
- If a new secret on a kept name expires, its old versions' copies and kinds are forgotten.
- `recover --accept-loss` printed `"dropped": []` although only the lost nodes had a generation. One run.
- A fast clock in a history that was given up can stop the cluster needlessly.
- Vault's ciphertexts of over 1,000,000 bytes don't open. RSA with `associated_data` gives ones that Vault can't open.

From reading only:
- Any one removal lets nodes step over empty blocks on probation. A step ends live watches. `unread-…` folders pile up.
- While a dead dropped node is silent, `audit export` does not look for unrecorded writes. One whose issuer is revoked stays silent.
- Only the submitting command, and for a keeper one replica, checks that a CA gains no revoked key. Revoked keys are remembered by listing, and not by key.
- KMS's `Verify` calls a retired version's signature invalid. One lost value fails a whole `BatchGetSecretValue`.
- An SDK's retry of an alias call can report a failure after it applied.
- A rollback to a time when `DeleteSecret` stood hides only the newest version.
- A rendered file may outlast its lifetime while only writes stop. An agent that restarts while its notice fails is ready. Cached answers ignore `Kedge-App`.
- `backup` tries only five nodes, so a crowd of joiners may fail it.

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
