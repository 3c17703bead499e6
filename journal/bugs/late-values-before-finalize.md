# Doubtful values after the sample pass until `cluster finalize`

Bug 1368, which is the rest of [bug 957](doubtful-values-after-the-sample.md), found by checking its fix with variations.

**How it showed.** With a new client and workers of 0.3.0, `1.1` and `1.10` were one value if they came after the sample. A late separator or offset of a time passes too.

**Cause.** The scan's assumptions are new in format 13, so a plan in format 12 lacks them. The answers are those of 0.3.0.

**Fix.** None. It is open until the cluster is finalized. The option `types` or `sample_rows=all` avoids it.

**What was tried.** A guard of old kernels, written as SQL: a `regexp_like` of the column's text, which fails the job at a last zero. On a worker of 0.3.0 it did refuse the late `1.10`.
But a count of 20 million ordinary rows took 14.1 and 16.7 s in place of 6.3 and 6.4 s (one core, on a loaded machine). It was not built into the planner, although that is possible.
A statement over files is planned before its client knows the cluster's format. So either every cluster pays that, or such statements are bound twice, and each rule
would exist both in the scan and as a pattern.

**What was rejected.** Refusing these statements would stop every nightly job that groups by a column of few fractions in the middle of a rolling upgrade.

**Test.** `old_workers_keep_a_late_version_apart` in `tools/reproductions/passed_values.py`. It is expected to fail.

**Cost.** None.
