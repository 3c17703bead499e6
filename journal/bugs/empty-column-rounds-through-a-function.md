# An empty CSV column rounded a union through `-`, `abs` or `max`

Bug 928, found by an independent model tester of the SQL fixes.

**How it showed.** 1234567890123456.78 came back from a double on a day without refunds.

**Cause.** Spark computes a DOUBLE from the null type as it does from text, and aggregates were not followed.

**Fix.** If doubles are computed from an empty column, the statement is also planned with [TINYINT](empty-column-as-a-decimal.md) for it. That plan is kept if it rounds in fewer places.

**Test.** `an_empty_csv_file_does_not_round_the_rows_beside_its_refunds` in `tools/reproductions/sampled_types.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** Up to two more plannings of such a statement.

**What was rejected.** Always using that type, or keeping the null type through functions, would give `sum(kg)` of an empty day a whole type. A table made from it would then round later inserts.
