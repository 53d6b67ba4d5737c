//! Putting back many secrets in few writes, so that no reader sees half of a certificate and its key.

pub mod kinds;

use std::time::SystemTime;

use kedge_client::{Action, Client, Code, Error, Part, Write, Written};
use kedge_core::{
    format::Format,
    write::{To, fitting, of_part, which_part},
};

use super::patience::Patience;

/// So many writes of several secrets are sent at once.
const AT_ONCE: usize = 8;

/// A secret's name, and its new version.
pub type Outcome = (String, Result<u64, Error>);

pub struct Writer<'a> {
    client: &'a Client,
    patience: &'a Patience,
    format: Format,
    /// Keeps a second try after an unknown outcome from being taken for another's change.
    is_keyed: bool,
}

pub struct Groups {
    pub groups: Vec<Vec<Part>>,
    /// How many to send at once.
    pub at_once: usize,
}

/// The cluster's, as far as these commands tell formats apart.
pub async fn format(client: &Client, patience: &Patience) -> Result<Format, Error> {
    patience.persist(|| client.has_format(Format::V6)).await?;
    Ok(client.format().unwrap_or(Format::OLDEST_REPLAYED))
}

impl<'a> Writer<'a> {
    pub fn new(client: &'a Client, patience: &'a Patience, format: Format) -> Self {
        Self {
            client,
            patience,
            format,
            is_keyed: false,
        }
    }

    pub fn keyed(self) -> Self {
        Self {
            is_keyed: true,
            ..self
        }
    }

    /// First the parts that no batch of this format takes, of which `lone_at_once` go at once, and then the rest.
    pub fn groups(&self, mut parts: Vec<Part>, lone_at_once: usize) -> [Groups; 2] {
        let is_lone = |part: &mut Part| match &part.restore {
            Some(restore) if restore.to != To::Given => self.format < Format::V6,
            _ => self.format < Format::V5,
        };
        let lone = parts.extract_if(.., is_lone).map(|it| vec![it]).collect();
        [(lone, lone_at_once), (by_prefix(parts), AT_ONCE)]
            .map(|(groups, at_once)| Groups { groups, at_once })
    }

    pub async fn write(&self, group: Vec<Part>) -> Vec<Outcome> {
        write_together(group, async |parts| self.send(parts).await).await
    }

    async fn send(&self, parts: &[Part]) -> Result<Written, Error> {
        let make = || {
            let parts = match self.format < Format::V6 {
                true => with_ttls(parts, now_ms())?,
                false => parts.to_vec(),
            };
            Ok(match &parts[..] {
                [part] if part.restore.is_none() || self.format < Format::V6 => part.alone(),
                _ => Write::batch(parts),
            })
        };
        self.persist(make).await
    }

    /// `make` gives each attempt's write.
    pub async fn persist(&self, make: impl Fn() -> Result<Write, Error>) -> Result<Written, Error> {
        let key = rand::random::<u128>();
        let attempt = || async {
            let mut write = make()?;
            // With other lifetimes it is another request.
            let ttl = match &write.action {
                Action::Put { ttl_seconds, .. } => *ttl_seconds,
                Action::Batch(parts) => parts.iter().find_map(|it| it.ttl_seconds),
                _ => None,
            };
            let key = format!("rollback-{key:032x}-{}", ttl.unwrap_or(0));
            write.idempotency_key = self.is_keyed.then_some(key);
            self.client.write(write).await
        };
        self.patience.persist(attempt).await
    }
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

/// Below format 6 a write can't name the end of a lifetime, so each attempt is a put with what is left of that.
fn with_ttls(parts: &[Part], now_ms: u64) -> Result<Vec<Part>, Error> {
    let mut parts = parts.to_vec();
    for (place, part) in parts.iter_mut().enumerate() {
        let given = part.restore.take_if(|it| it.to == To::Given);
        let left_s = |end_ms: u64| (end_ms / 1000).saturating_sub(now_ms / 1000);
        let left_s = given.and_then(|it| it.expires_ms).map(left_s);
        if left_s == Some(0) {
            let ended = Error::new(Code::VersionMismatch, "its lifetime has ended");
            return Err(of_part(place, ended.into()).into());
        }
        part.ttl_seconds = left_s.map(|it| it.try_into().unwrap_or(u32::MAX));
    }
    Ok(parts)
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
            match (error.code, which_part(&error.message)) {
                (Code::VersionMismatch, Some((place, why))) => {
                    outcomes.push((parts.remove(place).name, Err(Error::new(error.code, why))));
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

#[test]
fn each_attempt_has_only_what_is_left_of_a_lifetime() {
    let restore = kedge_core::write::Restore {
        to: To::Given,
        unchanged_since: 0,
        expires_ms: Some(50_000),
        labels: None,
        past: Default::default(),
    };
    let parts = [
        Part::put("other", "x"),
        Part {
            restore: Some(restore.into()),
            ..Part::put("token", "x")
        },
    ];
    let ttls = |now_ms| with_ttls(&parts, now_ms).map(|it| [it[0].ttl_seconds, it[1].ttl_seconds]);
    assert_eq!(ttls(45_000).unwrap(), [None, Some(5)]);
    assert_eq!(which_part(&ttls(50_000).unwrap_err().message).unwrap().0, 1);
}
