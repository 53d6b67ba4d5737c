# One app's queue halved every pause

When one app makes all the load, its queue is in its own line, and the reader sees none. So the node began a pass of calls ten times a second, called nobody because of that line, and then
halved the pauses as after a pass that had called everyone. Pauses never grew, and the app's sessions were ignored instead. Those were owed no call, so they came back only at their next probe.

A pass that has passed over a session now halves nothing, and an ignored session is owed a call. The simulator's node lacked the sieve for an app, and has it now.
With [the other changes](../spacing-a-silent-crowd.md), 4,400 clients of one app went from 5,000 requests a second on time to 11,300, in one run each.

An earlier check found none of such an app's reads on time. I could not repeat that: 83% were before the change, and 98% after.
My untested guess is that those reads missed the page cache, since a cold read holds one of its app's 8 places while it waits in the app's line.
