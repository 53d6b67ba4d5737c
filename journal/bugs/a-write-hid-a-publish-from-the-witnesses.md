# A write hid a keeper's `publish` from the witnesses

**Found by** a model, as a tester of the witnesses.

**How it showed.** A keeper withdrew a stolen root, and the cluster's last write came while that entry was being committed. After a rollback, a plain `recover` said "Done", and the stolen root's client read secrets again.

**Cause.** The leader tells the witnesses of a write before it is committed, unless an earlier proposal will change the rest of the note. That list of commands had a default, and lacked `Publish`. So the note had a rank above the publication, and the counts from before it, and no second note was due.

| Option | Verdict |
|---|---|
| Add the one command | The next would be missed too. Commands were sorted in three lists with a default |
| Compare the note's count of actions as well as its rank | It covers one field, and a witness takes no second note of one rank |
| **One exhaustive `Command::terms`, which is checked** | Chosen. In a build with debug assertions, each command that claims to leave the note alone is held to that when it is applied. So every rule test and seed checks the list |

The new list also has the commands that begin a branch or adopt a view. Those change the note too, though no write can be on its way beside them.
The registry's state and witnesses now allow no wildcard arm on an enum. And the places that merge revocations, or compare what a rehearsed plan has read, take `View` and `Policy` apart without `..`.

**Cost.** A write just behind a publication waits for its commit before the witnesses are told, as behind any order. No format.

**Test.** `the_witnesses_learn_of_a_publication_whenever_the_last_write_comes`.
