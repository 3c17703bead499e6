# INSERT OVERWRITE kept the NULL partition's rows

Bug 645, found by an independent model tester of changes to tables.

**How it showed.** With `PARTITION (p = CAST(NULL AS STRING))`, each run added its rows to the old ones.

**Cause.** Only the bare word NULL was tested with IS NULL.

**Fix.** Lowering chooses between IS NULL and an equality, once it has folded the value.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** None.
