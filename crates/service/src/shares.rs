//! A fixed amount of something, such as memory or connections, shared fairly between apps.
//!
//! An app may hold up to eight times what is still free. So one app alone can use most of the
//! pool, greedy apps end up with equal parts, and there is always room for a modest one.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use kedge_core::error::{Code, Error};

const TIMES_FREE: usize = 8;

pub struct Pool {
    capacity: usize,
    used: Arc<AtomicUsize>,
}

#[derive(Clone)]
pub struct Share(Arc<Account>);

struct Account {
    capacity: usize,
    used_by_all: Arc<AtomicUsize>,
    used: AtomicUsize,
}

/// Gives its amount back when dropped.
pub struct Held {
    share: Share,
    amount: usize,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            used: Arc::default(),
        }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Whether the last fifth is all that is left.
    pub fn is_crowded(&self) -> bool {
        5 * self.used() > 4 * self.capacity
    }

    /// For one app.
    pub fn share(&self) -> Share {
        Share(Arc::new(Account {
            capacity: self.capacity,
            used_by_all: self.used.clone(),
            used: AtomicUsize::new(0),
        }))
    }
}

impl Share {
    pub fn hold(&self, amount: usize) -> Option<Held> {
        self.hold_up_to(TIMES_FREE, amount)
    }

    /// Goes a little further, to finish what [`Self::hold`] began.
    pub fn hold_more(&self, amount: usize) -> Option<Held> {
        self.hold_up_to(2 * TIMES_FREE, amount)
    }

    /// Leaves as much free as the app has, for what will wait for [`Self::hold`] before it gives this back.
    pub fn hold_less(&self, amount: usize) -> Option<Held> {
        // † Or listings could wait for the memory that they hold themselves, and keep their app's reads out.
        self.hold_up_to(1, amount)
    }

    fn hold_up_to(&self, times_free: usize, amount: usize) -> Option<Held> {
        let account = &self.0;
        let used = account.used.fetch_add(amount, Relaxed) + amount;
        let used_by_all = account.used_by_all.fetch_add(amount, Relaxed) + amount;
        let held = Held {
            share: self.clone(),
            amount,
        };
        (used <= account.capacity.saturating_sub(used_by_all) * times_free).then_some(held)
    }
}

pub fn overloaded() -> Error {
    let why = "this app is using more than its share of this node; slow down, or try another node";
    Error::new(Code::Overloaded, why)
}

impl Drop for Held {
    fn drop(&mut self) {
        self.share.0.used.fetch_sub(self.amount, Relaxed);
        self.share.0.used_by_all.fetch_sub(self.amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_kept_between_steps_leaves_room_for_the_next() {
        let share = Pool::new(900).share();
        let kept = Vec::from_iter(std::iter::from_fn(|| share.hold_less(1)));
        assert_eq!(kept.len(), 450);
        assert!(share.hold(350).is_some());
    }

    #[test]
    fn a_greedy_app_leaves_room_and_ends_with_an_equal_part() {
        let pool = Pool::new(900);
        let [first, second] = [pool.share(), pool.share()];
        let grab = |share: &Share| std::iter::from_fn(|| share.hold(1)).collect::<Vec<_>>();
        let mut of_first = grab(&first);
        assert_eq!(of_first.len(), 800);
        let mut of_second = grab(&second);
        assert_eq!(of_second.len(), 88);

        for _ in 0..1000 {
            of_first.pop();
            of_second.extend(grab(&second));
            of_first.extend(grab(&first));
        }
        assert!(of_first.len().abs_diff(of_second.len()) <= TIMES_FREE + 1);
        drop((of_first, of_second));
        assert_eq!(pool.used(), 0);
    }
}
