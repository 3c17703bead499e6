# Aggregates lost the sign of a zero

Bug 1913. It was found by the check of the promises of 0.4.

**How it showed.** `min`, `max` and other aggregates that pick a value gave 0 for -0.

**Cause.** An aggregation's encoding has one zero, so that both are one key.

**Fix.** In the Spark dialect, a second aggregate finds the sign. This is only a part: `collect_set`, a map's key and floats inside nested
values still give 0.

**Test.** The comparison with Spark in `crates/programs/cli/tests/storage/spark_dialect.py`. The rest is the expected failure
`a_negative_zero_keeps_its_sign_in_a_set_and_a_key` in `tools/reproductions/spark_answers.py`.

**Cost.** One more aggregate of truth values for each such call on floats.
