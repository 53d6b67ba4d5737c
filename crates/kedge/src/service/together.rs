//! Putting back many secrets in few writes, so that no reader sees half of a certificate and its key.

use kedge_client::{Code, Error, Part, Write, Written};
use kedge_core::write::{fitting, which_part};

/// So many writes of several secrets are sent at once.
const AT_ONCE: usize = 8;

/// A secret's name, and its new version.
pub type Outcome = (String, Result<u64, Error>);

pub struct Groups {
    pub groups: Vec<Vec<Part>>,
    /// How many to send at once.
    pub at_once: usize,
}

impl Groups {
    /// Below format 5 each part is a group, and `lone_at_once` go at once.
    pub fn new(parts: Vec<Part>, has_format_5: bool, lone_at_once: usize) -> Self {
        let (groups, at_once) = match has_format_5 {
            true => (by_prefix(parts), AT_ONCE),
            false => (parts.into_iter().map(|it| vec![it]).collect(), lone_at_once),
        };
        Self { groups, at_once }
    }
}

/// Each cut is where neighbours' names have least in common. So if the parts under any prefix fit in one write, they share one.
fn by_prefix(mut parts: Vec<Part>) -> Vec<Vec<Part>> {
    parts.sort_by(|a, b| a.name.cmp(&b.name));
    let (mut parts, mut groups) = (parts.into_iter(), Vec::new());
    while let rest @ [_, ..] = parts.as_slice() {
        let common = |cut: &usize| {
            let pairs = rest.get(*cut)?.name.bytes().zip(rest[cut - 1].name.bytes());
            Some(pairs.take_while(|(a, b)| a == b).count())
        };
        let cut = (1..=fitting(rest)).rev().min_by_key(common).unwrap_or(1);
        groups.push(parts.by_ref().take(cut).collect());
    }
    groups
}

/// Writes all at once the parts whose conditions hold. If some are forbidden, the others go one by one.
pub async fn write_together(
    mut parts: Vec<Part>,
    send: impl AsyncFn(Write) -> Result<Written, Error>,
) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    while parts.len() > 1 {
        let written = send(Write::batch(parts.clone())).await;
        if let Err(error) = &written {
            if let (Code::VersionMismatch, Some((place, why))) =
                (error.code, which_part(&error.message))
            {
                outcomes.push((parts.remove(place).name, Err(Error::new(error.code, why))));
                continue;
            } else if error.code == Code::Forbidden {
                break;
            }
        }
        let version = |place| written.clone().map(|it| it.parts.of(place).unwrap_or(0));
        outcomes.extend((parts.drain(..).zip(0..)).map(|(it, place)| (it.name, version(place))));
    }
    for part in parts {
        let written = send(part.alone()).await;
        outcomes.push((part.name, written.map(|it| it.version)));
    }
    outcomes
}

#[test]
fn what_fits_in_one_write_under_any_prefix_is_not_cut() {
    use rand::{RngExt as _, SeedableRng as _};
    let mut dice = rand::rngs::StdRng::seed_from_u64(1);
    for largest in [1, 65_536] {
        let part = |number: u32| {
            let name = format!("{:o}/{number}", dice.random_range(0..300));
            Part::put(&name, vec![0; dice.random_range(0..=largest)])
        };
        let parts = Vec::from_iter((0..900).map(part));
        let groups = by_prefix(parts.clone());
        assert!(groups.iter().all(|it| fitting(it) == it.len()));
        assert_eq!(groups.concat().len(), parts.len());
        for prefix in (0..300).flat_map(|it| [format!("{it:o}"), format!("{it:o}/")]) {
            let is_under = |it: &Part| it.name.starts_with(&prefix);
            let under = Vec::from_iter(parts.iter().filter(|it| is_under(it)).cloned());
            let writes = groups.iter().filter(|it| it.iter().any(is_under)).count();
            assert!(writes <= 1 || fitting(&under) < under.len(), "{prefix}");
        }
    }
}

#[tokio::test]
async fn a_secret_that_was_changed_meanwhile_is_left_out_and_the_rest_stay_together() {
    let send = async |write: Write| {
        let kedge_client::Action::Batch(parts) = write.action else {
            panic!("{} went alone", write.name)
        };
        Err(match parts.iter().position(|it| it.name == "changed") {
            Some(place) => {
                kedge_core::write::of_part(place, Error::new(Code::VersionMismatch, "").into())
                    .into()
            }
            None => Error::new(Code::QuotaExceeded, ""),
        })
    };
    let outcomes = write_together(["cert", "changed", "key"].map(Part::delete).into(), send).await;
    let codes = (outcomes.iter()).map(|(name, it)| (&name[..], it.as_ref().unwrap_err().code));
    assert_eq!(
        Vec::from_iter(codes),
        [
            ("changed", Code::VersionMismatch),
            ("cert", Code::QuotaExceeded),
            ("key", Code::QuotaExceeded)
        ]
    );
}
