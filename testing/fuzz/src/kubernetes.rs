//! What an API server sends its KMS provider.

use kedge_agent::kubernetes::{
    grpc, key_id,
    messages::{DecryptRequest, Plaintext},
};

/// What parses is written back with the same meaning.
pub fn kubernetes_call(input: &[u8]) {
    drop(grpc::parse::<Plaintext>(input));
    if let Ok(asked) = grpc::parse::<DecryptRequest>(input) {
        let again: DecryptRequest = grpc::parse(&grpc::body_of(&asked)).unwrap();
        assert_eq!(
            (&again.ciphertext, &again.key_id),
            (&asked.ciphertext, &asked.key_id)
        );
        assert!(
            key_id::parse(&asked.key_id).is_none_or(|it| asked.key_id.ends_with(&format!(":{it}")))
        );
    }
}

pub fn call_seeds() -> Vec<Vec<u8>> {
    let (ciphertext, key_id) = (vec![1; 77].into(), "kedge:1:1800000000:a:b/c".into());
    vec![
        grpc::body_of(&DecryptRequest { ciphertext, key_id }).into(),
        vec![0; 5],
    ]
}
