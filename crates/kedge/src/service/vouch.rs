//! Making sure of what a command has only read, before it says that there was nothing to write.

use kedge_client::{Client, Code, Condition, Error};
use kedge_core::{
    revise::Revise,
    write::{Action, Write},
};
use serde_json::Value;

use super::patience::Patience;

/// Returns once all that was read before is as safe as an acknowledged write. `name` is one that the caller may write.
///
/// † A read can show an earlier run's write that no witness has. A write's answer waits for them, also if it is a refusal.
pub async fn vouch_for_reads(client: &Client, name: &str) -> Result<(), Error> {
    let futile = || {
        let no_version = Condition::Version(rand::random::<u64>() | 1 << 63);
        client.write(Write::new(
            name,
            Action::Revise(Revise::Undelete(Vec::new())),
            no_version,
        ))
    };
    let unanswered = [Code::Unavailable, Code::OutcomeUnknown, Code::Overloaded];
    let error = match Patience::new().persist(futile).await {
        // † Only a block decides a condition. A node can give any other refusal alone, and at once.
        Err(error) if error.code != Code::VersionMismatch => error,
        _ => return Ok(()),
    };
    let is_refused = !unanswered.contains(&error.code);
    // † That refusal has waited for nobody.
    if is_refused && lacks_witnesses(client).await? {
        return Ok(());
    }
    let why = match error.code {
        Code::Forbidden => format!(
            "only a client that may write {name:?} can make sure that the witnesses have what was there already; to compare only, add --dry-run"
        ),
        _ => format!(
            "what was there already may not be saved yet: {}",
            error.message
        ),
    };
    let code = if is_refused {
        error.code
    } else {
        Code::OutcomeUnknown
    };
    Err(Error::new(code, why))
}

async fn lacks_witnesses(client: &Client) -> Result<bool, Error> {
    let ask = || async { says_none(&client.status().await?.json) };
    Patience::new().persist(ask).await
}

fn says_none(status: &str) -> Result<bool, Error> {
    let status = status.parse::<Value>().unwrap_or_default();
    // † One that is cut off may not have heard of them.
    if status["state"] != "serving" {
        let why = "no key node can say now whether the cluster has witnesses";
        return Err(Error::new(Code::Unavailable, why));
    }
    // A node of 0.7.0 says nothing, although it may have some.
    Ok(status["has_witnesses"] == false)
}

#[test]
fn only_a_serving_nodes_plain_word_shows_that_there_are_no_witnesses() {
    let says = |state, rest| says_none(&format!(r#"{{"state": "{state}"{rest}}}"#)).ok();
    assert_eq!(says("serving", r#", "has_witnesses": false"#), Some(true));
    assert_eq!(says("serving", r#", "has_witnesses": true"#), Some(false));
    assert_eq!(says("serving", ""), Some(false));
    assert_eq!(says("refusing", r#", "has_witnesses": false"#), None);
    assert!(says_none("<html>").is_err());
}
