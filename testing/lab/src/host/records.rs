//! Follows the TLS records of a stream, to tell those that may hold data from pings, alerts and acks.

/// One direction of one connection.
#[derive(Default)]
pub struct Records {
    header: Vec<u8>,
    /// The length of the current record, and how much of it is yet to come.
    length: usize,
    left: usize,
}

const HEADER_BYTES: usize = 5;
/// A record's content type and tag.
const OVERHEAD_BYTES: usize = 1 + 16;
/// An ack (46 bytes) or a request for blocks (78) fits, with pings. The sealed secret (92), a write or a block does not.
const CONTROL_BYTES: usize = 88;

impl Records {
    /// Takes the stream's next bytes, and says whether any belongs to a record that may hold data.
    pub fn has_data(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_data = false;
        while let Some((&first, rest)) = bytes.split_first() {
            if self.left > 0 {
                let taken = self.left.min(bytes.len());
                (self.left, bytes) = (self.left - taken, &bytes[taken..]);
                has_data |= self.length > OVERHEAD_BYTES + CONTROL_BYTES;
                continue;
            }
            self.header.push(first);
            bytes = rest;
            if let Ok([.., high, low]) = <[u8; HEADER_BYTES]>::try_from(&self.header[..]) {
                self.length = u16::from_be_bytes([high, low]).into();
                self.left = self.length;
                self.header.clear();
            }
        }
        has_data
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(content: u8) -> Vec<u8> {
        let length = content + 17;
        [vec![23, 3, 3, 0, length], vec![0xff; length.into()]].concat()
    }

    #[test]
    fn pings_are_not_data_and_the_secret_is_however_the_stream_is_cut() {
        let pings = record(4).repeat(100);
        let secret_among_pings = [&pings[..], &record(92), &pings].concat();
        for size in [1, 3, 26, 27, 10_000] {
            let mut records = Records::default();
            let mut has_data = |stream: &[u8]| {
                let chunks = stream.chunks(size);
                chunks.filter(|chunk| records.has_data(chunk)).count() > 0
            };
            assert!(!has_data(&pings));
            assert!(has_data(&secret_among_pings));
            assert!(!has_data(&pings));
        }
    }
}
