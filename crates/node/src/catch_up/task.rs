//! The part of catching up that runs on another thread.

use kedge_core::ids::IncarnationId;
use kedge_store::{CopyRequest, Reader, UnpackJob, Unpacked};

use super::blocks::Reading;
use crate::message::Answer;

pub(crate) enum Task {
    Answer(Question, Lookup),
    Unpack(Box<UnpackJob>),
}

pub(crate) enum Outcome {
    Answer(Question, Answer),
    Unpacked(Box<Unpacked>),
}

pub(crate) struct Question {
    pub asker: IncarnationId,
    pub id: u64,
    pub is_bulk: bool,
}

pub(crate) enum Lookup {
    Blocks(Box<Reading>),
    Run(kedge_store::Run),
    Piece(Reader, CopyRequest),
}

impl Task {
    pub fn run(self) -> Outcome {
        let (question, lookup) = match self {
            Self::Unpack(job) => return Outcome::Unpacked(Box::new(job.run())),
            Self::Answer(question, lookup) => (question, lookup),
        };
        let answer = match lookup {
            Lookup::Blocks(reading) => reading.answer(),
            Lookup::Run(run) => Some(Vec::from_iter(run.read()))
                .filter(|blocks| !blocks.is_empty())
                .map(Answer::Run),
            Lookup::Piece(reader, request) => reader.serve_copy(&request).ok().map(Answer::Piece),
        };
        Outcome::Answer(question, answer.unwrap_or(Answer::Lacking))
    }
}
