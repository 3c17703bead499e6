# A doubtful value was misread if it came after the sample

Bug 957, found by checking the fixes of sampled types with variations.

**How it showed.** A late `1.200` in a stated DOUBLE was 1.2, `6.1.7601` a date, and `2027-01-31 16:00-20:00` an instant. Each is refused in the first rows.

**Cause.** Only inference knew these doubts.

**Fix.** The scan has the rules for periods and years. The plan lists the columns that must have no ambiguous point, or no rewritten value, and the few fractions of the columns that may be versions. A table of up to 8 MiB shows in every row its fractions, and what follows a column's only word.

**Test.** `a_doubtful_value_after_the_sample_fails_as_it_does_in_it` in `tools/reproductions/sampled_types.py`.

**Cost.** `ValueOptions::assumptions` is new in format 13, so its checks [start with `cluster finalize`](late-values-before-finalize.md). Columns of instants get one more pass.

**What was rejected.** Failing at every late `1.10` would refuse ordinary prices.

**A wrong guess.** We thought that nothing could keep `1.1` and `1.10` apart if both come after the sample, since two tasks may each see one. But tasks need not
compare values if all allow a number the same one spelling. So if the statement groups or matches by the column, a new fraction may end in zeros only to reach the
fewest places in the sample. `a_late_version_in_a_large_file_is_not_another` shows that. It refuses a key such as `4.5` after a sample of only `9.99` and `19.99`.

**A limit that went.** The first fix checked only 32 columns, since each took up to 3 KiB of the plan. The plan now lists only the fractions that this rule does not imply,
and one like `1.1` by its whole part. `a_late_version_is_seen_in_any_number_of_columns` shows that.
