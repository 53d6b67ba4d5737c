//! What a lane's courier is sent: writes to forward, and the node's replies.

use std::sync::Arc;

use kedge_core::{
    error::Error,
    policy::Caller,
    status::Refusal,
    trace::RequestId,
    write::{Outcome, WriteId},
};
use kedge_node::{Borrowed, Permit, Reply, TakenWrite, Wanted};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{shares::Held, ticket::MAX_LANES};

/// A lane's courier reads it. Bounded by the memory that each request holds until it is answered.
pub struct Mailbox {
    pub sender: mpsc::UnboundedSender<Message>,
    pub receiver: Mutex<Option<mpsc::UnboundedReceiver<Message>>>,
}

pub struct Forward {
    pub caller: Arc<Caller>,
    pub floor: u64,
    pub id: Option<WriteId>,
    pub write: TakenWrite,
    pub held: Held,
    pub request_id: Option<RequestId>,
}

pub(crate) type Borrowing = oneshot::Sender<Result<Borrowed, Refusal>>;

pub(crate) enum Message {
    Opened,
    Write(Box<Forward>, oneshot::Sender<Result<Outcome, Error>>),
    Borrow(Box<Permit>, Option<Box<Wanted>>, Borrowing),
    Reply(Box<Reply>),
}

pub fn lane_of(reply: &Reply, lanes: usize) -> usize {
    match reply {
        Reply::Confirmed { token, .. }
        | Reply::Written { token, .. }
        | Reply::Borrowed { token, .. } => *token as usize % MAX_LANES,
        // In runs, since a borrower takes its lenders in turn.
        Reply::Asked { id, .. } => (*id / 16) as usize % lanes,
    }
}

impl Default for Mailbox {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let receiver = Some(receiver).into();
        Self { sender, receiver }
    }
}

impl Mailbox {
    pub fn deliver(&self, reply: Reply) {
        let _ = self.sender.send(Message::Reply(Box::new(reply)));
    }
}
