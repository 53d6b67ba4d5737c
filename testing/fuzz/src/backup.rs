//! A backup's file.

use std::sync::{Arc, LazyLock};

use kedge_backup::{Contents, File, Label, Packer, Writer};
use kedge_core::{
    crypto::{SecretKey, SigningKey, UnsealKey},
    custody::Escrow,
    derive::MasterSecret,
    ids::AppId,
    log::{Key, Record},
    policy::Policy,
};

use crate::registry::{KEYS, rng};

static HOLDER: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_bytes([1; 32]));

fn record() -> Record {
    Record::empty(Key::settings(AppId([1; 8])))
}

/// Whatever opens must hold what was written.
pub fn backup(input: &[u8]) {
    let Ok(file) = File::open(input) else { return };
    let share = file.share(&UnsealKey::of_signer(&HOLDER)).ok().flatten();
    if let Ok(mut contents) = Contents::open(vec![file], share.as_slice()) {
        while let Ok(Some((found, _))) = contents.next_record() {
            assert_eq!(found, record());
        }
    }
    let _ = File::open(input).map(File::check);
}

pub fn backup_seeds() -> Vec<Vec<u8>> {
    let secret = MasterSecret::mint(&mut rng());
    let label = Label {
        lost_app: None,
        mark: None,
        lost_values: 0,
        mean_stretch: 1,
        id: Default::default(),
        cluster: KEYS.trust.cluster(),
        secret: secret.hash(),
        era: 0,
        height: 1,
        version: 1,
        time_ms: 0,
        base: None,
        escrow: Escrow {
            proposed: None,
            last_recovery: None,
            number: 0,
            holders: vec![SigningKey::from_seed(&HOLDER).public()],
            threshold: 1,
        },
    };
    let policy = Arc::new(Policy::first(&KEYS.trust));
    let mut writer = Writer::new(&label, None, &secret, policy, &mut rng()).unwrap();
    writer.add(Packer::new(&secret, None).pack(vec![(record(), Vec::new())]));
    vec![writer.finish()]
}
