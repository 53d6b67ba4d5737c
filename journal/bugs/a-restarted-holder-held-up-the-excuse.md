# A holder that had restarted held up every term, even under the standing excuse

**Found by** a model that reviewed the roll call, by reading. A rule test then showed it.

**How it shows.** A member tells of a tail and restarts. Its new process reports a height, and never answers the roll call. It may not lead on its earlier boot's word, and nobody else may lead while it has the latest tail. The standing excuse did not end that.

**Can it last?** By reading, only with two faults. The process must fail to read its log's end and then open its store, and from then on its reports must reach the registry while no answer returns. I did not build that from real nodes.

**Cause.** Under the excuse, a member is waited for past its 15 s if it has told of a tail and runs. That took any boot's word, while leading takes the present one's.

**Fix.** Both now take the present process's word. Without the excuse the wait is right, since that disk may have the only copy: `status` names the node, and `node remove --accept-loss` ends it.

**Test.** `a_holder_that_restarts_and_never_answers_again_is_named_and_can_be_excused`, in the registry's `roll.rs`.
