//! Filling an empty store with a state that no blocks have made, as a restore does.

use bytes::Bytes;
use kedge_core::log::{Header, Record};

use crate::{
    DiskError, Store,
    frame::{self, Change, Frame},
    index::pack,
};

impl Store {
    /// Each record comes with one value for each of [`Record::values`]. It waits for the disk.
    pub fn load(&mut self, records: &[(Record, Vec<Bytes>)]) -> Result<(), DiskError> {
        let (mut changes, mut keys, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for (record, its_values) in records {
            keys.extend(record.values().map(|value| (pack(&record.key), value)));
            values.extend_from_slice(its_values);
            changes.push(Change::Put(record.clone()));
        }
        assert_eq!(keys.len(), values.len(), "every value must be given");
        frame::apply_changes(&mut self.shared.state.write().index, &changes, &[]);
        self.log.append(Frame::Merged(changes).alone());
        self.write_values(keys, &values);
        self.sync_here()
    }

    /// Makes what was loaded the state of a first block, in which `version` was given out.
    pub fn finish_loading(mut self, version: u64) -> Result<Header, DiskError> {
        let header = Header {
            height: 1,
            version,
            digest: self.shared.state.read().index.totals().digest,
            ..Header::genesis()
        };
        self.begin_copy(&header);
        self.sync_here()?;
        Ok(header)
    }

    fn sync_here(&mut self) -> Result<(), DiskError> {
        while let Some(job) = self.sync() {
            self.synced(job.run())?;
        }
        Ok(())
    }
}
