# A store that ignored conditional writes lost Delta commits silently

Bug 55 of the audit of `bdc434ae`.

**How it showed.** Two overlapping appends both exited with 0, and the later overwrote the earlier.

**Cause.** Nothing checked that the store obeys `If-None-Match`.

**Fix.** Every export to S3 creates its `_STARTED` a second time, and stops if that succeeds. The data folder of a Delta commit is such an export.

**Test.** `a_store_that_ignores_conditional_writes_is_refused` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** One more request for each export. Such a store is refused for every kind of output.
