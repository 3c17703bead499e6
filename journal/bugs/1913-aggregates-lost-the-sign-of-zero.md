# Aggregates lost the sign of a zero

Bug 1913. It was found by the check of the promises of 0.4.

**How it showed.** `min`, `max` and other aggregates that pick a value gave 0 for -0.

**Cause.** An aggregation's encoding has one zero, so that both are one key.

**Fix.** In the Spark dialect, a second aggregate finds the sign of a plain float. That left sets, a map's key and nested values, for which we asked Spark 4.1 one form at a time.
Our guess that it always keeps the sign was wrong.

| Form | Spark | Now |
|---|---|---|
| `first`, `last`, `max_by`, `min_by`, also of nested values and over a window | Keeps it | `min_by` and `max_by` store their value with its sign, in both dialects. So `first` no longer needs a second aggregate |
| `min` and `max` of a nested value | Keeps it | They become `min_by` and `max_by` of the value by itself |
| `collect_set` of floats | One zero, the first that it meets | One zero, which is -0 if all are |
| `collect_set` of nested values | Both zeros, as two elements | The same |
| `collect_list(DISTINCT …)`, `map_from_entries`, `map_concat`, and `map` of constants | Makes it 0 | The same. `map_from_entries` had kept it |
| `map` of columns, and `map_from_arrays` | Keeps it, but refuses both zeros as keys | The same |
| `mode` of a nested value | Keeps it | It fails at a -0, since it groups by the value |

Dropping that second aggregate broke `first` beside a median, which the comparison with Spark showed. A percentile's second step passes the other results on by `max`, so `collect_list` had always lost the sign there. Such
results are now passed on by `max_by`.

**Test.** The comparison with Spark in `crates/programs/cli/tests/storage/spark_dialect.py`, and `a_negative_zero_keeps_its_sign_in_a_set_and_a_key` in `tools/reproductions/spark_answers.py`.

**Cost.** In the Spark dialect, `min`, `max` and `collect_set` of floats have one more aggregate of truth values. `min` and `max` of a nested value with floats keep it twice, a map with float keys is built twice,
and `mode` of such a value prints it twice. None of that was timed. On workers of 0.4.0, `first` and `max_by` give 0, as they did in that release.

**Bug 3165.** An independent model tester found that `collect_set(DISTINCT z)` still gave 0. Spark drops that DISTINCT, and we had passed over every call that has one. It is now like `collect_set(z)`, in the same test.
