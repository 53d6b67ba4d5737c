# Changing a format

## Problem
In 0.1.0 one constant was both the format's number and the first byte of all that was hashed. Raising it changed the
cluster's id and every disk key. Live structs were the stored layout, and the upgrade test ran one build against itself.
Format 2 had to add fields to a dozen types, many nested in others, while a mixed cluster kept working.

## Options
| Option | Verdict |
|---|---|
| A frozen copy of every type, with conversions | A field in `Slot` means copies of `View`, `Change`, `State`, `Status` and each message above them. Not built |
| Pass the format to each encoder | A value's hash then depends on who hashes it, and when. Not built |
| A tagged encoding such as protobuf for format 2 | Needs the copies anyway, has no canonical bytes, and ignores unknown fields, which in a replicated state is a silent fork. Not built |
| **Write each value in the oldest format that holds it** | One attribute for each new field. Bytes depend on the value alone |

Serde gives a field no context, so a thread-local holds the format for the length of one call. Wrapping postcard's
serialiser and deserialiser would avoid that, for some 300 lines of forwarding. A format 2 value is encoded up to its first
new field, and then again.

What freezes format 1 is therefore data, not a second set of types: 165 messages and 63 commands with their states, chosen
from a run of 0.1.0's simulator and tests to cover each variant that occurred. Types that changed shape do have a stored twin.

## Details that the design had missed
- Clients hash the trust root to get the cluster's id. A new field there would have cut 0.1.0's clients off from every new
  cluster, so the charter travels inside `client_ca`, which they hash and never parse.
- At format 1 a server can't send a new message to say what it reads. Nodes use the ping's id, and the replica folds that
  into the nonce, so a registration proves it again with no state for each link.
- A 0.1.0 replica started on a raised log would replay it, mark its state broken, and could later write that as its
  snapshot. So the raise rewrites the log file under a header that 0.1.0 refuses.
- A node can reboot into the old release between a replica's check and the commit. The order carries the releases that were
  found able, and the state checks the slots again.

The first run of the real upgrade test found a fault that the others had passed: at the raise, nodes compared revocations
by format 1's rule, saw some missing, and refused the registry as rolled back.

## Whose folder is it?
A node used to overwrite `secret` and delete every store file that it could not open. Damage and a stranger's data look
the same to a key, and a damaged node must heal by itself, so refusing whatever fails to open was no cure.

- The cluster's id is now a file's *name*. Contents can be damaged into anything; a name survives that, and two folders
  copied over each other show both names.
- A folder from 0.1.0 has no mark. A node's `view` and a replica's log open with keys that the process has at boot, before
  it writes anything, so those decide.
- Inside its own folder, a server renames an unreadable `secret`, `view` or log, and removes a store file only if it made
  it and has a later checkpoint. The price is that another node's files, in the same cluster, stay until someone removes them.

The other removals were read too. Segments go only below a committed checkpoint, drafts have fixed names of their own, a
proposal's file goes once its key is in the new folder, and the agent removes only a dead socket.
