# Spark skipped the NaNs of a file that Tidewater wrote

Bug 3233, found by an independent model tester of the fixes. 0.4.0 has it too.

**How it showed.** Of 990 ones and 10 NaNs, Spark found no row for `x > 5`, and its DELETE deleted none.

**Cause.** The footer's bounds leave NaN out, as the format says, and a count of NaNs stands beside them. Spark does not read that count, and trusts bounds that are equal.

**Fix.** A chunk of floats that has a NaN gets its counts, and no bounds. Spark's own way, a maximum of NaN, is against the format.

**Test.** `a_chunk_with_nan_has_no_bounds` in `tools/reproductions/storing.py`. The tester's script, which asks Spark itself, passes too.

**Cost.** Such a chunk is no longer pruned by its minimum.
