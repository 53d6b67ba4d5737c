//! A read of several pages shows no batch in part.

use kedge_core::{
    query::{Found, Query, Selection},
    write::{Outcome, Receipt, Versions},
};

use super::*;

impl Port {
    /// Only the store has it so far. It replaces what `over` has put.
    fn store_batch(&mut self, names: [&str; 2], value: &'static str, over: &[Effect]) -> Block {
        let versions = Versions::following(self.script.header.version, 0..names.len());
        let receipt = Receipt {
            ticket: 0,
            write: [1; 16],
            request: [1; 16],
            outcome: Outcome::BatchDone(versions),
        };
        let keys = names.map(|it| Key::secret(caller().app.id(), it));
        let puts = self.block_of(keys, value, None);
        let mut header = puts.header().clone();
        for effect in over {
            if let Effect::Put { record, .. } = effect {
                header.digest ^= secret().digest_key().record(record);
            }
        }
        let block = Block::new(header, puts.effects().to_vec(), vec![receipt]);
        self.script.spread(&block);
        self.script.anchor(&block);
        self.script.confirm();
        block
    }
}

#[test]
fn a_reads_last_page_has_all_of_a_batch_that_came_while_it_was_read() {
    let mut port = Port::start();
    let after = port.script.header.version;
    let first = port.store_batch(["a", "b"], "first", &[]);
    port.front.applied(&first);
    let second = port.store_batch(["b", "c"], "second", &first.effects()[1..]);
    let ((began, reading), script_thread) = (mpsc::channel(), thread::current().id());
    port.script.disk.make_cold(move || {
        if thread::current().id() != script_thread {
            began.send(()).unwrap();
        }
    });

    let mut stream = port.connect(Hello::new(None, Need::Only).protocols());
    let query = frames::Request::Query(Query::Batched(Selection::prefix(""), after));
    let (epoch, mut bytes) = (port.script.view.epoch, Vec::new());
    frames::encode(&frames::RequestFrame::new(1, epoch, query), &mut bytes);
    stream.write_all(&bytes).unwrap();
    port.grant_confirm();
    // It has gathered the first batch's names, and reads their values.
    reading.recv_timeout(PATIENCE).unwrap();
    port.front.applied(&second);

    let values = take_answer(&mut stream, |frame| match frame.reply {
        frames::Reply::Found(Found::Secrets(page)) => {
            Vec::from_iter(page.secrets.into_iter().map(|it| it.value))
        }
        _ => panic!("it has no page"),
    });
    assert_eq!(values, ["first", "second", "second"].map(str::as_bytes));
}
