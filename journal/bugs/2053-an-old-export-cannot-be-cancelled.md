# An undelivered export could not be cancelled after other statements

Bug 2053, found by an independent model tester of request ids.

**How it showed.** After 600 other statements, `job cancel` said that the job "could not be cancelled for good", and a retry published.

**Cause.** Only the statement said that an export was pending, and statements are evicted long before their ids.

**Fix.** A cancellation falls back on the job's own mark, which is forgotten with [its record](../one-record.md). Whether the id may be closed depends only on the record.

**Test.** `an_undelivered_export_can_be_cancelled_after_its_statement_is_evicted` in `crates/control/control/tests/scenarios/records.rs`.
