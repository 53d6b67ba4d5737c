//! A key node's audit trail: who wrote, read or was denied what, in encrypted, hash-chained batches.
//!
//! Each boot starts a chain. A request only appends to its thread's `log`, and `blocks` adds every
//! write of the cluster. `trail` seals them into a `batch` and gives it to the `sink`. When the `files`
//! outgrow their room, `thin` takes the largest accounts' oldest records, and the rest are `kept`.
//! `verify` reads it all back against the registry's heads, and `writes` says if a write has no record.
//! `export` takes what a reader lacks off the node, but for the `past` that it does not want.
//! The `deposits` beside the batches open them if the registry forgets their key.
//! A node whose disk may go with it has an `outbox`, and other nodes keep what they are `handed` from that.
//! Its records from blocks are `withheld` while those nodes have them too.

mod batch;
mod blocks;
mod deposits;
mod export;
mod files;
mod handed;
mod kept;
mod listing;
mod log;
mod outbox;
mod owner;
mod past;
mod pieces;
mod reach;
mod record;
mod sink;
mod thin;
mod tie;
mod trail;
mod verify;
mod withheld;
mod writes;

pub use batch::Sealer;
pub use export::{Seen, Unseen, spool};
pub use files::Name;
pub use handed::{HANDED_BYTES, HANDED_FOLDER, Handed, Taken};
pub use kedge_folder::Subfolder;
pub use log::Log;
pub use outbox::{Delivery, Outbox, Sent};
pub use owner::Owner;
pub use past::Past;
pub use record::{Event, Record};
pub use thin::Room;
pub use tie::Tie;
pub use trail::Trail;
pub use verify::{Chain, Entry, Folder, Problem};
pub use writes::Writes;
