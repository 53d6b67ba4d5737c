//! A set of small numbers: nodes, processes, blocks or claims.

use std::fmt;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u16);

impl Set {
    /// The numbers below `count`.
    pub fn below(count: u8) -> Self {
        (0..count).collect()
    }

    /// The positions of the items that pass `test`.
    pub fn positions<T>(items: &[T], test: impl Fn(&T) -> bool) -> Self {
        (0..)
            .zip(items)
            .filter(|(_, item)| test(item))
            .map(|(position, _)| position)
            .collect()
    }

    pub fn has(self, number: u8) -> bool {
        self.0 >> number & 1 == 1
    }

    pub fn with(self, number: u8) -> Self {
        Self(self.0 | 1 << number)
    }

    pub fn without(self, number: u8) -> Self {
        Self(self.0 & !(1 << number))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn includes(self, other: Self) -> bool {
        other.minus(self).is_empty()
    }

    pub fn len(self) -> u8 {
        self.0.count_ones() as u8
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether this set has more than half of `all`.
    pub fn is_majority_of(self, all: Self) -> bool {
        2 * self.intersection(all).len() > all.len()
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        let end = (u16::BITS - self.0.leading_zeros()) as u8;
        (0..end).filter(move |&number| self.has(number))
    }

    pub fn filter(self, test: impl Fn(u8) -> bool) -> Self {
        self.iter().filter(|&number| test(number)).collect()
    }

    /// Every subset but the empty one.
    pub fn subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self.0), move |bits| {
            Some(bits.wrapping_sub(1) & self.0)
        })
        .take_while(|&bits| bits != 0)
        .map(Self)
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        numbers.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_is_not_a_majority_and_outsiders_do_not_count() {
        assert!(Set::below(2).is_majority_of(Set::below(3)));
        assert!(!Set::below(2).is_majority_of(Set::below(4)));
        assert!(!Set::from_iter([0, 5, 6]).is_majority_of(Set::below(3)));
    }

    #[test]
    fn subsets_are_complete() {
        let subsets: Vec<Vec<u8>> = Set::from_iter([1, 4])
            .subsets()
            .map(|set| set.iter().collect())
            .collect();
        assert_eq!(subsets, [vec![1, 4], vec![4], vec![1]]);
    }
}
