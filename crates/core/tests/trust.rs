//! Each check of an attestation, a signature or a caller, against a forgery that only it can find.

use kedge_core::{
    attest::*,
    crypto::{SecretKey, SigningKey, Statement},
    format::Format,
    ids::{ClusterId, Hash, IncarnationId, Nonce, SealKey},
    policy::{Caller, Policy, PolicyChange, Quota},
    trust::{AdminSet, Endorsed, NotEndorsed, Succession, TrustRoot},
    write::{Action, Condition, Write},
};

const ADMINS: [u8; 2] = [1, 2];
const AUTHORITY: u8 = 3;
const PLATFORM: u8 = 4;
const ISSUER: u8 = 5;
const STRANGERS: [u8; 2] = [8, 9];
const PROCESS: IncarnationId = IncarnationId([1; 32]);
const MEASUREMENT: Hash = Hash([1; 32]);
const UNSIGNED: NotEndorsed = too_few(0);

#[test]
fn the_authority_attests_only_an_endorsed_release_on_an_endorsed_platform() {
    let attest = |evidence: Evidence| evidence.attest(&root(), &key(AUTHORITY)).err();
    assert_eq!(attest(evidence()), None);

    let forgeries: [(fn(&mut Evidence), _); 4] = [
        (
            |it| it.claims = key(STRANGERS[0]).sign(&cluster(), claims()),
            AttestError::Evidence,
        ),
        (
            |it| it.certificate = PlatformCertificate::ByAdmins(endorse(platform(), &STRANGERS)),
            AttestError::Platform(UNSIGNED),
        ),
        (
            |it| it.release = endorse(release(MEASUREMENT), &STRANGERS),
            AttestError::Release(UNSIGNED),
        ),
        (
            |it| it.release = endorse(release(Hash([9; 32])), &ADMINS),
            AttestError::Measurement(MEASUREMENT),
        ),
    ];
    for (forge, error) in forgeries {
        let mut evidence = evidence();
        forge(&mut evidence);
        assert_eq!(attest(evidence), Some(error));
    }
}

#[test]
fn an_attestation_holds_only_from_the_authority_for_its_own_process_and_platform() {
    let by = |authority| evidence().attest(&root(), &key(authority)).unwrap();
    let error = |it: &Attestation, process| it.verify(&root(), &process).err();
    let mut attestation = by(AUTHORITY);
    assert_eq!(error(&attestation, PROCESS), None);
    assert_eq!(
        error(&by(STRANGERS[0]), PROCESS),
        Some(AttestError::Authority)
    );
    let stranger = IncarnationId([9; 32]);
    assert_eq!(
        error(&attestation, stranger),
        Some(AttestError::Incarnation)
    );

    let another = Platform {
        key: key(STRANGERS[0]).public(),
        ..platform()
    };
    attestation.certificate = PlatformCertificate::ByAdmins(endorse(another, &ADMINS));
    assert_eq!(error(&attestation, PROCESS), Some(AttestError::Evidence));
}

#[test]
fn the_authoritys_key_alone_cannot_pose_as_a_platform() {
    let mut attestation = evidence().attest(&root(), &key(AUTHORITY)).unwrap();
    let (mut stolen, thief) = (claims(), IncarnationId([9; 32]));
    stolen.boot.incarnation = thief;
    attestation.verdict = key(AUTHORITY).sign(&cluster(), Verdict(stolen.clone()));
    let forged = key(AUTHORITY).sign(&cluster(), stolen);
    for claims in [attestation.claims.clone(), Some(forged), None] {
        attestation.claims = claims;
        assert_eq!(
            attestation.verify(&root(), &thief).err(),
            Some(AttestError::Evidence)
        );
    }
}

#[test]
fn a_peers_evidence_holds_only_for_its_own_key_and_a_key_nodes_platform() {
    assert_eq!(
        evidence()
            .verify_peer(&root(), &PROCESS, Role::Node)
            .map(drop),
        Ok(())
    );
    assert!(
        evidence()
            .verify_peer(&root(), &IncarnationId([9; 32]), Role::Node)
            .is_err()
    );
    let replica = Platform {
        role: Role::Replica { slot: 0 },
        ..platform()
    };
    for certified in [endorse(replica, &ADMINS), endorse(platform(), &ADMINS[..1])] {
        let mut evidence = evidence();
        evidence.certificate = PlatformCertificate::ByAdmins(certified);
        assert!(evidence.verify_peer(&root(), &PROCESS, Role::Node).is_err());
    }
}

#[test]
fn an_endorsed_issuer_certifies_only_the_key_nodes_that_it_signs() {
    let error = |admins: &[u8], signer, role| {
        let issuer = Issuer {
            key: key(ISSUER).public(),
            cap: 1,
        };
        let certificate = PlatformCertificate::ByIssuer {
            issuer: endorse(issuer, admins),
            platform: key(signer).sign(&cluster(), Platform { role, ..platform() }),
        };
        certificate.verify(&root()).err()
    };
    let (node, replica) = (Role::Node, Role::Replica { slot: 0 });
    assert_eq!(error(&ADMINS, ISSUER, node), None);
    assert_eq!(
        error(&STRANGERS, ISSUER, node),
        Some(AttestError::Platform(UNSIGNED))
    );
    assert_eq!(
        error(&ADMINS, STRANGERS[0], node),
        Some(AttestError::Issuer)
    );
    assert_eq!(error(&ADMINS, ISSUER, replica), Some(AttestError::Issuer));
}

#[test]
fn an_endorsement_takes_the_threshold_of_admins_signing_that_statement() {
    let error = |it: &Endorsed<Release>| it.verify(&root()).err();
    let by = |signers: &[u8]| endorse(release(MEASUREMENT), signers);
    let mut endorsed = by(&ADMINS);
    assert_eq!(error(&endorsed), None);
    assert_eq!(error(&by(&[ADMINS[0], STRANGERS[0]])), Some(too_few(1)));

    endorsed.statement = release(Hash([9; 32]));
    assert_eq!(error(&endorsed), Some(UNSIGNED));
}

#[test]
fn heirs_endorse_only_if_the_admins_before_them_named_them() {
    for (namers, error) in [(ADMINS, None), (STRANGERS, Some(UNSIGNED))] {
        let admins = admin_set(1, STRANGERS);
        let signatures = endorse(admins.clone(), &namers).signatures;
        let endorsed = Endorsed {
            successions: vec![Succession { admins, signatures }],
            ..endorse(release(MEASUREMENT), &STRANGERS)
        };
        assert_eq!(endorsed.verify(&root()).err(), error);
    }
}

#[test]
fn a_signature_holds_for_one_kind_of_statement_in_one_cluster() {
    // A verdict has the same bytes as the claims in it.
    let signature = key(AUTHORITY).signature(&cluster(), &claims());
    let (signer, elsewhere) = (root().authority, ClusterId([9; 32]));
    assert!(signature.verify(&signer, &cluster(), &claims()).is_ok());
    assert!(signature.verify(&signer, &elsewhere, &claims()).is_err());
    assert!(
        signature
            .verify(&signer, &cluster(), &Verdict(claims()))
            .is_err()
    );
}

#[test]
fn a_caller_is_refused_once_it_has_expired_or_it_its_app_or_its_ca_is_revoked() {
    let caller = Caller {
        app: "pay".parse().unwrap(),
        instance: "web".into(),
        may_write: false,
        role: None,
        ca: Hash::of_bytes(&root().client_ca),
        expires_ms: 5,
        secret: None,
        chain: Default::default(),
    };
    let mut policy = Policy::first(&root());
    policy.apply(PolicyChange::App(caller.app.clone(), Quota::default()));
    assert!(policy.authorize(&caller, 5).is_ok());
    assert!(policy.authorize(&caller, 6).is_err());
    let delete = Write::new("name", Action::Delete, Condition::Always);
    assert!(policy.authorize_write(&caller, &delete, 5).is_err());
    for revocation in [
        PolicyChange::RevokeApp(caller.app.clone()),
        PolicyChange::RevokeInstance(caller.app.clone(), caller.instance.clone()),
        PolicyChange::RemoveClientCa(caller.ca),
    ] {
        let mut policy = policy.clone();
        policy.apply(revocation.clone());
        assert!(policy.authorize(&caller, 5).is_err(), "{revocation:?}");
    }
}

const fn too_few(signed: usize) -> NotEndorsed {
    NotEndorsed::TooFewSigners { signed, needed: 2 }
}

fn key(byte: u8) -> SigningKey {
    SigningKey::from_seed(&SecretKey::from_bytes([byte; 32]))
}

fn admin_set(generation: u32, keys: [u8; 2]) -> AdminSet {
    AdminSet {
        generation,
        keys: keys.map(|byte| key(byte).public()).into(),
        threshold: 2,
        founding: 0,
        disowns: false,
        awaits_order: false,
    }
}

fn root() -> TrustRoot {
    TrustRoot {
        admins: admin_set(0, ADMINS),
        authority: key(AUTHORITY).public(),
        registry: key(0).public(),
        ..TrustRoot::empty(Format::NEWEST)
    }
}

fn cluster() -> ClusterId {
    root().cluster()
}

fn endorse<T: Statement>(statement: T, signers: &[u8]) -> Endorsed<T> {
    let sign = |it: Endorsed<T>, &signer| it.signed_by(&key(signer), &cluster());
    (signers.iter()).fold(Endorsed::unsigned(statement, Vec::new()), sign)
}

fn release(measurement: Hash) -> Release {
    Release::of(measurement)
}

fn platform() -> Platform {
    Platform {
        key: key(PLATFORM).public(),
        region: "a".into(),
        role: Role::Node,
    }
}

fn claims() -> Claims {
    Claims {
        platform: key(PLATFORM).public(),
        measurement: MEASUREMENT,
        boot: BootKeys {
            incarnation: PROCESS,
            seal_key: SealKey::default(),
        },
        nonce: Nonce::default(),
    }
}

fn evidence() -> Evidence {
    Evidence {
        claims: key(PLATFORM).sign(&cluster(), claims()),
        certificate: PlatformCertificate::ByAdmins(endorse(platform(), &ADMINS)),
        release: endorse(release(MEASUREMENT), &ADMINS),
    }
}
