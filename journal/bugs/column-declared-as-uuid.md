# A column declared as UUID held text

Bug 651, found by an independent model tester of changes to tables.

**How it showed.** An INSERT stored 36 bytes, so a MERGE from a file of UUIDs added the key again.

**Cause.** The column was a plain BINARY.

**Fix.** That type is refused.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None. [Lengths](declared-lengths-dropped.md) were fixed later.
