# Which open bugs run in CI

## The problem
Models that tested 0.7.0 left a script for each bug that they found. Each open one had to become a strict expected failure.
But CI had about three minutes to spare, and one chance failure blocks a release. Many scripts take a minute or more, need root, or start 140 nodes.

## The options
| Option | Verdict |
|---|---|
| Run them all | No: they take about an hour together, and their load would fail the tests beside them |
| Rewrite each as a rule test | Best in the end, but that needs each cause traced, which is most of a fix. The fix should bring that test |
| Expect any failure | No: a script that breaks in its set-up would pass for ever |
| **Keep them all, and run a few** | Chosen. The others run on request, and can rot unseen until someone asks |

A case runs in CI if it takes under 25 s, needs nothing that CI lacks, is light, and showed its bug in ten of ten runs on a busy machine.
Cases whose verdict rests on a race or a pause stay out, even if they are quick.
Only exit 1 with a line `WRONG` is the expected failure. The scripts keep their rigs, less what none of them uses. Those rigs still overlap.

Eight limits of the trust model moved to the known issues, with the tests that they had, since a design could avoid each at some price.
The known issues' advice comes from each bug's cause. It was not tried, but for what a case's control does.

## The runs
These used development builds of 0.8.0 from ab425795 to 3f07037d, on 32 busy cores. Ranks are model-labelled.
Cases that passed there were left out. Among them are two panics of a login, whose waits now have a cap, although the loop behind them remains.
Three long or large cases were not run, and are listed as they failed on 0.7.0.

| Case | Rank | Showed its bug | Longest, in s | Why only on request |
|---|---|---|---|---|
| `a_keeper_is_barred_by_its_sources_date` | 1 | 1 of 1 | 51 | slow |
| `a_bad_batch_stalls_every_app` | 2 | 2 of 2 | 15 | heavy |
| `a_cleaned_folder_forgets_the_calls` | 2 | 23 of 23 | 4 | **in CI** |
| `a_leaver_exits_0_with_records_lost` | 2 | 2 of 2 | 109 | slow |
| `a_logout_empties_every_key_cache` | 2 | 2 of 2 | 20 | depends on timing |
| `a_long_list_stops_its_apps_reads` | 2 | 2 of 2 | 41 | heavy |
| `a_lost_leaders_disk_needs_an_accepted_loss` | 2 | 2 of 2 | 71 | slow |
| `a_new_certifier_never_gets_the_keeper` | 2 | 1 of 1 | 3 | not tried ten times |
| `a_steward_vouches_for_bytes_it_never_synced` | 2 | 2 of 2 | 12 | depends on timing |
| `audit_export_stops_derives` | 2 | 1 of 1 | 215 | heavy |
| `changes_of_admins_end_all_orders` | 2 | 1 of 1 | 231 | heavy |
| `crowd_never_dials_abroad` | 2 | 2 of 2 | 87 | needs root |
| `failed_logins_storm_the_nodes` | 2 | 2 of 2 | 36 | needs root |
| `joins_under_a_large_view_stall` | 2 | Not run |  | heavy |
| `last_member_to_die_stops_a_recovered_cluster` | 2 | 3 of 3 | 43 | slow |
| `leaver_trusts_copies_that_are_gone` | 2 | 2 of 2 | 15 | heavy |
| `login_fails_past_gone_seeds` | 2 | 2 of 2 | 35 | needs root |
| `login_never_falls_back` | 2 | 2 of 2 | 56 | needs root |
| `logouts_make_derives_wait_for_the_leader` | 2 | 2 of 2 | 135 | slow |
| `new_client_never_dials_abroad` | 2 | 2 of 2 | 32 | needs root |
| `one_crawling_clock_stops_all_reads` | 2 | 2 of 2 | 39 | slow |
| `one_field_takes_260_mib` | 2 | 2 of 2 | 13 | heavy |
| `one_hung_replica_disk_stops_a_regions_reads` | 2 | 2 of 2 | 70 | slow |
| `plain_derives_stop_a_nodes_reads` | 2 | 2 of 2 | 52 | slow |
| `second_restore_takes_the_firsts_precautions` | 2 | 3 of 3 | 18 | slow |
| `spellings_that_mean_something_else` | 2 | 2 of 2 | 3 | needs Vault |
| `stewards_collapse_under_many_spares` | 2 | 1 of 1 | 134 | heavy |
| `stewards_traffic_grows_with_the_cluster` | 2 | 1 of 1 | 51 | heavy |
| `two_dead_members_and_a_restart_stop_all` | 2 | 2 of 2 | 35 | slow |
| `unused_names_a_secret_in_use` | 2 | 2 of 2 | 19 | depends on timing |
| `a_batch_audits_allowed_names_as_forbidden` | 3 | 23 of 23 | 6 | **in CI** |
| `a_full_app_cannot_be_restored` | 3 | 2 of 2 | 50 | heavy |
| `a_later_backup_holds_a_destroyed_app` | 3 | 2 of 2 | 42 | heavy |
| `a_new_container_forgets_the_calls` | 3 | 21 of 21 | 3 | **in CI** |
| `an_old_snapshot_is_called_a_second_history` | 3 | 2 of 2 | 60 | slow |
| `auditors_job_stops_after_the_raise` | 3 | 2 of 2 | 37 | slow |
| `cursor_skips_a_removed_nodes_last_reads` | 3 | 2 of 2 | 12 | depends on timing |
| `ended_sessions_stay_in_memory` | 3 | 2 of 2 | 104 | needs root |
| `export_calls_a_running_node_killed` | 3 | 2 of 2 | 8 | depends on timing |
| `export_ends_after_5000_dropped_nodes` | 3 | Not run |  | heavy |
| `export_reports_a_rollback_that_never_was` | 3 | 2 of 2 | 9 | depends on timing |
| `export_work_is_quadratic_in_past_nodes` | 3 | 1 of 1 | 91 | heavy |
| `four_apps_use_up_the_ends_of_tokens` | 3 | 1 of 1 | 59 | heavy |
| `full_disk_keeps_a_witness_down` | 3 | 2 of 2 | 24 | needs root |
| `gone_seeds_use_up_a_logins_credit` | 3 | 2 of 2 | 15 | needs root |
| `hung_node_stays_ready_and_answers_no_write` | 3 | 2 of 2 | 78 | slow |
| `leavers_proposal_shows_as_good` | 3 | 22 of 22 | 13 | **in CI** |
| `logins_lose_their_request_id` | 3 | 23 of 23 | 5 | **in CI** |
| `many_epochs_keep_clients_out` | 3 | Not run |  | heavy |
| `name_with_a_last_dot_matches_nothing` | 3 | 14 of 14 | 8 | needs root |
| `new_key_during_a_leave_makes_a_gap` | 3 | 1 of 1 | 36 | by chance |
| `old_replicas_ask_for_a_needless_loss` | 3 | 2 of 2 | 69 | slow |
| `orders_side_by_side_blame_the_folder` | 3 | 2 of 2 | 7 | by chance |
| `refused_opening_has_no_record` | 3 | 2 of 2 | 36 | needs root |
| `rollback_misses_an_expiry_in_a_backlog` | 3 | 2 of 2 | 44 | heavy |
| `rollback_that_loses_nothing_needs_admins` | 3 | 2 of 2 | 50 | slow |
| `safe_beside_a_hung_witness` | 3 | 2 of 2 | 40 | slow |
| `small_chunked_bodies_get_429` | 3 | 2 of 2 | 3 | depends on timing |
| `status_says_down_beside_one_hung_disk` | 3 | 2 of 2 | 37 | slow |
| `the_revocations_example_takes_no_profile` | 3 | 1 of 1 | 5 | needs a built example |
| `unit_kills_a_leaver_in_its_hand_over` | 3 | 2 of 2 | 73 | heavy |
| `unlisted_round_trips` | 3 | 2 of 2 | 5 | depends on timing |
| `vault_port_shuts_before_its_balancer_knows` | 3 | 2 of 2 | 3 | depends on timing |
