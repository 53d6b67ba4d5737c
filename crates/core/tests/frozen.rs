//! Vectors that release 0.1.0 printed. No format may change one.

use kedge_core::{
    crypto::{SecretKey, SigningKey},
    derive::MasterSecret,
    format::Format,
    ids::{AppName, Hash, NodeId, PublicKey},
    log::{Block, Effect, Header, Key, Record, ValueRef},
    policy::{PolicyChange, Quota},
    trust::{AdminSet, Charter, TrustRoot},
    view::{Change, SecretState, View},
    wire,
};

fn key(byte: u8) -> SecretKey {
    SecretKey::from_bytes([byte; 32])
}

fn root() -> TrustRoot {
    let bytes = hex::decode(
        "0100010101010101010101010101010101010101010101010101010101010101010101010202020202020202\
         0202020202020202020202020202020202020202020202020303030303030303030303030303030303030303\
         0303030303030303030303030504040404040105050505050505050505050505050505023006ac02",
    );
    wire::decode(&bytes.unwrap()).unwrap()
}

fn app() -> AppName {
    "payments".parse().unwrap()
}

#[track_caller]
fn check(bytes: impl AsRef<[u8]>, vector: &str) {
    assert_eq!(hex::encode(bytes), vector);
}

#[test]
fn ids_and_keys() {
    check(
        root().cluster().0,
        "0f6873f4ca0d617edac1f0eaec215f10670e1c8e3046e71ef60cd543a03914d7",
    );
    check(
        NodeId::of_platform(&PublicKey([1; 32])).0,
        "ff112c7b00b60a70e5baef7a5910da91",
    );
    check(app().id().0, "4b1429d762676dc9");
    check(
        MasterSecret::from_key(key(7)).hash().0,
        "432637a3b3c1f511d6018262d467e0b49d9eee038b8567cc9c1d6983d69e0383",
    );
    check(
        key(8).subkey("kedge disk key", key(9).expose()).expose(),
        "70f5c2b5dfedbf42874f1bfd5d53bf2763d31423ee87737060f4d8c4927a1895",
    );
}

#[test]
fn records_and_blocks() {
    let digests = MasterSecret::from_key(key(7)).digest_key();
    let value = |version, bytes: &[u8]| ValueRef {
        version,
        len: 3,
        hash: digests.value_hash(bytes),
    };
    let record = Record::plain(
        Key::secret(app().id(), "db/password"),
        value(300, b"new"),
        Some(value(2, b"old")),
        Some(1_800_000_000_000),
    );
    let header = Header {
        height: 1,
        parent: Header::genesis().head().hash,
        term: 2,
        floor: 3,
        version: 301,
        digest: digests.record(&record),
        ..Header::genesis()
    };
    check(
        header.parent.0,
        "4c40594fd9a3aeafbea2d7b9fe3ca558783aaa675c496f4b3e28028424fb8388",
    );
    check(header.digest.0, "df27b66f8d9cfd3d5636b41aeec6e129");
    let effects = vec![
        Effect::Put {
            record,
            value: "new".into(),
        },
        Effect::Delete {
            key: Key::secret(app().id(), "gone"),
            version: 301,
        },
    ];
    let block = Block::new(header, effects, Vec::new());
    check(
        block.head().hash.0,
        "19868e0a3965efcf50d24998973cb43be19c2ba3af219ece34acce96b76193ff",
    );
    check(
        block.bytes(),
        "01014c40594fd9a3aeafbea2d7b9fe3ca558783aaa675c496f4b3e28028424fb83880203ad02df27b66f8d9c\
         fd3d5636b41aeec6e129329248fa9a61fccafd6ff9646155dfa680c1f4bf319f06a512e7771e98955e1a0102\
         004b1429d762676dc9000b64622f70617373776f7264ac020350a4e4dc7553891fb5c711beb95acec2010203\
         f5b75e519d63c14a927f195a881157ce0180a0f1c2b134014b1429d762676dc90004676f6e65ad02006e6577",
    );
}

#[test]
fn a_views_seal_and_its_signature() {
    let mut view = View::first(&root());
    view.format = Format::V1;
    let hash = MasterSecret::from_key(key(7)).hash();
    view.advance(&[
        Change::Secret(SecretState::Anchored {
            generation: 0,
            hash,
        }),
        Change::Policy(PolicyChange::App(app(), Quota::default())),
    ]);
    let signed = SigningKey::from_seed(&key(10)).sign(&root().cluster(), view.seal());
    check(
        wire::encode(&signed),
        "010295696fbcae1ae182b4bba5e75efe978eaac883cc24b26ae185e7ad773fe64038585b4b42fa7e388a36a5\
         63753cd27394850bf94b140f7d99ae95673481b4953838c7b9beeeb1d2554caa11da14520dcf23822b3a2728\
         178eca9055d053495a0b",
    );
}

#[test]
fn a_root_with_a_charter_has_the_layout_and_the_id_that_older_clients_expect() {
    type Bytes = Vec<u8>;
    type FirstLayout = (
        AdminSet,
        PublicKey,
        PublicKey,
        Bytes,
        Vec<NodeId>,
        Bytes,
        u16,
    );
    let chartered = TrustRoot {
        charter: Charter::of(Format::V2),
        ..root()
    };
    let bytes = wire::encode(&chartered);
    let seen: FirstLayout = wire::decode(&bytes).unwrap();
    assert_eq!(bytes[0], 1);
    assert_eq!(Hash::of("kedge trust root", &seen).0, chartered.cluster().0);
    assert_ne!(chartered.cluster(), root().cluster());
    assert_eq!(wire::decode(&bytes), Ok(chartered));
}
