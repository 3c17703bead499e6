# A filter on strings missed rows of an imported file that had an Iceberg name

Bug 300, found while checking the fixes for 0.2.1.

**How it showed.** PyIceberg imported a file that was named as Iceberg's Java library names its own. `WHERE word > 'x'` missed its string of 5,000 `z`.

**Cause.** The fix of [bug 264](long-strings-in-iceberg-bounds.md) took the name for proof that the Java library had computed the bounds.

**Fix.** The manifest's entry must also have a `sort_order_id`, which that library always writes, and PyIceberg does not.

**Test.** `long_strings_are_not_pruned_from_a_file_of_another_iceberg_table` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** As for bug 264, for such files.
