//! Decides whether the store's refusal of a task's read is an outage, which counts against no worker.
//!
//! Keys and policies change while jobs run, and a store then refuses good requests for a while. Only a refusal that
//! persists, of access that this process has never had, shows that its worker is set up wrongly.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const GRACE_PERIOD: Duration = Duration::from_secs(30);
/// Refusals that are further apart than this are unrelated.
const MAX_GAP: Duration = Duration::from_secs(60);
const MAX_BUCKETS: usize = 1000;

/// Only an executor has this.
static ACCESS: Mutex<Option<BTreeMap<String, Access>>> = Mutex::new(None);

#[derive(Clone, Copy, Default)]
enum Access {
    #[default]
    Untried,
    Granted,
    Refused {
        first: Instant,
        last: Instant,
    },
}

/// Call this in a process whose failed work the scheduler retries. A client reports a refusal at once.
pub fn treat_refusals_as_outages() {
    ACCESS.lock().get_or_insert_default();
}

pub(crate) fn record_success(bucket: &str) {
    update(bucket, |access| *access = Access::Granted);
}

/// Returns whether this refusal is taken for an outage.
pub(crate) fn record_refusal(bucket: &str) -> bool {
    update(bucket, |access| access.refuse(Instant::now())).unwrap_or(false)
}

fn update<T>(bucket: &str, change: impl FnOnce(&mut Access) -> T) -> Option<T> {
    let mut buckets = ACCESS.lock();
    let buckets = buckets.as_mut()?;
    if buckets.len() > MAX_BUCKETS {
        buckets.pop_first();
    }
    Some(change(buckets.entry(bucket.into()).or_default()))
}

impl Access {
    fn refuse(&mut self, now: Instant) -> bool {
        let first = match *self {
            Self::Granted => return true,
            Self::Refused { first, last } if now - last < MAX_GAP => first,
            _ => now,
        };
        *self = Self::Refused { first, last: now };
        now - first < GRACE_PERIOD
    }
}

#[test]
fn only_a_lasting_refusal_of_access_that_never_worked_is_no_outage() {
    let start = Instant::now();
    let verdicts =
        |mut access: Access| [0, 20, 40, 200].map(|at| access.refuse(start + Duration::from_secs(at)));
    assert_eq!(verdicts(Access::Untried), [true, true, false, true]);
    assert_eq!(verdicts(Access::Granted), [true; 4]);
}
