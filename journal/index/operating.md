# Using and running it

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Saying what a restart would wait for](../saying-what-a-restart-waits-for.md) | 0.8.0 | current |
| [Ten tasks from the manual](../ten-tasks-from-the-manual.md) | 0.7.0 | current |
| [The manual's words](../the-manuals-words.md) | 0.5.0 | current |
| [Request ids, slow requests and usage](../request-ids-and-slow-requests.md) | 0.5.0 | current |
| [Switches that stay off, and defaults that stay](../switches-that-stay-off.md) | 0.4.0 | current |
| [A verdict that follows what clients see](../what-clients-see.md) | 0.2.0 | current |
| [Files that are not what they seem](../files-that-are-not-what-they-seem.md) | 0.2.0 | current |
| [Trying it as a new user](../trying-it-as-a-new-user.md) | 0.1.0 | current |
| [Ports for a development cluster](../ports-for-a-development-cluster.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [The example `revocations` took no profile](../bugs/the-revocations-example-took-no-profile.md) | 0.8.0 | current |
| [The probes and `status` missed hung disks](../bugs/probes-and-status-missed-hung-disks.md) | 0.8.0 | current |
| [Orders that ran side by side blamed the folder](../bugs/orders-side-by-side-blamed-the-folder.md) | 0.8.0 | current |
| [The proposal of an admin who had left looked good](../bugs/a-leavers-proposal-looked-good.md) | 0.8.0 | current |
| [A last dot in a certificate](../bugs/a-last-dot-in-a-certificate.md) | 0.8.0 | current |
| [A full disk kept a witness down](../bugs/a-full-disk-kept-a-witness-down.md) | 0.8.0 | current |
| [A pid file from before a reboot got another process killed](../bugs/a-stale-pid-file-killed-a-stranger.md) | 0.7.0 | current |
| [Messages that named no cause, or a safeguard that was not there](../bugs/errors-that-named-no-cause.md) | 0.5.0 | current |
| [Three messages misled an operator who had only the manual](../bugs/advice-that-led-nowhere.md) | 0.5.0 | current |
| [Small untruths of the operator's commands and manual](../bugs/operators-false-sentences.md) | 0.4.0 | current |
| [The install guide broke its own first sentence](../bugs/install-guide-let-one-admin-in.md) | 0.4.0 | current |
| [A stalled reader of the log froze a server](../bugs/a-stalled-log-reader-froze-a-server.md) | 0.4.0 | current |
| [A name that did not resolve stalled a server's other work](../bugs/a-silent-name-stalled-other-work.md) | 0.4.0 | current |
