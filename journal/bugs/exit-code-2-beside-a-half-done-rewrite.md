# An overlapping attempt exited with 2 beside a half-done rewrite

Bug 495, which the fix of [bug 373](failed-retry-of-a-half-done-rewrite.md) left.

**How it showed.** An attempt without a cluster checked its output. Another attempt at that request then made a swap and was killed, and the first read the result.
It was rightly refused, but with exit code 2, which says that nothing was published.

**Cause.** The refusal became an unknown outcome only if the folder had been half rewritten at the first check.

**Fix.** That refusal is itself an unknown outcome.

**Test.** The case of bug 495 in `tools/reproductions/output.py`.

**Cost.** None.
