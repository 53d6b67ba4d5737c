# Messages that named no cause, or a safeguard that was not there

Model testers found these while they followed the manual.

| It showed as | Cause | Fix |
|---|---|---|
| With every name server dead, a command advised new seeds, or said that a replica was silent | The command waited for its first look-ups and threw their failure away. The dial then began another, and timed out before it ended | The first failure is kept, and is added if the command ends unanswered |
| A valid RSA key of 2,048 bits was "no private key of RSA with 2,048 bits" | aws-lc takes neither the type RSA-PSS nor three primes | The message names both rules, and the OpenSSL command that converts the first. Parsing the file a second time, only to choose one, was not worth a dependency |
| OpenSSL's right ECDSA signature "does not match" | It is DER, and Kedge takes r and s as in JWS | A wrong length is named. The code stays that of a mismatch |
| An agent with a mistyped `--kubernetes-key` started in silence | Nothing used the key before the API server did | The agent runs its own `Status` once, and warns |
| `restore --key --dry-run` promised a restore that was then refused | It did not look at the cluster | It says when the name is taken |
| At format 4, `app list` showed a least wait of a day, which nothing enforces until the raise | The default was printed as stored | It says "none until format 5" |
| A raise from format 4 advised on a new root, and had made none | The advice was for migrations | Removed: `status` says when a root has been replaced |

**What failed.** The first mend for admins' commands put the look-up's failure in place of their time-out's message. The link has a time-out of its own, with the same words, and that one came first.

**Left open.** `proposal show` can't see that a setting has changed and come back. Only the registry's records know that, and a policy is planned from the view alone, so that no replica stops for a preview.
