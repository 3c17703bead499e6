# `from_unixtime` ignored its zone

Bug 667, found by an independent model tester of values and functions.

**How it showed.** `hour(from_unixtime(0, 'Asia/Tokyo'))` was 0.

**Cause.** The zone was only in a type, which was cast away.

**Fix.** A second argument is refused.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
