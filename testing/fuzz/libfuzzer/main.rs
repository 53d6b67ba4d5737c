//! Gives libFuzzer's inputs to the target that `FUZZ_TARGET` names, or lists the targets.

#![no_main]

use std::{env, fs, path::Path, process, sync::LazyLock};

use kedge_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("FUZZ_TARGET") else {
        TARGETS.iter().for_each(|it| println!("{}", it.name));
        process::exit(0);
    };
    let target = TARGETS.iter().find(|it| it.name == name);
    target.expect("FUZZ_TARGET names a target in testing/fuzz/src/lib.rs")
});

libfuzzer_sys::fuzz_target!(init: plant_seeds(), |input: &[u8]| TARGET.run(input));

fn plant_seeds() {
    let corpus = Path::new("corpus").join(TARGET.name);
    fs::create_dir_all(&corpus).unwrap();
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
    }
}
