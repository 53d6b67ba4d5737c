//! Values that go straight from the node that took them to all others, in *parcels*.
//!
//! The sequencer gets them with the forward, and sends only a block's *outline*. Each node fills that in
//! and then has the very block that it would have been sent, so an ack means what it always did. If the
//! first node dies with a parcel half spread, the others have a gap, and fetch the whole block.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use hashbrown::HashMap;
use kedge_core::{format::Format, ids::IncarnationId, log::Block, seats::Seats};
use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    job::Work,
    message::{Forwarded, Message, Route},
    write::relay::split,
};

const KEEP_FOR: Duration = Duration::from_secs(1);

type ValueHash = [u8; 16];

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Parcel {
    route: Route,
    /// Each value's hash and length. They are `bytes`, in order.
    values: Arc<Vec<(ValueHash, u32)>>,
    #[serde(deserialize_with = "kedge_core::wire::shared")]
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outline {
    pub height: u64,
    /// The block up to its values.
    #[serde(deserialize_with = "kedge_core::wire::shared")]
    pub listing: Bytes,
    pub pieces: Arc<Vec<Piece>>,
}

/// A value from a parcel, and then these bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece(pub Option<ValueHash>, pub Bytes);

#[derive(Default)]
pub(crate) struct Parcels {
    /// Newer and older, with how often each has come and not been used.
    values: [HashMap<ValueHash, (Bytes, u32)>; 2],
    turned_at: Duration,
    /// With the parts found so far, two for each piece.
    waiting: VecDeque<(Duration, Outline, Vec<Bytes>)>,
    pub is_stirred: bool,
}

impl Parcels {
    /// Spreads the values of writes that are sent for the first time, if there are enough.
    pub fn send(
        &mut self,
        writes: &mut [Forwarded],
        sequencer: IncarnationId,
        prompt: &Seats,
        cx: &mut Context,
    ) {
        let mut jobs: Vec<_> = writes
            .iter_mut()
            .filter_map(|it| it.job.as_mut())
            .filter(|it| it.is_spread)
            .collect();
        let len = |job: &crate::message::ClientWrite| {
            job.hashed.write.action.value().map_or(0, Bytes::len)
        };
        let total: usize = jobs.iter().map(|job| len(job)).sum();
        if total < cx.parcel_bytes || cx.view.format < Format::V3 {
            return jobs.iter_mut().for_each(|job| job.is_spread = false);
        }
        let (mut values, mut bytes) = (Vec::new(), Vec::with_capacity(total));
        for job in jobs {
            values.push((job.hashed.value_hash, len(job) as u32));
            bytes.extend_from_slice(job.hashed.write.action.value().map_or(&[][..], |it| it));
        }
        let others = cx
            .view
            .incarnations()
            .filter(|(.., it)| it.id != cx.me && it.id != sequencer);
        let route = Route {
            below: others.map(|(seat, ..)| seat).collect(),
            prompt: prompt.clone(),
            stripe: 1 + (cx.seat.unwrap_or(0) % 255) as u8,
            ..Route::default()
        };
        let (values, bytes) = (values.into(), bytes.into());
        self.on_parcel(
            Parcel {
                route,
                values,
                bytes,
            },
            sequencer != cx.me,
            cx,
        );
    }

    pub fn on_parcel(&mut self, mut parcel: Parcel, is_kept: bool, cx: &mut Context) {
        for (child, below) in split(&parcel.route, &Seats::default(), &cx.region, &cx.view) {
            let mut parcel = parcel.clone();
            parcel.route.below = below;
            cx.send(child, Message::Parcel(parcel));
        }
        if cx.now >= self.turned_at + KEEP_FOR {
            self.values.swap(0, 1);
            self.values[0].clear();
            self.turned_at = cx.now;
        }
        for &(hash, len) in parcel.values.iter().filter(|_| is_kept) {
            let value = parcel.bytes.split_to(parcel.bytes.len().min(len as usize));
            self.values[0].entry(hash).or_insert((value, 0)).1 += 1;
        }
        self.is_stirred = true;
    }

    pub fn on_outline(&mut self, outline: Outline, cx: &mut Context) {
        self.waiting.push_back((cx.now, outline, Vec::new()));
        (self.is_stirred, cx.striped_at) = (true, Some(cx.now));
    }

    /// Returns the small blocks that are now complete, and starts jobs for the large ones.
    pub fn advance(&mut self, cx: &mut Context) -> Vec<Block> {
        let mut blocks = Vec::new();
        if !std::mem::take(&mut self.is_stirred) {
            return blocks;
        }
        self.waiting.retain_mut(|(at, outline, parts)| {
            for Piece(hash, rest) in &outline.pieces[parts.len() / 2..] {
                let mut take = |hash: &ValueHash| {
                    self.values.iter_mut().find_map(|values| {
                        let (value, count) = values.get_mut(hash)?;
                        *count -= 1;
                        if *count > 0 {
                            Some(value.clone())
                        } else {
                            Some(values.remove(hash)?.0)
                        }
                    })
                };
                let Some(value) = hash.as_ref().map_or(Some(Bytes::new()), &mut take) else {
                    return cx.now < *at + KEEP_FOR;
                };
                parts.extend([value, rest.clone()]);
            }
            let mut parts = std::mem::take(parts);
            parts.insert(0, outline.listing.clone());
            match parts.len() > 64 {
                true => cx.start(Work::Fill(parts)),
                false => blocks.extend(fill(parts)),
            }
            false
        });
        blocks
    }
}

pub(crate) fn fill(parts: Vec<Bytes>) -> Option<Block> {
    Block::decode(parts.concat().into()).ok()
}
