# A filter on a float that was cast to DECIMAL pruned rows that matched

Bug 15 of the audit of `bdc434ae`.

**How it showed.** `WHERE CAST(weight AS DECIMAL(10, 2)) > 100` found no rows in a DOUBLE column that had statistics.

**Cause.** Pruning took every numeric cast to be NULL only where its column is. A cast from a float to a decimal is also NULL for NaN and
the infinities, and the upper bound of a float is NaN unless the writer counted the NaNs.

**Fix.** That cast no longer counts as preserving order. Whatever the expression, a condition that is NULL at a bound which is not NULL now
keeps the file or the row group.

**Test.** `no_numeric_cast_prunes_a_value_that_matches` in `crates/data/expr/src/pruning.rs`, which tries every pair of numeric types.

**Cost.** Statistics prune nothing for a float that is cast to DECIMAL, or for a comparison with a NULL constant, as in `x IN (1, NULL)`.
