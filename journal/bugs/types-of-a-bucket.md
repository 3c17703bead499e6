# The rewritten `width_bucket` lost its types

Bug 327, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fixes of bugs 315 and 317, `width_bucket` failed for intervals, took a timestamp or a Boolean for a number, and gave 11 for `width_bucket(1e308, 0, 1.7e308, 10)`. `split_part` and `substring_index` took a date or a Boolean for a position. No release had this.

**Cause.** Our kernels accept any type, and the product overflowed.

**Fix.** The planner turns three intervals into their lengths, and refuses other types. If the product overflows, the kernel divides first.

**Test.** `numbers` in `crates/programs/cli/tests/slt`.

**Cost.** None.
