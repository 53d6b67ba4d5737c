//! The results of jobs that are of use only together. They wake the protocol's thread once.

use parking_lot::Mutex;

/// How many run, and what the others have given.
pub(super) struct Together<T>(Mutex<(usize, Vec<T>)>);

impl<T> Together<T> {
    pub fn new() -> Self {
        Self(Mutex::new((0, Vec::new())))
    }

    pub fn begin(&self) {
        self.0.lock().0 += 1;
    }

    /// The last to end gets all results.
    pub fn end(&self, result: T) -> Vec<T> {
        let (running, results) = &mut *self.0.lock();
        *running -= 1;
        results.push(result);
        match running {
            0 => std::mem::take(results),
            _ => Vec::new(),
        }
    }
}

#[test]
fn results_wait_only_for_jobs_that_have_begun() {
    let jobs = Together::new();
    (0..2).for_each(|_| jobs.begin());
    assert_eq!([1, 2].map(|it| jobs.end(it)), [vec![], vec![1, 2]]);
    jobs.begin();
    assert_eq!(jobs.end(3), [3]);
}
