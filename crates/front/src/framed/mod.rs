//! Library clients, over frames. One task serves a connection: it answers all that one read
//! brought with one write, and a leased derive allocates nothing and waits for nothing.

mod answers;
mod parked;
mod pending;
mod usage;

use std::{io, pin::pin, sync::Arc};

use futures_util::{FutureExt as _, StreamExt as _};
use kedge_api::listen;
use kedge_core::{frames::Reply, hello::Hello, wire};
use kedge_service::{Call, Client, Held, Leasing, Op, Order, turns};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    time::timeout,
};

pub use self::answers::Answers;
use self::answers::{Asked, TURN_BYTES};
pub use self::usage::Usage;
use crate::socket::{STALL_TIMEOUT, Stream};

/// What a quiet connection keeps of each buffer.
const IDLE_BUFFER_BYTES: usize = 2 << 10;
const PREFIX_BYTES: usize = size_of::<u32>();

pub async fn serve(
    stream: Box<Stream>,
    client: Arc<Client>,
    hello: Option<Hello>,
    leasing: Option<Leasing>,
    usage: Arc<Usage>,
) {
    usage.note(client.lane.seconds(), false);
    let mut connection = Connection {
        stream,
        input: Vec::new(),
        answers: Answers::new(&client),
        client: &client,
        usage,
    };
    connection.answers.greet(hello, leasing);
    if connection.run().await.is_ok() {
        listen::linger(connection.stream).await;
    }
}

struct Connection<'a> {
    stream: Box<Stream>,
    input: Vec<u8>,
    answers: Answers<'a>,
    client: &'a Arc<Client>,
    usage: Arc<Usage>,
}

impl Connection<'_> {
    async fn run(&mut self) -> io::Result<()> {
        let mut leave = pin!(self.client.ordered(Order::Leave).fuse());
        let mut close = pin!(self.client.ordered(Order::Close));
        let (mut reading, lane) = (true, &self.client.lane);
        while reading || !self.answers.pending.is_empty() {
            self.input.reserve(IDLE_BUFFER_BYTES / 2);
            let room = (self.input.capacity() - self.input.len()).min(TURN_BYTES);
            let mut limited = (&mut self.stream).take(room as u64);
            tokio::select! {
                read = limited.read_buf(&mut self.input), if reading => {
                    let read = read?;
                    if read == 0 {
                        return Ok(());
                    }
                    let step = turns::Step::current();
                    self.answers.state_queue(step.began.saturating_duration_since(step.woken));
                    self.answer_input().await?;
                    self.resize_buffers(read, room);
                }
                Some(done) = self.answers.pending.next() => self.answers.finish(done),
                () = &mut leave => self.answers.reply(0, Reply::GoingAway),
                // Boxed, since few connections ever wait for it.
                () = async { Box::pin(lane.until_it_serves()).await }, if self.answers.owes_call => {
                    self.answers.owes_call = false;
                    self.answers.reply(0, Reply::Wait { ms: 0 });
                }
                () = &mut close, if reading => reading = false,
            }
            self.answers.finish_ready();
            if std::mem::take(&mut self.answers.was_used) {
                let is_waiting = !self.answers.pending.is_empty();
                self.usage.note(self.client.lane.seconds(), is_waiting);
            }
            self.send().await?;
            turns::pause().await;
        }
        Ok(())
    }

    async fn answer_input(&mut self) -> io::Result<()> {
        loop {
            let used = self.answer_frames().await?;
            self.input.drain(..used);
            if self.answers.is_full() {
                self.send().await?;
                continue;
            }
            let Some(length) = self.long_frame() else {
                return Ok(());
            };
            let held = timeout(STALL_TIMEOUT, self.read_long_frame(length));
            if let Some(_held) = Box::pin(held).await?? {
                self.answer_frames().await?;
            }
            self.input = Vec::new();
            return Ok(());
        }
    }

    /// Stops when it is time to write. Returns how many bytes it used.
    async fn answer_frames(&mut self) -> io::Result<usize> {
        let mut rest = &self.input[..];
        let answered = self.answers.answer_turn(&mut rest).await;
        answered.map_err(io::Error::other)?;
        let used = self.input.len() - rest.len();
        if used > 0 {
            self.client.touch();
        }
        Ok(used)
    }

    /// The length of the unfinished frame, if it is long and its id has arrived.
    fn long_frame(&self) -> Option<usize> {
        let length = PREFIX_BYTES + u32::from_le_bytes(*self.input.first_chunk()?) as usize;
        (length > TURN_BYTES && self.input.len() >= 16).then_some(length)
    }

    /// Reads the rest of the frame. Without memory for it, skips and refuses it.
    async fn read_long_frame(&mut self, length: usize) -> io::Result<Option<Held>> {
        self.send().await?;
        let have = self.input.len();
        match self.client.hold(length) {
            Ok(held) => {
                self.input.resize(length, 0);
                self.stream.read_exact(&mut self.input[have..]).await?;
                Ok(Some(held))
            }
            Err(error) => {
                let (id, _) =
                    wire::decode_prefix(&self.input[PREFIX_BYTES..]).map_err(io::Error::other)?;
                let mut rest = (&mut self.stream).take((length - have) as u64);
                tokio::io::copy(&mut rest, &mut tokio::io::sink()).await?;
                let (op, call) = (Op::Other, Call::new(0));
                self.answers.fail(Asked { id, op, call }, error);
                Ok(None)
            }
        }
    }

    /// Nothing is read meanwhile, so a client that does not read cannot pile up answers.
    async fn send(&mut self) -> io::Result<()> {
        let out = &self.answers.out;
        if out.is_empty() {
            return Ok(());
        }
        self.stream.write_all(out).await?;
        self.stream.flush().await?;
        self.answers.sent();
        Ok(())
    }

    fn resize_buffers(&mut self, read: usize, room: usize) {
        if read == room && room < TURN_BYTES / 2 {
            self.input.reserve(2 * room);
        } else if read < IDLE_BUFFER_BYTES / 16 && self.answers.pending.is_empty() {
            self.input.shrink_to(IDLE_BUFFER_BYTES);
            self.answers.out.shrink_to(IDLE_BUFFER_BYTES);
        }
    }
}
