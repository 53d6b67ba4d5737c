# New apps and roles met old mappings unannounced

**Found by** a model tester of the fixes to teams' files and groups.

**How it showed.** The shop's file mapped a namespace that had no app. Billing's file then made that app, and its pods stayed the shop's clients, so the shop read what they stored.
And a file that only made a role stopped the logins of another team's people. Their group for that role now counted, so their tokens gave two apps.

**Cause.** Plans looked at the mappings only if an order changed one. But what a mapping does depends on which apps and roles exist.

**Fix.** Every plan's steps are searched for apps and roles that it creates or restores, so no kind of order can forget this.
- A team's file that would make an app whose clients another team's mapping keeps is refused, as it is if they come in the other order.
- Any other order for that app says so, also at a threshold of one. From format 8 it rests on those mappings.
- The plan names each mapping that can now give a list a second app.
- After a second tester's finds, it also says where another app's mapping comes before a new one, and whose clients a restored CA keeps.

The registry does not refuse such an app, since the admins may mean one account of a namespace for another app. Nor does a login pick one of two apps, since both have secrets under the same names.

**Cost.** Creating an app looks through all mappings once. Nothing says which claims are lists, so the line on logins also comes for issuers that have none.

**Tests.** `a_teams_file_makes_no_app_whose_clients_another_team_has`, `the_signers_of_a_new_app_have_seen_who_has_its_clients`, `a_plan_says_who_keeps_the_clients_of_a_new_mapping_or_a_restored_ca` and `a_plan_names_the_groups_that_a_new_role_or_app_makes_count`.
