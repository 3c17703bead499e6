# A rewrite that lost a race for its version was reported as in doubt

Bug 298, which came from the fix of [bug 284](delta-rewrite-erased-appends.md). No release has it.

**How it showed.** An append took the version for which a rewrite of the same Delta table had just sent its commit. The rewrite was rightly
[refused](delta-rewrite-erased-appends.md), but with exit code 4, and with advice to use `job wait --output`, which would have erased the append.

**Cause.** Any failure after a put counted as an unknown outcome.

**Fix.** The refusal is certain if every put met a conflict, the log lacks the transaction, and the table forgets no transactions. Where the outcome of a rewrite
is in doubt, the message no longer names `job wait`.

**Test.** `a_rewrite_that_loses_its_version_to_an_append_fails_for_certain` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
