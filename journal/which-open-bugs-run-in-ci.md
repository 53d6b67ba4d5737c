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
Cases whose verdict rests on a race or a pause stay out, even if they are quick. So CI has only bugs of rank 3.
Only exit 1 with a line `WRONG` is the expected failure. The scripts keep their rigs, less what none of them uses. Those rigs still overlap.

Eight limits of the trust model moved to the known issues, with the tests that they had, since a design could avoid each at some price.
The known issues' advice comes from each bug's cause. It was not tried, but for what a case's control does.

## The runs
These used development builds of 0.8.0 from ab425795 on, on 32 cores with a load of 25 to 65. Ranks are model-labelled.
Cases that passed there were left out. Among them are two panics of a login, whose waits now have a cap, although the loop behind them remains.

| Case | Rank | Showed its bug | Longest, in s | Why only on request |
|---|---|---|---|---|
| `a_bad_batch_stalls_every_app` | 2 | 1 of 1 | 12 | heavy |
| `a_cleaned_folder_forgets_the_calls` | 2 | 11 of 11 | 4 | **in CI** |
| `a_leaver_exits_0_with_records_lost` | 2 | 1 of 1 | 109 | slow |
| `a_logout_empties_every_key_cache` | 2 | 1 of 1 | 19 | depends on timing |
| `a_long_list_stops_its_apps_reads` | 2 | 1 of 1 | 31 | heavy |
| `a_lost_leaders_disk_needs_an_accepted_loss` | 2 | 1 of 1 | 71 | slow |
| `a_steward_vouches_for_bytes_it_never_synced` | 2 | 1 of 1 | 12 | depends on timing |
| `audit_export_stops_derives` | 2 | Not run |  | heavy |
| `changes_of_admins_end_all_orders` | 2 | Not run |  | heavy |
| `crowd_never_dials_abroad` | 2 | 1 of 1 | 87 | needs root |
| `failed_logins_storm_the_nodes` | 2 | 1 of 1 | 36 | needs root |
| `joins_under_a_large_view_stall` | 2 | Not run |  | heavy |
| `last_member_to_die_stops_a_recovered_cluster` | 2 | 1 of 1 | 43 | slow |
| `leaver_trusts_copies_that_are_gone` | 2 | 1 of 1 | 15 | heavy |
| `login_fails_past_gone_seeds` | 2 | 1 of 1 | 35 | needs root |
| `login_never_falls_back` | 2 | 1 of 1 | 49 | needs root |
| `logouts_make_derives_wait_for_the_leader` | 2 | 1 of 1 | 135 | slow |
| `new_client_never_dials_abroad` | 2 | 1 of 1 | 29 | needs root |
| `one_crawling_clock_stops_all_reads` | 2 | 1 of 1 | 39 | slow |
| `one_field_takes_260_mib` | 2 | 1 of 1 | 13 | heavy |
| `one_hung_replica_disk_stops_a_regions_reads` | 2 | 1 of 1 | 70 | slow |
| `plain_derives_stop_a_nodes_reads` | 2 | 1 of 1 | 52 | slow |
| `second_restore_takes_the_firsts_precautions` | 2 | Not run |  | slow |
| `spellings_that_mean_something_else` | 2 | 1 of 1 | 2 | needs Vault |
| `stewards_collapse_under_many_spares` | 2 | Not run |  | heavy |
| `stewards_traffic_grows_with_the_cluster` | 2 | Not run |  | heavy |
| `two_dead_members_and_a_restart_stop_all` | 2 | 1 of 1 | 35 | slow |
| `unused_names_a_secret_in_use` | 2 | 1 of 1 | 19 | depends on timing |
| `a_batch_audits_allowed_names_as_forbidden` | 3 | 11 of 11 | 6 | **in CI** |
| `a_full_app_cannot_be_restored` | 3 | 1 of 1 | 50 | heavy |
| `a_later_backup_holds_a_destroyed_app` | 3 | 1 of 1 | 42 | heavy |
| `a_new_container_forgets_the_calls` | 3 | 10 of 10 | 3 | **in CI** |
| `agent_stays_with_a_narrowed_group` | 3 | 1 of 1 | 79 | slow |
| `an_old_snapshot_is_called_a_second_history` | 3 | 1 of 1 | 60 | slow |
| `auditors_job_stops_after_the_raise` | 3 | 1 of 1 | 36 | slow |
| `cursor_skips_a_removed_nodes_last_reads` | 3 | 1 of 1 | 11 | depends on timing |
| `ended_sessions_stay_in_memory` | 3 | 1 of 1 | 104 | needs root |
| `export_calls_a_running_node_killed` | 3 | 1 of 1 | 8 | depends on timing |
| `export_ends_after_5000_dropped_nodes` | 3 | Not run |  | heavy |
| `export_reports_a_rollback_that_never_was` | 3 | 1 of 1 | 8 | depends on timing |
| `export_work_is_quadratic_in_past_nodes` | 3 | Not run |  | heavy |
| `four_apps_use_up_the_ends_of_tokens` | 3 | Not run |  | heavy |
| `full_disk_keeps_a_witness_down` | 3 | 1 of 1 | 24 | needs root |
| `gone_seeds_use_up_a_logins_credit` | 3 | 1 of 1 | 15 | needs root |
| `hung_node_stays_ready_and_answers_no_write` | 3 | 1 of 1 | 78 | slow |
| `leavers_proposal_shows_as_good` | 3 | 11 of 11 | 13 | **in CI** |
| `log_omits_a_teams_new_mapping` | 3 | 11 of 11 | 16 | depends on timing |
| `logins_lose_their_request_id` | 3 | 11 of 11 | 5 | **in CI** |
| `many_epochs_keep_clients_out` | 3 | Not run |  | heavy |
| `name_with_a_last_dot_matches_nothing` | 3 | 1 of 1 | 2 | needs root |
| `new_key_during_a_leave_makes_a_gap` | 3 | Not run |  | by chance |
| `old_replicas_ask_for_a_needless_loss` | 3 | 1 of 1 | 69 | slow |
| `refused_opening_has_no_record` | 3 | 1 of 1 | 36 | needs root |
| `rollback_misses_an_expiry_in_a_backlog` | 3 | 1 of 1 | 44 | heavy |
| `rollback_that_loses_nothing_needs_admins` | 3 | 1 of 1 | 50 | slow |
| `safe_beside_a_hung_witness` | 3 | 1 of 1 | 40 | slow |
| `small_chunked_bodies_get_429` | 3 | 1 of 1 | 3 | depends on timing |
| `status_says_down_beside_one_hung_disk` | 3 | 1 of 1 | 37 | slow |
| `the_revocations_example_takes_no_profile` | 3 | Not run |  | needs a built example |
| `unit_kills_a_leaver_in_its_hand_over` | 3 | 1 of 1 | 71 | heavy |
| `unlisted_round_trips` | 3 | 1 of 1 | 4 | depends on timing |
| `vault_port_shuts_before_its_balancer_knows` | 3 | 1 of 1 | 3 | depends on timing |
