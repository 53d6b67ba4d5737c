//! How far a majority's disks and any witnesses have come, for answers that rest on a named key's seed. Any thread may ask.
//!
//! Such an answer waits for them as it does for its mark. Going on with an older version would not do, since
//! another node may have acknowledged the rotation by now.

use std::{
    future::poll_fn,
    sync::{
        Mutex, MutexGuard,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
    task::{Poll, Waker},
};

use kedge_core::error::{Code, Error};

#[derive(Default)]
pub(crate) struct Unwitnessed {
    /// The word's, for those that need no more.
    version: AtomicU64,
    waiting: Mutex<(Word, Vec<Waker>)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Word {
    /// The branch's first epoch.
    pub branch: u64,
    /// The seeds up to here are stored by a majority, and known to any witnesses.
    pub version: u64,
    /// Whether a later version is not worth waiting for.
    pub is_stuck: bool,
}

impl Unwitnessed {
    /// The version that an answer under a seed of this `version` must wait for, or 0.
    pub fn awaited_by(&self, version: u64) -> Result<u64, Error> {
        // † What a seed has sealed or signed must not outlive it unnoticed.
        if version <= self.version.load(Acquire) {
            return Ok(0);
        }
        let word = self.waiting().0;
        match word.is_stuck && version > word.version {
            true => Err(refusal()),
            false => Ok(version),
        }
    }

    /// For an answer that was read under a confirm of `epoch`.
    pub async fn wait_for(&self, version: u64, epoch: u64) -> Result<(), Error> {
        if version == 0 {
            return Ok(());
        }
        poll_fn(|task| {
            let (word, wakers) = &mut *self.waiting();
            // A later branch may have given the same version to another write.
            if word.branch > epoch || (word.is_stuck && version > word.version) {
                return Poll::Ready(Err(refusal()));
            } else if version <= word.version {
                return Poll::Ready(Ok(()));
            }
            wakers.push(task.waker().clone());
            Poll::Pending
        })
        .await
    }

    pub fn tell(&self, word: Word) {
        let mut waiting = self.waiting();
        self.version.store(word.version, Release);
        let (_, wakers) = std::mem::replace(&mut *waiting, (word, Vec::new()));
        drop(waiting);
        wakers.into_iter().for_each(Waker::wake);
    }

    fn waiting(&self) -> MutexGuard<'_, (Word, Vec<Waker>)> {
        self.waiting.lock().expect("no holder panics")
    }
}

fn refusal() -> Error {
    let why = "most nodes, or the cluster's witnesses, have not confirmed this version of the key; try again later";
    Error::new(Code::Unavailable, why)
}

#[test]
fn an_answer_waits_for_a_word_of_its_own_branch() {
    let word = |branch, version, is_stuck| Word {
        branch,
        version,
        is_stuck,
    };
    let outcome_after = |news| {
        let it = Unwitnessed::default();
        it.tell(word(1, 6, false));
        assert_eq!([6, 7].map(|seed| it.awaited_by(seed).unwrap()), [0, 7]);
        let mut wait = std::pin::pin!(it.wait_for(7, 3));
        let task = &mut std::task::Context::from_waker(Waker::noop());
        assert!(wait.as_mut().poll(task).is_pending());
        it.tell(news);
        wait.poll(task).map(|it| it.is_ok())
    };
    assert_eq!(outcome_after(word(1, 7, true)), Poll::Ready(true));
    assert_eq!(outcome_after(word(1, 6, true)), Poll::Ready(false));
    assert_eq!(outcome_after(word(4, 7, false)), Poll::Ready(false));
}
