# CREATE TABLE ignored a length inside a nested type

Bug 1360, found by checking the fix of [bug 945](declared-lengths-dropped.md) with variations.

**How it showed.** An `ARRAY<VARCHAR(3)>` stored `abcd`, and a struct's `CHAR(3)` was not padded. So did a whole column of `CHARACTER VARYING(3)`, `NVARCHAR(3)` or `STRING(3)`.

**Cause.** Only a column's outermost type was looked at, and only under two names.

**Fix.** CREATE TABLE and ADD COLUMN refuse a nested length, as a write to Spark's table with one already did. The other names mean `VARCHAR(n)`. A cast still ignores lengths, as in Spark.

**What was rejected.** Honouring it needs a record, a check on each path of writing, and padded comparisons for each leaf, which is a feature.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Such a definition, which 0.3.0 accepted without documenting it, must say STRING.
