# A sequencer resigned after a mere stall

**Found by** a model tester of the store, with the scripted node. It was not shown on processes.

**How it showed.** After 600 ms without any ack, one ack through a foster came 10 ms ahead of the tree's, and the sequencer gave up its term.

**Cause.** The patience counted from the tree's last majority, so a stall of everyone used it up. Any one fostered ack then passed for a cut.

**Fix.** It resigns only once acks with the fostered ones have been a majority for as long as makes a seat late, 250 ms or more, and the tree's alone still are none.

**Cost.** Behind real cuts it resigns that much later, while the fosters carry the writes. No new format.

**Test.** `node/tests/rules/resigning.rs`.
