# New admins' line travelled without its receipt

## The problem
Two known issues were [sides of one choice](three-limits-of-access.md). Keys of an `admin set` that was only signed (run A) could revoke during a recovery. A true new admin who had run no command (run B) could not revoke after a rollback of every server. Both showed the registry the same *line* of signed sets, and no receipt.

## The cause
The proof took for granted that B has a line and no receipt. But where did she get the line? An admin who has none is no heir to the registry at all. There are four ways:

| Way | Had the receipt |
|---|---|
| A status | Yes |
| The last signer's folder, which `admin new` shares | No. That signer may just have left office, and so gets no status |
| A copy of a profile, which has one line | No |
| A replica's `replicas-….pem` | No, and it counted without one |

The last was a third bug, found while listing these. That file is the host's to change. So one replica's host and one key of a set that was only signed could revoke at any time, and get the audit trail's keys.

## Options
| Option | Verdict |
|---|---|
| Two steps: heirs take office once they have fetched receipts | The plan, and not built. A receipt would then precede office, so run A returns with a set of which only some have fetched theirs. Worse, `admin set` is how a stolen key is shut out, and it would wait for a new person to come online. Every documented use would gain a step |
| Put the receipt inside each `Succession` | It would travel by itself. But successions are hashed in orders, compared as wholes and carried in every paper, and one that a recovery puts in office has none |
| Mark the sets that are made at format 7, and excuse the others as before | No upgrade step, but the special case and run A stay for as long as those admins do |
| **Send the receipt along each of the four ways, and refuse everyone without one** | Chosen |

## The fix
The answer to an `admin set` has its receipt, so no crash can come between the two. A profile keeps receipts in a second PEM block after its line, and a replica in a file of their own. Neither needs a format, since 0.6.0 passes both over. My first try added a field to the line's block, and broke a test that reads it as 0.6.0 does.
The excuse for a registry in doubt is gone, and so is the wait during a cold start: the registry's own state no longer matters. `recover` needs no receipt, so nobody is locked out.

## What it costs
At format 6 the answer has no room for a receipt. A true admin who took office then, and has run no command, used to be obeyed during a recovery, and now only once that has put her in office. The changelog has that step, and `admin set` prints it. An upgrade itself has the threshold of admins run commands.

## Tests
Both expected failures are plain tests now. `forgotten_admins.rs` takes the three mended ways on real processes, and `a_set_in_a_replicas_folder_counts_only_with_its_receipt` has the third bug.

The simulator's heirs get their line even if the order had no answer, which the command never does. Its oracle excused a refusal whenever the registry was not in doubt, receipt or not. It now excuses one only if the heirs have no receipt, in doubt or not.

## What a tester found
- **A host could spoil receipts.** A replica passed on its folder's receipts unchecked, and the command kept them in place of its own. One flipped bit took an admin's receipt away, and 12,000 false ones made her profile too large to read. A replica now verifies them as it starts. Its code is trusted, so the command need not do so again.
- **The oracle excused itself,** since a registry that sent no receipt left the heirs without one. It now demands one with each finished `admin set`.
- **That `recover` needs no receipt is a choice, and no limit.** It keeps admins of format 6 from being locked out, and lets a set that was only signed take office. That is [mended](a-set-that-was-only-signed-took-office.md).
