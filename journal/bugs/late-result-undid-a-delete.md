# A late result undid a later DELETE

Bug 933, found by an independent model tester of recorded histories.

**How it showed.** The rows of a deleted Delta partition came back.

**Cause.** The delivery compared only live files, and a DELETE of whole files leaves none.

**Fix.** It also reads the commits since its job began, and fails if one has only removed rows from a partition that it would replace.

**Test.** `a_late_result_does_not_undo_a_later_delete` in `tools/reproductions/late_results.py`.

**Cost.** A late delivery reads each commit since its job began.
