//! The timers that must relate to one another across modules. The build fails if a relation breaks.
//!
//! A timer that matters to one module alone stays there.

use std::time::Duration;

use crate::{
    lease::{LEASE_LIFETIME, LEASE_RENEWAL},
    limits::DEADLINE,
};

/// The promise: a revocation takes effect within this time.
pub const REVOKED_WITHIN: Duration = Duration::from_secs(10);
/// Between two regions. Longer ones work, but cost needless retries.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(140);

// A request's time

/// A later derive counts as late, and so does any other request after [`OTHER_ON_TIME`].
pub const DERIVE_ON_TIME: Duration = Duration::from_millis(250);
pub const OTHER_ON_TIME: Duration = Duration::from_secs(2);
/// How long the protocol keeps a request waiting for a confirm.
pub const CONFIRM_PATIENCE: Duration = Duration::from_secs(3);
/// How long a client thread waits for that. The protocol answers sooner, unless its thread is stuck.
pub const ROUND_PATIENCE: Duration = Duration::from_millis(3300);
/// How long a write waits at its node for credit while others are answered. While none is, it waits as for a confirm.
pub const MAX_WRITE_HOLD: Duration = Duration::from_millis(600);
/// How long after it came to its node a write waits for its receipt.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(4);
/// The longest that a node with many sessions holds a renewal of a lease, so that others share its round.
pub const RENEWAL_BEAT: Duration = Duration::from_millis(64);
pub const RESEND_WRITE_AFTER: Duration = Duration::from_millis(700);
/// How long the sequencer keeps writes waiting for an overtaken one that is the same.
pub const MAX_GATHERING: Duration = Duration::from_millis(500);
/// If it is not back by then, they are told to ask again, and wait again.
pub const GATHERINGS_IN_A_ROW: usize = 3;
/// Several times as long as a client retries.
pub const RECEIPTS_KEPT_FOR: Duration = Duration::from_secs(60);
/// Some node hears from each running client within this time, also one that has just lost its nodes.
pub const CLIENT_HEARD_WITHIN: Duration = Duration::from_secs(10);

// How long a node serves alone

/// A node serves only with news from the registry that is younger than this.
pub const MAX_REGISTRY_SILENCE: Duration = Duration::from_secs(8);
/// A node serves only with proof that it is one of a majority that is younger than this.
pub const MAJORITY_PROOF_FOR: Duration = Duration::from_secs(8);
/// An idle node confirms, and so reports, this often.
pub const IDLE_CONFIRM_PERIOD: Duration = Duration::from_millis(400);
/// An idle node's pause between rounds, two long round trips, and some slack.
pub const OUT_OF_TOUCH: Duration = Duration::from_secs(1);
/// A node reads through its peers once the newest confirm whose head it has applied is this old.
pub const BEHIND_AFTER: Duration = Duration::from_millis(700);
/// The registry takes a node for live this long after its last report.
pub const LIVE_FOR: Duration = Duration::from_secs(2);

// How long a term lasts

/// An idle sequencer makes an empty block this often.
pub const IDLE_BLOCK_PERIOD: Duration = Duration::from_millis(200);
/// A node that gets no block for this long looks for a foster.
pub const TREE_QUIET_AFTER: Duration = Duration::from_millis(350);
/// The sequencer's window shrinks when blocks take longer than this to land.
pub const MAX_BLOCK_WAIT: Duration = Duration::from_millis(450);
/// A term ends after this long without an anchor.
pub const SEQUENCER_SILENT_FOR: Duration = Duration::from_millis(700);
/// Or this long after the sequencer's link to a leader in its own region has closed. A live one dials again at once.
pub const SEQUENCER_REDIALS_WITHIN: Duration = Duration::from_millis(100);
/// Or this long without an anchor if the sequencer still reports, and so is more likely slow than dead.
pub const SEQUENCER_SLOW_FOR: Duration = Duration::from_millis(1400);
/// The most to which that grows while term after term fails.
pub const MAX_SEQUENCER_SLOW_FOR: Duration = Duration::from_secs(6);
/// Only the backlog of a term that lasted this long is copied. If terms keep failing, the network is probably full.
pub const CALM_TERM: Duration = Duration::from_secs(5);

// How soon silent members are dropped, if the rest are no majority

/// One whose links to the registry have closed.
pub const DROP_KILLED_AFTER: Duration = Duration::from_millis(600);
/// Any other.
pub const DROP_SILENT_AFTER: Duration = Duration::from_millis(2200);
/// A process that stands still for this long may have been dropped meanwhile.
pub const PAUSED_AFTER: Duration = Duration::from_millis(1500);

/// Whether all of `parts`, one after another, end before `limit`.
const fn within(parts: &[Duration], limit: Duration) -> bool {
    match parts {
        [] => !limit.is_zero(),
        [first, rest @ ..] => within(rest, limit.saturating_sub(*first)),
    }
}

const _: () = {
    const TRIP: Duration = LONGEST_ROUND_TRIP;

    // Whatever vouches for a revoked party has ended in time.
    assert!(within(&[LEASE_LIFETIME, TRIP], REVOKED_WITHIN));
    assert!(within(&[MAX_REGISTRY_SILENCE, TRIP], REVOKED_WITHIN));
    assert!(within(&[MAJORITY_PROOF_FOR, TRIP], REVOKED_WITHIN));
    // A client that is not heard has no lease left.
    assert!(within(&[LEASE_LIFETIME, TRIP], CLIENT_HEARD_WITHIN));
    // A lease outlasts two lost renewals.
    assert!(within(&[LEASE_RENEWAL; 3], LEASE_LIFETIME));

    // Each layer gives up before the one outside it, which then has a cause to report.
    assert!(within(&[CONFIRM_PATIENCE], ROUND_PATIENCE));
    assert!(within(&[ROUND_PATIENCE], DEADLINE));
    assert!(within(&[WRITE_PATIENCE], DEADLINE));
    // A write that is sent on at the last moment can still be answered.
    assert!(within(&[CONFIRM_PATIENCE, MAX_BLOCK_WAIT], WRITE_PATIENCE));
    // A plain derive can be on time from any region, and so can a write that is held, lost and sent again.
    assert!(within(&[TRIP], DERIVE_ON_TIME));
    assert!(within(
        &[MAX_WRITE_HOLD, RESEND_WRITE_AFTER, MAX_BLOCK_WAIT],
        OTHER_ON_TIME
    ));
    // A write that only queues is not sent again, and any retry finds its receipt.
    assert!(within(&[MAX_BLOCK_WAIT, TRIP], RESEND_WRITE_AFTER));
    assert!(within(&[DEADLINE; 4], RECEIPTS_KEPT_FOR));
    // A far write gets its refusal and a new lease, and comes back, while the others wait. Those are not sent again.
    assert!(within(&[TRIP; 3], MAX_GATHERING));
    assert!(within(&[MAX_GATHERING, TRIP], RESEND_WRITE_AFTER));
    // If it never does, they are still on time.
    assert!(within(
        &[MAX_GATHERING; GATHERINGS_IN_A_ROW],
        OTHER_ON_TIME.saturating_sub(TRIP)
    ));

    // Nobody takes an idle node, or an idle sequencer, for a dead one.
    assert!(within(&[IDLE_CONFIRM_PERIOD, TRIP, TRIP], OUT_OF_TOUCH));
    assert!(within(&[IDLE_CONFIRM_PERIOD, TRIP, TRIP], BEHIND_AFTER));
    assert!(within(&[IDLE_CONFIRM_PERIOD; 4], LIVE_FOR));
    assert!(within(&[IDLE_BLOCK_PERIOD, TRIP], TREE_QUIET_AFTER));
    assert!(within(
        &[IDLE_BLOCK_PERIOD, TRIP, TRIP],
        SEQUENCER_SILENT_FOR
    ));
    assert!(within(&[IDLE_CONFIRM_PERIOD, TRIP], DROP_KILLED_AFTER));
    assert!(within(&[LIVE_FOR], DROP_SILENT_AFTER));
    assert!(within(&[PAUSED_AFTER], DROP_SILENT_AFTER));
    // The rest anchor again before they must refuse, even if the registry's leader changes meanwhile.
    assert!(within(
        &[DROP_SILENT_AFTER, DROP_SILENT_AFTER, SEQUENCER_SLOW_FOR],
        MAJORITY_PROOF_FOR
    ));
    // The window shrinks before the registry loses patience, and no one term outlasts the nodes' service.
    assert!(within(&[TRIP, TRIP], MAX_BLOCK_WAIT));
    assert!(within(&[MAX_BLOCK_WAIT; 3], SEQUENCER_SLOW_FOR));
    assert!(within(&[SEQUENCER_SLOW_FOR], MAX_SEQUENCER_SLOW_FOR));
    assert!(within(
        &[MAX_SEQUENCER_SLOW_FOR, SEQUENCER_SLOW_FOR],
        MAJORITY_PROOF_FOR
    ));
};
