# A request that was publishing was called failed

Bug 2057, found by an independent model tester of request ids.

**How it showed.** A client waited for its folder's lock while 8,192 exports without ids ran. `job cancel` then showed `failed`, and the client published.

**Cause.** The attempts that might publish were in a queue of their own, which every export pushed on, and a missing entry counted as nothing published.

**Fix.** They are part of [the request's record](../one-record.md), which is never forgotten while it is publishing. Exports without ids push out no request id.

**Test.** `a_record_is_forgotten_as_a_whole_and_never_while_it_is_publishing` in `crates/control/control/tests/scenarios/records.rs`.
