# A job that wrote straight to its output lost its place in the order

Bug 930, found by an independent model tester of lake tables.

**How it showed.** A large `--replace-partitions` was refused after a small one, and `job wait` for such a job showed bugs 689 and 700 again. The fix of 689 caused the refusal.

**Cause.** Adding the staging area encoded the schema anew, and kept only one of the two records behind it.

**Fix.** Everything that follows the schema is kept.

**Test.** `a_large_replacement_follows_a_small_one` in `tools/reproductions/late_results.py`.

**Cost.** None.
