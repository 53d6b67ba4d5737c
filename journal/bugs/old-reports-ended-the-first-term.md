# Old reports ended the first term after a restart

**Found by** reading the logs of the first run with witnesses on separate machines: 9 nodes and 50,000 clients, with one region down and a second restarted.

**How it showed.** Nodes served 1.6 s after the restart. 0.4 s later the registry ended the term as cut off, and the backlog of writes began again under another sequencer.

**Cause,** by reading and by the timers, since those logs have no messages. Until the first anchor every node is stuck, and reports its links. The sequencer's are few, as it is still dialling. A report counts for 1 s. The first term has a second to anchor, but only until its first anchor. The backlog then crossed cold links, and held the next anchor up for over 300 ms. No node could yet have sent a new report.

**Fix.** The quick way to end a term needs a report of the sequencer from after the last anchor. Giving the first term more time would have left the same mistake after any other short stall.

**Cost.** None known: a sequencer that is cut off reports only after its last anchor anyway. **Test.** `reports_from_before_the_last_anchor_do_not_show_a_sequencer_to_be_cut_off`.
