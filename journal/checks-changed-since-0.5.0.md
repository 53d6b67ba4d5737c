# Checks and promises that changed since 0.5.0

A model that wrote none of these changes read them; it ran nothing, so the edits that it proposes are untested.

Of the nine looser ones, the second, third and fifth to seventh have since been restored. The first and fourth are expected failures in their old form. Of the eighth, the fast clock has no test, and the ninth stays as a stated limit.

| Check or promise | Change | Verdict |
|---|---|---|
| `a_revoked_node_with_the_first_root_cannot_give_a_recovery_its_view` | A plain recovery had to end despite a forged restoration. Now it must wait, and gets `accept_loss` | **Looser.** This registry has never started cold, so it can't have forgotten a restoration. Delete the added `stays_pending` and `accept_loss` lines. To pass, `risk_of_a_revoked_witness` must ignore appellants at such a registry, as `may_have_gone_back_on` does for objections, but not at an empty one |
| The oracle's `see_stepped_over` | The chain may hold empty blocks that were sent, and that no node applied | Right at format 6. **Looser** below it, where no node may step. Call it only `if self.allowed_format >= Format::V6` |
| `only_whoever_has_a_keys_newest_version_can_add_one` | The rotation's number is no longer checked | **Looser:** version 5 now lies below the newest, so the last line no longer tries to add one on top. Bind the rotation's result as `next`, assert `next > 1003`, and import `(next as u32 + 1, 5)` in place of `(5, 5)` |
| `a_copy_without_a_note_is_known_by_its_dates`, itself new since 0.5.0 | It failed under a later fix, and moved from a new cluster to one of 0.5.0 | **Looser:** a copy that 0.5.0's command makes at a new sequencer is now a conflict, with no test. Add its `Cluster::start()` form again as an expected failure, and a known issue |
| api.md, `batched_after` (promise 175) | A secret that had just gone is listed "only if at most 500 were changed or deleted" | **Looser** than "at any size". End the sentence at "is among them too", and link the known issue |
| numbers.md, Limits (180) | An import may now reuse a *destroyed* key's number | **Looser** in words, since that is an open bug. Restore "even if a lost history gave that name and number to another key", and link the known issue |
| recovery.md and evidence/promises.md (91) | A recovery also waits for nodes that are turned away; "Held" became "Narrowed" | **Looser**, as a fix's cost. Write "**Broken**", and list `a_node_removed_before_a_cold_start…` in the known issues |
| histories.md and trust-model.md (87) | A forged restoration or a fast clock can stop the cluster needlessly | **Looser** than "nothing else does". Both are recorded costs of fixes to lost writes, so no edit restores it. List both under Outages |
| vault.md (210) | Vault's ciphertexts open "up to 1,000,000 bytes" | **Looser** in words, though more open than before. Restore "Its ciphertexts decrypt and rewrap", and list the limit as a known issue |
| `a_revoked_node_has_no_say_before_a_registry_that_has_forgotten_it` | The recovery waits, then gets `accept_loss` | Rightly changed: an empty registry can't tell the forgery from a restoration. The last assertion stays |
| `reboots_do_not_hide_a_rolled_back_registry` | Every replica must list an objector, in place of one node's refusal | As strict |
| `a_node_of_the_later_founding_objects…`, `an_old_note_makes_no_stranger…` | The objector may give either refusal, but must be the registry's only one | As strict |
| The oracle's `was_done_without` | A node that served on a branch begun after the founding is not given up | Rightly changed |
| The simulated admins | They certify a node when `status` tells them to | Rightly changed, at the cost to promise 91 above |
| `known_issue_what_strangers_write_later…` | It sets clocks back; its former case is now a passing test | Rightly changed |
| `known_issue_a_node_that_alone_remembers_its_restoration…` | Replaced by a passing test, whose admins restore the node | Rightly changed |
| `known_issue_a_disk_that_has_lost_its_view…` | Renamed | As strict |
| `nodes_on_old_disks_cannot_drop_those_that_have_the_head` | It makes the write that it had assumed | Rightly changed; new tests have both cases |
| `a_disk_whose_keys_a_recovery_gave_up…`, `an_outage_leaves_the_secret…` | They leave out the new file `mark-…` | As strict for every earlier file |
| The case `ready-joiners-end-two-regions` | The slow link is freed if the joiners are not ready in 150 s | As strict: any run that failed before takes the same steps |
| The case `expired-secrets-hold-the-disks` | Lifetimes of 45 s, not 1 s, so that the disks still fill | As strict: the verdict and its 45 s are unchanged |
| `a_kept_secret_is_gone_to_reads_and_writes…` | An undelete opens only what it names; the destroy moved to `a_destroy_reaches_a_kept_secret` | Rightly changed |
| `test_a_pending_value_is_never_the_previous_one` | It expects the former value | Rightly changed |
| `a_reservation_that_an_import_has_passed…`, `test_each_side_opens_the_others_ciphertexts`, the mutation `import-then-leap` | The rotation after an import leaps | Rightly changed |
| `names_that_cannot_be_files_change_nothing`, and its mutation | The other files stay current, and the whole folder is checked | Rightly changed |
| The HTTP model's rollback | It keeps at least two versions, also of a hidden secret | Rightly changed with the rollback in one write; still an exact comparison |
| `a_restored_cluster_takes_logins…` | `repoint --to-drill` | Rightly changed: a development copy is a drill |
| Upgrades, migrations, releases and the witness | Format 6 | Rightly changed; 0.4.0's runs stay beside 0.5.0's |
| `two_survivors_of_five…`, `a_chain_of_backups_that_0_3_0_took…`, `the_raise_waits_for_every_authority`, RSA's salts | More assertions or cases | As strict, or stricter |
| The node's scenes, the fake nodes and disk, the cache's tests, Python's stand-in servers and import helper, `a_secret_that_was_destroyed_with_no_note…`, the lab's ports | Real hashes, `Content-Length`, new signatures, moved helpers | As strict |
| The mutations `batch-whole-…` (two), `client-answer-leased`, `drill-refuses-old-clients`, `recovery-waiting-node-objects`, `recovery-shut-disk`, `raise-waits-for-authorities`, `no-drop-on-probation` | They follow the code's text | As strict; the same tests must catch them |
| The test profile `without-history` | It leaves out the new `old_secrets` | As strict. `old_imports`, `key_upgrades` and two tests of `putting_back` need the history too |
| keys.md (208) | Eight versions are atomic in a new key, and seven that a key gains | As strict: the eighth was always the copy of the newest |
| history.md (102) | "1.75 times its quota, or more after that was lowered" | Rightly changed: promise 111 needs it |
| history.md (36, 164), backup.md (75) | More cases are named, with exit 3, most below format 6 | Rightly changed |
| storage.md and time.md (42, 102, 185) | Short disks erase expired secrets early, and refuse a keyed write that changes nothing. An unreadable date gets 400 | Rightly changed |
| agent.md (104, 125, 239), aws.md (247) | A bad name holds back no other file; a stop waits 25 s; more imports conflict; a put takes a deleted secret's name | Rightly changed |
| The README, trust-model.md, and the other verdicts in evidence/promises.md | Limits became known issues, and verdicts "Broken" | As strict: the promises stand |

## A second reading, from fd468748 on

Another model, which wrote none of these changes, read them. It ran only the model of a secret, so the other edits that it proposes are untested.

| Check or promise | Change | Verdict |
|---|---|---|
| `a_node_that_was_turned_away_is_heard_once…` | It waits 3 s, not 5, since the new oracle reports a known issue after 4 | **Looser:** a timing changed to pass. Keep 5 s, and excuse that node meanwhile |
| The registry's `with_app`, and the scripts' `cluster` | They sign the standing excuse for all their tests | **Looser:** only tests that restart everything with a node off need it. The rest no longer show a needless wait under the default |
| The simulated admins | They give up awaited members that they have retired, or that `status` names | Right, but **looser** on progress, since no test caps how often |
| `rollbacks/calls.rs` (promise 225) | Any heir whom the registry has forgotten may be refused a revocation | **Looser** than its comment: it does not check that key nodes went back too |
| `an_idle_header_is_given_only…`, and the mutation `no-step-on-probation` | The half on probation is reversed, and the mutation is gone | **Looser** under the standing excuse, where no roll call replaces that guard |
| `a_stalled_sealer_leaves_its_records_overdue` | It checks the log's flag | **Looser:** it does not show that a read waits |
| `a_planned_stop_waits_for_the_records…` | The disk is mended during the stop, not after it | **Looser:** the old fault still loses the record, with exit 1. Keep it as an expected failure |
| `full_disks_keep_only_so_many_keys…` (102) | After 10,000, a keyed delete that deletes nothing gets 429 | The old test was wrong to want no key kept, but the promise is **looser**. List the refusal |
| The known issues of a repeat in another app, and of a widely damaged disk | Their rows are gone | **Looser:** agent.md keeps a warning for a restarted agent, and storage.md one for a disk without room for a segment. Each needs a row and a test |
| The known issues of members that are off | Cut-off members, and nodes that joined later, became limits | **Looser** for the first: a wait at every cold start would prevent it, so it is a trade. The second is a true limit, with no expected failure |
| The oracle's excuses | Nodes that are off or turned away count, and three loosened checks are back | Stricter, but for one **looser** term: `has_run` excuses a node from the older rule on majorities too, even if it was never heard |
| The model of a secret | `rollback` must name an import since, and repeat a `DeleteSecret` that stood | Rightly changed. The draft also let it hide versions that were readable then, after any `DeleteSecret`. That was left out, and the command differs on `put a; put a; kv_delete a 0; mark 1; put a; aws_delete a; aws_restore a; rollback` |
| `nodes_that_hang_up_after_every_handshake…` | Three quarters of 96 clients must meet the old limit, and all the documented one | Rightly replaced: the old limit lay inside the documented jitter. It misses a fault that makes under a quarter hasty |
| The known issue of retired replicas | What is left is a limit | Rightly changed, with a fix and an argument |
| The standing excuse in single tests, and in two rollback seeds of three | An admin's step | Rightly changed. Only a third of a long run has the default |
| `a_plain_recovery_waits_for_a_shut_disk…`, `return_without_a_view`, `a_recovery_goes_on_from_a_majority…` | Their set-ups follow the fixes | As strict |
| `only_a_signer_can_withdraw_a_proposal`, `new_admins_revoke_on_a_registry…`, `test_a_rollback_goes_by_an_imported_history` | Their verdicts are reversed | Rightly changed, as recorded costs of fixes |
| The CAs' revivals, the roots' forger, the cut audit tail, the killed node's reads, the timeline, Python's stand-ins, the other mutations | They follow the code | As strict |
| The other expected failures that now pass or show a remainder, the bounds on lateness, and `a_registry_takes_no_revocation…` | More assertions or cases | As strict, or stricter |
| The model of a key | KMS may refuse a restored copy's blob at the original key | Looser, but right: the manual promises only the reverse. It is a cost of refusing altered names |
| `what_strangers_write_later…`, `no_fast_clock_keeps_an_accepted_loss…` | They expect the oracle's report, and longer advice | As strict |

Since mended, and read again: the script's 5 s, `has_run`, the heirs' excuse and `with_app`. The planned stop, the restarted agent, the cut-off members and the rest of the rollback's guess are known issues with tests.
Still looser: the scripts' `cluster`, the admins' uncapped excuses, the step on probation, the stalled sealer's test, and the missing rows for promises 102 and 225 and for the damaged disk.

After that review, the missing rows were added, and only the 13 scripts that fail without the excuse sign it. Nobody else has read that change.

## The bounds on lateness
Each known issue of lateness now fails in earnest past a bound, or has a passing test beside it. The cut of 3 s has its 500 ms again.
The flood of plain clients has an expected failure for its terms, which allows two, as [measured](how-clients-come-in.md). It was not run, and its share on time has no floor, since that is near zero.
`leader-region-15.toml` has no published figure, for want of an idle machine. The page now says that its figure is for 9 nodes.

## A third reading, from 8ff7a321 to 745c2b81
A third model, which wrote none of these changes, read them. It ran nothing, so "fixed" means that the change and its test cover the case as it was listed.

### Still looser
| Check or promise | Why | Remedy |
|---|---|---|
| Cut-off members are a limit again, with no fix (6) | [The argument](bugs/what-no-roll-call-reaches.md) names a safe rule, which costs availability. That is a trade | Restore the known issue |
| Strangers' later writes are a limit (222) | The proof fails as written. The old replicas start cold, so the second run's disks have a branch that the first's lack | Give the first run such a fork too, and rest it on promise 221 |
| A restored node without its view is a limit (87) | That is shown only for a host that deletes every copy. The test loses one file | Restore the known issue for that |
| The known issue of a stored write is gone (6, 43, 44) | [The fix](bugs/a-cold-start-dropped-a-stored-write.md) still loses it if its holder stops again, or needs over 15 s. A late tail can now renew an expired secret | A row and an expected failure for each |
| So is that of former admins' nodes (87) | One without its view is still unheard, and so is any just after a founding. histories.md has the old rule | The same, and mend that page |
| `needed`, in the check of lasting faults (95, 198, 201) | After six failing seeds, it excuses a sound majority of nodes that serves nothing because one was dropped. membership.md got a warning. Its use is now capped at 15 seeds in 100 | A row and an expected failure |
| Its `due_to_serve` (191) | One harmed joiner excuses all sound ones, although the window may have room | Excuse only those that wait |
| Unattended restarts (84), and recoveries that end by themselves (91) | The first is called "Narrowed". Neither the roll call's wait nor that after a refused `node remove` is a known issue | Write "Broken", and list both |
| `no_rounds_of_rollbacks_break_a_promise` | As strict on every promise, and right about drops, which twenty seeds met by chance. But the other seven events may now get ten times rarer unnoticed | Demand those of the first batch |

### Looser, and since mended or listed
| Check or promise | Now |
|---|---|
| `a_late_kms_change_undoes_nothing…` passed if one try in 200 did | It has three |
| The full copy's expected failure gave way to a test of prevention, which replayed blocks after its crash | The first is back with its row, and the second replays nothing |
| `an_heirs_revocation_outlasts…` was given a receipt, and promise 225's row went | Its old form is a known issue |
| The check of rights took either answer for a serial number restored under another app | Fixed, and the excuse is gone. `--between` is a known issue without a test |
| Two promises on disks were "Held", with a condition | "Broken" |
| An unwritable `….calls`, a lost root's audit records and a lost last block were only warnings | Known issues |
| A list of kept deletes had no audit record, and no row | Fixed |

### The rest
| Check or promise | Verdict |
|---|---|
| Two recoveries' tests sign the standing excuse, and long imports are refused at format 5 (208) | Rightly changed, as recorded costs |
| `MemDisk` counts its ballast, and a removal frees room | Rightly changed. The harsher filler is a known issue |
| The audit's tests take exit 3, a dry run is refused, and a login renews at once | Rightly changed |
| The tests of a restarted agent, a repeated create, a certificate's lifetime and the first root | Rightly replaced |
| An agent is ready for 10 s after a failed first notice (125), and one of two proposals for an issuer lapses | Documented with reasons, and not wholly fixed |
| The migrated replica's test | Rightly changed with an undone fix, and again with a new one. The remainder is listed |
| Old agents' deletes, an import's twin, a second restore and heirs without receipts | The arguments hold, and each stays a known issue |
| The other known issues that went | Fixed, most only at format 6, or replaced by their remainder |
| The models of a secret and a key, the oracle's `note_block`, the scripts' `cluster`, the admins' caps, the step on probation and the bounds on lateness | Stricter |
| The comparison with Vault | Stricter, though a `rewrap` with `associated_data` excuses any refusal by Vault |
| The mutations, helpers and new fields | As strict |
| The check of rights | It shows less than the manual promises. Each credential gets its own 10 s. Any order but a client's revocation may be refused, and a lasting 503 only ends a sequence as in doubt |

### The twenty loosenings between 0.4.0 and 0.5.0
| # | What | Now |
|---|---|---|
| 1 | Strangers' later writes | Restored, but for slow clocks |
| 2 | Old values after drops | Fixed for `recover`. Open for cut-off members |
| 3 | The excuse for a node told of its revocation | Gone. Narrower forms of both losses are expected failures |
| 4 | A recovery's test got `--accept-loss` | Open. A new script has the early objector, but does not demand a plain recovery |
| 5 | Admins who never took office revoke | Restored, but for a known issue during recoveries |
| 6 | Recoveries that wait | Capped, and marked "Broken". A refused order still forces the flag |
| 7 | A `--dead` recovery vanishes | Half: the slot must run, but its rank is not checked |
| 8 | The README on frozen clocks | Restored |
| 9 | "In the registry only" is guessed | Open in the oracle. `recover` lists what it drops |
| 10 | Clients that lost nothing must restart | Listed, and not fixed |
| 11 | A rival holds up `--keep` | Open |
| 12 | The flood's terms | Half: bounded, but not run, and the share has no floor |
| 13 | Members that vanish | Restored |
| 14 | Two excuses at foundings | Open |
| 15 | `previous` during a rotation | Fixed at format 6 |
| 16 | Two relabelled known issues | Listed again |
| 17 | Lateness | Restored or bounded |
| 18 | 15 nodes became 9 | Disclosed, with no figure for 15 |
| 19 | `export --since` | The page says what checks the rest |
| 20 | Increments after a migration | Half: the second is checked again, but not one whose full backup is gone |
