//! When a certificate is renewed.

use std::time::Duration;

use kedge_client::Term;

/// A job that runs at 15% of the lifetime must renew, or its run 90% of a lifetime later is refused.
#[test]
#[should_panic(expected = "an early use renews nothing")]
fn known_issue_a_certificate_ends_although_it_was_used_within_a_lifetime() {
    let term = Term {
        issued_ms: 0,
        ends_ms: 100_000,
        is_renewable: true,
    };
    let is_due = term.renewal_after() <= Duration::from_secs(15);
    assert!(is_due, "an early use renews nothing");
}
