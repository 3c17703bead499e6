# Delta's column mapping made a column NULL in files that spelled it in another case

Bug 76 of the audit of `bdc434ae`.

**How it showed.** After column mapping was turned on for a converted table, a column was NULL in the files that spelled it differently from
the schema.

**Cause.** Physical names were compared exactly, although a Delta table's names match in any case.

**Fix.** Physical names are looked up by the same rule as other names.

**Test.** `delta_column_mapping_finds_a_column_in_any_case` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None. The fix is in the workers.
