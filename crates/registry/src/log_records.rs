//! Lets the caller change a log's records before a replica starts on them.

use kedge_consensus::Write;
use rand::CryptoRng;

use crate::{Config, StartError, Ticket, log_file::LogFile};

/// Returns a log file that holds the records of `file` as `edit` leaves them, and the result of `edit`.
pub fn edit_log<T>(
    config: &Config,
    file: &[u8],
    rng: &mut impl CryptoRng,
    edit: impl FnOnce(&mut Vec<Vec<u8>>) -> Result<T, kedge_consensus::StartError>,
) -> Result<(Vec<u8>, T), StartError> {
    let began_at = config.trust.charter.format;
    let mut log = LogFile::new(began_at, &config.root, &config.sealing_key);
    let (mut records, mut edited) = (log.open(file)?, Vec::new());
    let result = edit(&mut records)?;
    for record in records {
        let write = Write {
            ticket: Ticket::default(),
            replace: edited.is_empty(),
            record: record.into(),
        };
        edited.extend(log.seal(write, rng).bytes.into_vec());
    }
    Ok((edited, result))
}
