# A new client's plans failed on workers of 0.3.0

Bug 1106, found by an independent model tester of SQL values.

**How it showed.** With the client upgraded first, comparing a long decimal with text, or a correlated subquery over an array of doubles, failed with an error that blamed DataFusion.

**Cause.** Fixes of this round added four kernels and widened a fifth. A plan names kernels in strings, so no format version guards them.

**Fix.** The four are deleted and the fifth is as it was. `guards.rs` composes the checks from `assert_true` and lambdas, and a domain carries nested floats as text. The bug stays open for JSON structs that are read whole, whose local dates only the new workers parse.

**What failed.** The first remedy was an upgrade step, "workers first", which weakened a promise of 0.3.0. Planning differently before `cluster finalize` would have added code only for old workers.

For the structs, two more plans were weighed and not built. Keeping such fields text before `cluster finalize` would order local dates as text, and give a table saved
meanwhile other types than one saved later. Rebuilding the struct from its fields, which old workers do parse, needs the whole struct as well to tell NULL from `{}`, and serves only old workers.
The job fails and changes nothing, and `types=s.day:VARCHAR` gives 0.3.0's answer.

**Test.** `a_new_client_compares_a_decimal_with_text_on_old_workers` in `tools/reproductions/passed_values.py`. Once, the 510 single queries of the `.slt` files also ran as jobs of the new client on a 0.3.0 worker. Each gave either the new release's answer or the old one's.

**Cost.** A guarded value is computed three times. Only whole decimals of 16 digits or more beside text are guarded.
