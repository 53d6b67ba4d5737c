//! A change's [`Past`], in so little room that long histories push no other changes out.

use kedge_core::{log::Entry, revise::Past, wire};

/// For each run of numbers, how far it begins after the last one's end, and its length.
type Runs = Vec<(u64, u64)>;

#[derive(Clone)]
pub(super) enum Recalled {
    Unknown,
    AllShown { newest: u64 },
    Encoded(Box<[u8]>),
}

impl Recalled {
    pub fn of(noted: Option<&Past>, entry: &Entry<'_>) -> Self {
        match (noted, entry) {
            (Some(past), _) => Self::from(past),
            (None, Entry::Puts(record)) => Self::AllShown {
                newest: (record.puts.newest()).map_or(0, |it| it.number.saturating_sub(1)),
            },
            (None, Entry::Whole(_)) => Self::Unknown,
        }
    }

    pub fn whole(&self) -> Option<Past> {
        let (newest, hidden, deletion): (u64, Runs, Option<Runs>) = match self {
            Self::Unknown => return None,
            Self::AllShown { newest } => (*newest, Runs::new(), None),
            Self::Encoded(bytes) => wire::decode(bytes).ok()?,
        };
        Some(Past {
            newest,
            hidden: numbers(hidden),
            deletion: deletion.map(numbers),
        })
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

impl From<&Past> for Recalled {
    fn from(past: &Past) -> Self {
        let (newest, deletion) = (past.newest, past.deletion.as_deref().map(runs));
        match past.hidden.is_empty() && deletion.is_none() {
            true => Self::AllShown { newest },
            false => {
                Self::Encoded(wire::encode(&(newest, runs(&past.hidden), deletion))[..].into())
            }
        }
    }
}

fn runs(numbers: &[u64]) -> Runs {
    let mut end = 0;
    let run = |run: &[u64]| {
        let len = run.len() as u64;
        (
            run[0].saturating_sub(std::mem::replace(&mut end, run[0] + len)),
            len,
        )
    };
    numbers.chunk_by(|a, b| a + 1 == *b).map(run).collect()
}

fn numbers(runs: Runs) -> Vec<u64> {
    let mut end = 0;
    let run = |(gap, len): (u64, u64)| {
        end += gap + len;
        end - len..end
    };
    runs.into_iter().flat_map(run).collect()
}

#[test]
fn a_thousand_hidden_versions_take_a_few_bytes() {
    let past = Past {
        newest: 5000,
        hidden: [3, 7, 8].into_iter().chain(4004..=5000).collect(),
        deletion: Some((4500..=5000).collect()),
    };
    let recalled = Recalled::from(&past);
    assert!(recalled.heap_bytes() < 32);
    assert_eq!(recalled.whole(), Some(past));
}
