# A minus was applied after `::`

Bug 329, found by comparing statements with Spark and DuckDB.

**How it showed.** `-1::string` gave the number -1.0, where Spark gives `'-1'`, and `-128::tinyint` failed.

**Cause.** The parser applies the cast first. In Spark the sign is part of the number.

**Fix.** The minus is moved to the number.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
