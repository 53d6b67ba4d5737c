//! A value is written in the oldest format that holds it.

use bytes::Bytes;
use kedge_core::{
    format::{Format, since_2, since_3},
    ids::Hash,
    wire::{self, DecodeError},
};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Grown {
    first: u8,
    #[serde(with = "since_2")]
    added: Option<u8>,
    last: u8,
}

fn grown(added: Option<u8>) -> Grown {
    Grown {
        first: 7,
        added,
        last: 9,
    }
}

#[test]
fn an_added_field_is_absent_until_it_is_used_and_then_never_lost() {
    let (unused, used) = (grown(None), grown(Some(8)));
    for (values, bytes) in [
        ([unused.clone(), unused.clone()], &[1, 7, 9, 7, 9][..]),
        ([unused.clone(), used.clone()], &[2, 7, 0, 9, 7, 1, 8, 9]),
    ] {
        assert_eq!(wire::encode(&values), bytes);
        assert_eq!(wire::decode(bytes), Ok(values));
    }
    assert_eq!(Hash::of("", &unused), Hash::of("", &(7u8, 9u8)));
    assert_ne!(Hash::of("", &unused), Hash::of("", &used));
    assert_eq!(Format::needed_by(&used), Format::V2);
}

#[test]
fn a_value_has_the_same_bytes_wherever_its_newest_field_is() {
    #[derive(Serialize)]
    struct Mixed(
        #[serde(with = "since_3")] u8,
        #[serde(with = "since_2")] u8,
        #[serde(with = "since_2")] u8,
        #[serde(with = "since_3")] u8,
    );
    for used in 0..16 {
        let [a, b, c, d] = [1, 2, 4, 8].map(|bit| used & bit);
        let bytes = match (a + d, b + c) {
            (0, 0) => vec![1],
            (0, _) => vec![2, b, c],
            _ => vec![3, a, b, c, d],
        };
        assert_eq!(wire::encode(&Mixed(a, b, c, d)), bytes);
    }
}

#[test]
fn lent_bytes_are_not_copied_and_change_no_encoding() {
    let lent = Bytes::from(vec![5; 200]);
    let value = (grown(None), lent.clone(), grown(Some(1)), lent.clone());
    let parts = wire::encode_around(&value, &lent);
    assert_eq!(parts.concat(), wire::encode(&value));
    assert_eq!(parts[1].as_ptr(), lent.as_ptr());
    let absent = wire::encode_around(&value, &Bytes::copy_from_slice(&lent));
    assert_eq!(absent.concat(), wire::encode(&value));
}

#[test]
fn an_unknown_format_is_named() {
    for number in [0, Format::NEWEST.0 + 1] {
        let read = wire::decode::<Grown>(&[number, 7, 0, 9]);
        assert_eq!(read, Err(DecodeError::UnknownVersion(number)));
    }
}
