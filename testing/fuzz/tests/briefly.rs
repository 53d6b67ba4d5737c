//! Runs every target on its seeds, on random changes to them, and on each input that once broke it.

use std::{fs, panic, path::Path};

use kedge_fuzz::TARGETS;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;

const INPUTS: usize = 1000;

#[test]
fn no_input_breaks_a_parser() {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    for target in TARGETS {
        let seeds = (target.seeds)();
        let changed = (0..INPUTS).map(|_| change(seeds.choose(&mut rng).unwrap(), &mut rng));
        let folder = Path::new("found").join(target.name);
        let found = fs::read_dir(folder).into_iter().flatten();
        let found = found.map(|file| fs::read(file.unwrap().path()).unwrap());
        for input in seeds.iter().cloned().chain(found).chain(changed) {
            let outcome = panic::catch_unwind(|| target.run(&input));
            assert!(outcome.is_ok(), "{}: {}", target.name, input.escape_ascii());
        }
    }
}

fn change(seed: &[u8], rng: &mut ChaCha20Rng) -> Vec<u8> {
    let mut input = seed.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let start = rng.random_range(0..=input.len());
        let end = input.len().min(start + rng.random_range(0..3));
        let from = rng.random_range(0..seed.len());
        let replacement = match rng.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![rng.random(); end - start],
            // The start of a huge length.
            2 => vec![0xff; rng.random_range(1..9)],
            _ => seed[from..].iter().take(16).copied().collect(),
        };
        input.splice(start..end, replacement);
    }
    input
}
