//! Signatures and public keys in ASN.1, as Vault's and AWS's clients want them.

use kedge_client::Kind;
use kedge_core::named::rsa_public;

/// A `SubjectPublicKeyInfo` (RFC 5480 and RFC 8410), for a kind that has one.
pub fn public_key_info(kind: Kind, public: &[u8]) -> Vec<u8> {
    let start = match kind {
        Kind::P256 => "3059301306072a8648ce3d020106082a8648ce3d030107034200",
        Kind::P384 => "3076301006072a8648ce3d020106052b81040022036200",
        Kind::Ed25519 => "302a300506032b6570032100",
        _ => return rsa_public::info(public).unwrap_or_default(),
    };
    [&hex::decode(start).expect("it is hex"), public].concat()
}

pub fn public_key_pem(kind: Kind, public: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(
        &pem::Pem::new("PUBLIC KEY", public_key_info(kind, public)),
        config,
    )
}

/// A sequence of two integers (RFC 3279), each with no needless zero in front.
pub fn to_asn1(fixed: &[u8]) -> Vec<u8> {
    let integer = |half: &[u8]| {
        let padded = [&[0], half].concat();
        let is_needed = |pair: &[u8]| pair[0] != 0 || pair[1] >= 0x80;
        let digits = &padded[padded.windows(2).position(is_needed).unwrap_or(half.len())..];
        [&[2, digits.len() as u8], digits].concat()
    };
    let body = Vec::from_iter(
        fixed
            .chunks(fixed.len().div_ceil(2).max(1))
            .flat_map(integer),
    );
    [&[0x30, body.len() as u8], &body[..]].concat()
}

/// Each number becomes `width` bytes.
pub fn from_asn1(der: &[u8], width: usize) -> Option<Vec<u8>> {
    let (mut rest, mut fixed) = (der.get(2..)?, Vec::new());
    for _ in 0..2 {
        let digits;
        (digits, rest) = rest.get(2..)?.split_at_checked(usize::from(rest[1]))?;
        let padded = [&vec![0; width], digits].concat();
        fixed.extend_from_slice(&padded[digits.len()..]);
    }
    // So only the one right encoding is taken.
    (to_asn1(&fixed) == der).then_some(fixed)
}

#[test]
fn a_signature_has_one_encoding_whatever_its_numbers_start_with() {
    for (zeros, first) in [(0, 0x7f), (0, 0x80), (1, 0x80), (2, 1), (31, 0)] {
        let half = [vec![0; zeros], vec![first; 32 - zeros]].concat();
        let (fixed, digits) = (half.repeat(2), 32 - zeros + usize::from(first >= 0x80));
        let der = to_asn1(&fixed);
        assert_eq!(
            (der.len(), from_asn1(&der, 32)),
            (6 + 2 * digits, Some(fixed))
        );
        assert!((0..der.len()).all(|cut| from_asn1(&der[..cut], 32).is_none()));
    }
}
