//! A file as a run of frames. Each checksum covers all before it, and an empty frame is the last.

use std::io::Read;

use crate::Error;

const MAGIC: &[u8] = b"kedge backup\n";
const VERSION: u8 = 1;
/// Of sealed contents in one frame.
pub const CHUNK_BYTES: usize = 4 << 20;
const MAX_FRAME_BYTES: usize = CHUNK_BYTES + 1024;

#[derive(Default)]
struct Checksum([u8; 16]);

impl Checksum {
    fn add(&mut self, body: &[u8]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0).update(body);
        hasher.finalize_xof().fill(&mut self.0);
        self.0
    }
}

pub struct FrameWriter {
    checksum: Checksum,
    /// The frames that are not yet taken, and the one that is open.
    pub bytes: Vec<u8>,
}

impl FrameWriter {
    pub fn new() -> Self {
        Self {
            checksum: Checksum::default(),
            bytes: [MAGIC, &[VERSION]].concat(),
        }
    }

    pub fn add(&mut self, body: &[u8]) {
        let start = self.open(body.len());
        self.bytes.extend_from_slice(body);
        self.close(start);
    }

    /// Returns where the body starts, which is then added to `bytes`.
    pub fn open(&mut self, room: usize) -> usize {
        self.bytes.reserve(room + 64);
        self.bytes.extend([0; 8]);
        self.bytes.len()
    }

    pub fn close(&mut self, start: usize) {
        let (head, body) = self.bytes.split_at_mut(start);
        let (len, checksum) = (body.len() as u32, self.checksum.add(body));
        // Twice, so that a damaged length is not taken for a file that was cut.
        head[start - 8..].copy_from_slice([len, !len].map(u32::to_le_bytes).as_flattened());
        self.bytes.extend(checksum);
    }
}

pub struct FrameReader<R> {
    source: R,
    checksum: Checksum,
    offset: u64,
}

impl<R: Read> FrameReader<R> {
    pub fn new(source: R) -> Result<Self, Error> {
        let mut reader = Self {
            source,
            checksum: Checksum::default(),
            offset: 0,
        };
        match reader.up_to(MAGIC.len() + 1)?.strip_prefix(MAGIC) {
            Some([VERSION]) => Ok(reader),
            Some([_]) => Err(Error::TooNew),
            _ => Err(Error::NotABackup),
        }
    }

    /// `None` for the last frame, after which the file must end.
    pub fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let damaged = Error::Damaged(self.offset);
        let lengths = self.exactly(8)?;
        let [len, check] = [0, 1].map(|at| u32::from_le_bytes(lengths.as_chunks().0[at]));
        if len != !check || len as usize > MAX_FRAME_BYTES {
            return Err(damaged);
        }
        let body = self.exactly(len as usize)?;
        if self.exactly(16)? != self.checksum.add(&body) {
            return Err(damaged);
        }
        let end = self.offset;
        match body.is_empty() {
            false => Ok(Some(body)),
            true if self.up_to(1)?.is_empty() => Ok(None),
            true => Err(Error::Damaged(end)),
        }
    }

    fn exactly(&mut self, len: usize) -> Result<Vec<u8>, Error> {
        let bytes = self.up_to(len)?;
        (bytes.len() == len)
            .then_some(bytes)
            .ok_or(Error::Cut(self.offset))
    }

    fn up_to(&mut self, len: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(len);
        self.offset += (&mut self.source)
            .take(len as u64)
            .read_to_end(&mut bytes)? as u64;
        Ok(bytes)
    }
}
