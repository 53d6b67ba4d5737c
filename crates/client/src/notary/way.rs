//! A *way* is one node, by one means. Each goes through the same stages.

use std::ops::{Index, IndexMut};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Means {
    /// In datagrams, after a tap.
    Opening,
    /// Over TCP, after a dial.
    Stream,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Way {
    pub node: usize,
    pub means: Means,
}

/// Within a try, a way only moves down this list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Untried,
    /// Its tap or its dial is out.
    Reaching,
    Reached,
    Shaking,
    /// The node has signed the handshake.
    Shaken,
    Pleading,
    /// Its ruling may yet come, but nothing waits for that.
    Doubted,
    Over,
}

#[derive(Debug, Default, Clone, Copy)]
pub(super) struct PerMeans<T>(pub [T; 2]);

impl Means {
    pub const BOTH: [Self; 2] = [Self::Opening, Self::Stream];
}

impl Way {
    /// The same node's other one.
    pub fn twin(self) -> Self {
        let means = match self.means {
            Means::Opening => Means::Stream,
            Means::Stream => Means::Opening,
        };
        Self { means, ..self }
    }
}

impl<T> Index<Means> for PerMeans<T> {
    type Output = T;

    fn index(&self, means: Means) -> &T {
        &self.0[means as usize]
    }
}

impl<T> IndexMut<Means> for PerMeans<T> {
    fn index_mut(&mut self, means: Means) -> &mut T {
        &mut self.0[means as usize]
    }
}
