# The agent left rotations, and a former app's writes, free to apply late

**Found by** a model that tested the clients, by reading.

**How it showed.** A held `disable` could apply after that agent's next rotation of the key, and a held rotation after its next change. And if the agent became another app and wrote the same name there, it forgot the first app's write in doubt. Back in that app, the write could undo a later one.

**Cause.** Rotations were left out of the agent's doubts, since a late one "undoes nothing". Its futile write to a key also needed the right to manage, which a role that only rotates lacks. And doubts were kept by name alone, although each app has its own nonces.

**Fix.** Every change to a key counts. The futile write rotates a key that does not exist, under a name that begins with the real one's, so each role that may change that key may send it. A name too long for that gets the former futile write. Each doubt knows its app, and waits for that app's next write.
Sending the held rotation again would end it too, but would add a version that nobody waits for.

**Cost.** Ending a doubt about a key takes two round trips, where it took one.

**Tests.** `a_write_in_doubt_never_applies_after_the_agents_next_to_that_name`, `a_role_that_may_only_rotate_ends_its_rotation_in_doubt` and `another_apps_write_leaves_a_write_in_doubt`.
