# At a limit, no right could be taken away

Found by a model, as a tester of 0.5.0. With 64 CAs no stolen key could be replaced, and past 64 KiB of roles none could be narrowed.

Both checks looked at the size before the change. From format 6 a listed CA can always be replaced, and a change to a full app's roles, shares or leased decrypts goes by `check_growth`, as a policy does.
A policy's parts are no longer judged one by one. It needs the format, since replicas of 0.5.0 apply the same orders.

The test is `proposals::a_full_list_refuses_only_growth`.
