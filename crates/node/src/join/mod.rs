//! A new node registers (`enrolment`) and gets the master `secret`. Then it catches up.

pub(crate) mod disk_keys;
pub(crate) mod enrolment;
pub mod key_note;
pub mod restored;
pub mod secret;
pub mod seeds;
