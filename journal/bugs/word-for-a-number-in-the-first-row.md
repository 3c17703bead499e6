# A first row with a word for a number was dropped as a header

Bug 783, found by an independent model tester of the known issues.

**How it showed.** `Oslo,unknown` was not counted.

**Cause.** Any word above numbers spoke for a header, and nothing spoke against it.

**Fix.** A field that recurs in its own column counts for a row.

**Test.** `a_first_row_with_a_word_for_a_number_is_not_dropped_as_a_header` in `tools/reproductions/files.py`.

**Cost.** `count(*)` of such a file needs `header`.
