# Versions that a setting or a stage had kept got a put refused

**Found by** [the model of a secret](../secret-lives.md), under lowered quotas.

| How it showed | Cause | Fix |
|---|---|---|
| One secret's `max_versions` got another's put 429 | Versions that were asked for counted against every put | They count in full only against that secret's own |
| The second put after a version got a stage had 429 | The older versions [have a limit of their own](kept-versions-refused-a-put-under-a-lowered-quota.md). A put meets it by dropping some, but can't drop a staged one | From format 6, the write that gives the stage reserves that room, in the record's details |
| `restore --app` was refused a value that was 8 bytes longer | The labels counted as current values do, and AWS's interface lists every kept version there | They are forgiven with the older versions |

**Rejected.** Letting staged versions pass that limit would allow any amount of them, one put at a time. It would also look like a lowered quota, which forgives all. Counting them as current values refuses other puts instead.

**What stays.** An app must hold at most 1.75 times its quota, so a put is forgiven three quarters of it. Vault's and AWS's interfaces can keep up to the whole quota, and that excess counts. Both promises can't hold there, unless a put drops other secrets' versions. It is a known issue, also for a quota that is lowered to just above the old versions.

**Cost.** A few bytes in a record with a stage on one of its two newest versions. Giving a stage can be refused that much sooner.

**Tests.** The three in `python/tests/test_secret_lives.py` whose names end in `gets_no_put_refused`.
