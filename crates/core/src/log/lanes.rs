//! Keyed BLAKE3 of many short inputs at once.
//!
//! BLAKE3 fills the processor's 8 or 16 lanes with the chunks of one input, so an input of one chunk
//! uses one. Here each lane has a chunk of another input. The library's kernels do all the arithmetic,
//! but it does not promise to keep them public, so the test below compares every length with its own answer.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    hazmat::{self, ChainingValue, Mode},
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};

const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

const BLOCKS: usize = CHUNK_LEN / BLOCK_LEN;
/// A longer input fills enough lanes by itself.
const MOST_CHUNKS: usize = 4;

pub(super) fn keyed_hashes(key: &[u8; 32], inputs: &[&[u8]]) -> Vec<[u8; 32]> {
    let (platform, words) = (Platform::detect(), words_from_le_bytes_32(key));
    let fits = |input: &[u8]| (1..=MOST_CHUNKS * CHUNK_LEN).contains(&input.len());
    let mut states = vec![[*key; MOST_CHUNKS]; inputs.len()];
    // Lanes share a chunk's number, and how many blocks come before its last.
    let mut groups: [[Vec<usize>; BLOCKS]; MOST_CHUNKS] = Default::default();
    for (at, input) in inputs.iter().enumerate().filter(|(_, it)| fits(it)) {
        for (number, chunk) in input.chunks(CHUNK_LEN).enumerate() {
            groups[number][leading_blocks(chunk)].push(at);
        }
    }
    for (number, groups) in groups.iter().enumerate() {
        for (kernel, group) in KERNELS.iter().zip(&groups[1..]) {
            let chunks = group.iter().map(|&at| &inputs[at][number * CHUNK_LEN..]);
            let results = kernel(platform, &words, number as u64, &Vec::from_iter(chunks));
            (group.iter().zip(results)).for_each(|(&at, state)| states[at][number] = state);
        }
    }
    let finish = |(input, mut states): (&&[u8], [ChainingValue; MOST_CHUNKS])| {
        if !fits(input) {
            return blake3::keyed_hash(key, input).into();
        }
        let root = if input.len() <= CHUNK_LEN { ROOT } else { 0 };
        for (number, (chunk, state)) in (0..).zip(input.chunks(CHUNK_LEN).zip(&mut states)) {
            let last = &chunk[leading_blocks(chunk) * BLOCK_LEN..];
            let start = if chunk.len() <= BLOCK_LEN {
                CHUNK_START
            } else {
                0
            };
            let (mut block, mut words) = ([0; BLOCK_LEN], words_from_le_bytes_32(state));
            block[..last.len()].copy_from_slice(last);
            let flags = KEYED_HASH | start | CHUNK_END | root;
            platform.compress_in_place(&mut words, &block, last.len() as u8, number, flags);
            *state = le_bytes_from_words_32(&words);
        }
        let mode = Mode::KeyedHash(key);
        let join = |left, right| hazmat::merge_subtrees_non_root(left, right, mode);
        let (left, right) = match &states[..input.len().div_ceil(CHUNK_LEN)] {
            [a, b] => (*a, *b),
            [a, b, c] => (join(a, b), *c),
            [a, b, c, d] => (join(a, b), join(c, d)),
            _ => return states[0],
        };
        hazmat::merge_subtrees_root(&left, &right, mode).into()
    };
    inputs.iter().zip(states).map(finish).collect()
}

fn leading_blocks(chunk: &[u8]) -> usize {
    (chunk.len() - 1) / BLOCK_LEN
}

type Kernel = fn(Platform, &[u32; 8], u64, &[&[u8]]) -> Vec<ChainingValue>;

/// For 1 to 15 leading blocks.
#[rustfmt::skip]
const KERNELS: [Kernel; BLOCKS - 1] = [
    begin::<64>, begin::<128>, begin::<192>, begin::<256>, begin::<320>,
    begin::<384>, begin::<448>, begin::<512>, begin::<576>, begin::<640>,
    begin::<704>, begin::<768>, begin::<832>, begin::<896>, begin::<960>,
];

/// The state of each chunk after its first `BYTES`.
fn begin<const BYTES: usize>(
    platform: Platform,
    key: &[u32; 8],
    number: u64,
    chunks: &[&[u8]],
) -> Vec<ChainingValue> {
    let starts = Vec::from_iter(chunks.iter().filter_map(|it| it.first_chunk::<BYTES>()));
    let mut states = vec![[0; 32]; starts.len()];
    let (same, out) = (IncrementCounter::No, states.as_flattened_mut());
    platform.hash_many(&starts, key, number, same, KEYED_HASH, CHUNK_START, 0, out);
    states
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_hashes_as_it_does_alone() {
        let (key, mut bytes) = ([7; 32], vec![0; 3 * MOST_CHUNKS * CHUNK_LEN]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let lengths = 0..MOST_CHUNKS * CHUNK_LEN + 100;
        let inputs = Vec::from_iter(lengths.map(|len| &bytes[len..][..len]));
        for batch in [1, 7, inputs.len()] {
            let hashes = inputs.chunks(batch).flat_map(|it| keyed_hashes(&key, it));
            let alone = inputs.iter().map(|it| blake3::keyed_hash(&key, it));
            assert!(alone.eq(hashes));
        }
    }
}
