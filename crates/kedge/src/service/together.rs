//! Putting back many secrets in few writes, so that no reader sees half of a certificate and its key.

pub mod kinds;

use std::time::SystemTime;

use futures_util::{Stream, StreamExt as _, stream};
use kedge_client::{Client, Code, Error, FailedPart, Part, Write, Written};
use kedge_core::write::fitting;

use super::patience::Patience;

/// So many writes of several secrets are sent at once.
const AT_ONCE: usize = 8;

/// A secret's name, and its new version.
pub type Outcome = (String, Result<u64, Error>);

pub struct Writer<'a> {
    client: &'a Client,
    patience: &'a Patience,
    /// Keeps a second try after an unknown outcome from being taken for another's change.
    is_keyed: bool,
}

impl<'a> Writer<'a> {
    pub fn new(client: &'a Client, patience: &'a Patience) -> Self {
        Self {
            client,
            patience,
            is_keyed: false,
        }
    }

    pub fn keyed(self) -> Self {
        Self {
            is_keyed: true,
            ..self
        }
    }

    pub fn write(&self, parts: Vec<Part>) -> impl Stream<Item = Outcome> {
        let write = async |group| write_together(group, async |it| self.send(it).await).await;
        let groups = stream::iter(by_prefix(parts)).map(write);
        groups.buffer_unordered(AT_ONCE).flat_map(stream::iter)
    }

    async fn send(&self, parts: &[Part]) -> Result<Written, Error> {
        let mut write = match parts {
            [part] if part.restore.is_none() => part.alone(),
            _ => Write::batch(parts.to_vec()),
        };
        let key = || format!("rollback-{:032x}", rand::random::<u128>());
        write.idempotency_key = self.is_keyed.then(key);
        let attempt = || self.client.write(write.clone());
        self.patience.persist(attempt).await
    }
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

/// Each cut is where neighbours' names have least in common. So if the parts under any prefix fit in one write, they share one.
fn by_prefix(mut parts: Vec<Part>) -> Vec<Vec<Part>> {
    parts.sort_by(|a, b| a.name.cmp(&b.name));
    let (mut parts, mut groups) = (parts.into_iter(), Vec::new());
    while let rest @ [_, ..] = parts.as_slice() {
        let cut = (1..=fitting(rest))
            .rev()
            .min_by_key(|cut| common(rest, *cut))
            .unwrap_or(1);
        groups.push(parts.by_ref().take(cut).collect());
    }
    groups
}

/// How much the names on either side of this cut have in common. `None` at the end.
fn common(parts: &[Part], cut: usize) -> Option<usize> {
    let pairs = parts
        .get(cut)?
        .name
        .bytes()
        .zip(parts[cut - 1].name.bytes());
    Some(pairs.take_while(|(a, b)| a == b).count())
}

fn middle_cut(parts: &[Part]) -> usize {
    let badness = |cut: &usize| (common(parts, *cut), cut.abs_diff(parts.len() / 2));
    (1..parts.len()).min_by_key(badness).unwrap_or(1)
}

/// Writes all at once the parts whose conditions hold. If some are forbidden, the others go one by one.
async fn write_together(
    parts: Vec<Part>,
    send: impl AsyncFn(&[Part]) -> Result<Written, Error>,
) -> Vec<Outcome> {
    let (mut outcomes, mut groups) = (Vec::new(), vec![parts]);
    while let Some(mut parts) = groups.pop() {
        let written = send(&parts).await;
        if let Err(error) = &written
            && parts.len() > 1
        {
            match (error.code, error.part.as_deref()) {
                (Code::VersionMismatch, Some(FailedPart { place, why })) => {
                    outcomes.push((parts.remove(*place).name, Err(Error::new(error.code, why))));
                    groups.push(parts);
                    continue;
                }
                (Code::Forbidden, _) => {
                    groups.extend(parts.into_iter().rev().map(|it| vec![it]));
                    continue;
                }
                // Only the cluster knows how long a deleted value is.
                (Code::TooLarge, _) => {
                    groups.extend([parts.split_off(middle_cut(&parts)), parts]);
                    continue;
                }
                _ => {}
            }
        }
        let alone = |it: Written| if parts.len() == 1 { it.version } else { 0 };
        let version = |place| {
            written
                .clone()
                .map(|it| it.parts.of(place).unwrap_or(alone(it)))
        };
        outcomes
            .extend((parts.iter().zip(0..)).map(|(it, place)| (it.name.clone(), version(place))));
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
    let send = async |parts: &[Part]| {
        assert!(parts.len() > 1, "{} went alone", parts[0].name);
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

#[tokio::test]
async fn a_write_that_is_too_large_is_cut_between_prefixes() {
    let sent = std::cell::RefCell::new(Vec::new());
    let send = async |parts: &[Part]| {
        sent.borrow_mut().push(parts.len());
        let code = if parts.len() > 4 {
            Code::TooLarge
        } else {
            Code::QuotaExceeded
        };
        Err(Error::new(code, ""))
    };
    let names = ["a/1", "a/2", "b/1", "b/2", "b/3", "b/4"];
    assert_eq!(
        write_together(names.map(Part::delete).into(), send)
            .await
            .len(),
        6
    );
    assert_eq!(*sent.borrow(), [6, 2, 4]);
}
