# In uneven racks, only the first table was rebalanced

Bug 826, found by an independent model tester of membership.

**How it showed.** A second worker in a small rack got replicas of one table of three.

**Cause.** Each pass spent its eight tries on the same targets, for which no move exists.

**Fix.** A target for which nothing was found is skipped until all the others have had a try.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** None.
