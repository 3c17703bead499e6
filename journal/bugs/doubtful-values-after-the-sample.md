# A doubtful value was misread if it came after the sample

Bug 957, found by checking the fixes of sampled types with variations.

**How it showed.** A late `1.200` in a stated DOUBLE was 1.2, `6.1.7601` a date, and `2027-01-31 16:00-20:00` an instant. Each is refused in the first rows.

**Cause.** Only inference knew these doubts.

**Fix.** The scan has the rules for periods and years. The plan lists the columns that must have no ambiguous point, or no rewritten value, and the few fractions of up to 32 columns that may be versions. A table of up to 8 MiB shows in every row its fractions, and what follows a column's only word.

**Test.** `a_doubtful_value_after_the_sample_fails_as_it_does_in_it` in `tools/reproductions/sampled_types.py`.

**Cost.** `ValueOptions::assumptions` is new in format 13, so its checks start with `cluster finalize`. Columns of instants get one more pass.

**What was rejected.** Failing at every late `1.10` would refuse ordinary prices. So in a larger table, `1.1` and `1.10` are still equal if both first come after the sample.
