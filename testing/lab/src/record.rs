//! What clients sent and got, and the file that keeps it: a version line, then one postcard record after another.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use kedge_core::ids::NodeId;
pub use kedge_history::Condition;
use serde::{Deserialize, Serialize};

use crate::value::Content;

const FORMAT: &[u8] = b"kedge-lab record 4\n";
/// An earlier release's, as `--load-program` runs.
const WITHOUT_STALLS: &[u8] = b"kedge-lab record 3\n";

/// Microseconds since the Unix epoch, on the clients' clock.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// When the request was due. Waits run from here, so a late generator cannot flatter them.
    pub due: Micros,
    /// Microseconds from `due` until the request was really made.
    pub lag: u32,
    /// Microseconds from `due` until the answer, or until the client gave up.
    pub wait: u32,
    /// Microseconds between the request and its answer in which the load itself could not run.
    /// In a file it follows the record.
    #[serde(skip)]
    pub stalled: u32,
    pub stage: Stage,
    pub client: ClientKind,
    pub app: u32,
    /// The position of the client's region in the workload's list.
    pub region: u8,
    /// The [`node_tag`] of the node that answered, or 0.
    pub node: u32,
    pub request: Request,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientKind {
    Library,
    Plain,
    /// Plain, and follows the recipe in `docs/reference/api.md`.
    Recipe,
    /// Plain, and behind `deploy/haproxy.cfg`.
    Proxied,
    /// Plain, but goes to the first node in `Link` once its region refuses, and stays wherever it is answered.
    Steady,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Loading, warming up, probing or reading back: checked, but in no figure.
    Unmeasured,
    Measured,
    /// Measured, and the client had to connect first.
    Connecting,
    /// Measured like any other, but made while its client's first request was still open.
    Starting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Derive {
        path: u32,
        context: u64,
    },
    Get {
        key: u32,
        previous: bool,
    },
    /// `write` is unique to this request, and is inside the value.
    Put {
        key: u32,
        write: u64,
        condition: Condition,
    },
    Delete {
        key: u32,
        condition: Condition,
    },
    /// One page of names from `from` onwards.
    List {
        from: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A derived key's fingerprint.
    Key([u8; 8]),
    Value {
        version: u64,
        content: Content,
    },
    Written {
        version: u64,
    },
    Page(Box<Page>),
    NotFound,
    Mismatch,
    /// No answer, and certainly not applied.
    Refused,
    /// No answer; a write may have been applied, or may yet be.
    Unknown,
    /// Something that no correct server says to a valid request.
    Nonsense(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Keys and their versions.
    pub entries: Vec<(u32, u64)>,
    pub more: bool,
    /// Where a watch can start.
    pub version: u64,
}

impl Record {
    pub fn sent(&self) -> Micros {
        self.due + u64::from(self.lag)
    }

    pub fn ended(&self) -> Micros {
        self.due + u64::from(self.wait)
    }

    /// The answer is known to have come no sooner than this. It may have lain unread while the load stalled.
    pub fn answered_after(&self) -> Micros {
        self.sent().max(self.ended() - u64::from(self.stalled))
    }
}

impl Request {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Put { .. } | Self::Delete { .. })
    }
}

impl Answer {
    pub fn is_answer(&self) -> bool {
        !matches!(self, Self::Refused | Self::Unknown | Self::Nonsense(_))
    }
}

pub fn now() -> Micros {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |since| since.as_micros() as u64)
}

pub fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

/// A short, nonzero stand-in for a node's id.
pub fn node_tag(NodeId([a, b, c, d, ..]): NodeId) -> u32 {
    u32::from_le_bytes([a | 1, b, c, d])
}

pub struct RecordWriter(BufWriter<File>);

impl RecordWriter {
    /// Refuses to replace a record, since a check needs all of them.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| {
            format!(
                "cannot create the record {}; name a new file",
                path.display()
            )
        })?;
        let mut writer = BufWriter::with_capacity(1 << 20, file);
        writer.write_all(FORMAT)?;
        Ok(Self(writer))
    }

    pub fn append(&mut self, record: &Record) -> Result<()> {
        postcard::to_io(&(record, record.stalled), &mut self.0)
            .context("cannot write the record; is the disk full?")?;
        Ok(())
    }

    pub fn flush(&mut self) -> Result<()> {
        self.0
            .flush()
            .context("cannot write the record; is the disk full?")
    }
}

/// Streams a file's records. A file that was cut short is an error, since its missing writes would look invented.
pub fn read(path: &Path, mut each: impl FnMut(Record)) -> Result<()> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot open the record {name}"))?;
    let mut reader = BufReader::with_capacity(1 << 20, file);
    let mut format = [0; FORMAT.len()];
    let known =
        reader.read_exact(&mut format).is_ok() && [FORMAT, WITHOUT_STALLS].contains(&&format[..]);
    ensure!(
        known,
        "{name} is not a record from this version of `kedge-lab load`"
    );
    let mut scratch = vec![0; 1 << 16];
    while !reader.fill_buf()?.is_empty() {
        let damaged = || format!("{name} is damaged or cut short; did its load finish?");
        let (mut record, rest): (Record, _) =
            postcard::from_io((&mut reader, &mut scratch[..])).with_context(damaged)?;
        if format == FORMAT {
            (record.stalled, _) = postcard::from_io(rest).with_context(damaged)?;
        }
        each(record);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_small_read_back_and_a_cut_file_is_refused() {
        let record = Record {
            due: now(),
            lag: 100,
            wait: 900,
            stalled: 7,
            stage: Stage::Measured,
            client: ClientKind::Library,
            app: 1500,
            region: 2,
            node: node_tag(NodeId([200; 16])),
            request: Request::Derive {
                path: 2000,
                context: 1 << 41,
            },
            answer: Answer::Key([7; 8]),
        };
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let mut writer = RecordWriter::create(&path).unwrap();
        (0..100).for_each(|_| writer.append(&record).unwrap());
        writer.flush().unwrap();
        let mut records = Vec::new();
        read(&path, |record| records.push(record)).unwrap();
        assert_eq!(records, vec![record; 100]);

        let bytes = std::fs::read(&path).unwrap();
        assert!(bytes.len() < 100 * 41);
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        assert!(read(&path, drop).is_err());
    }
}
