# After two windows, a list had the order of the wrong one

Bug 2784. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** `collect_list` and `first` followed the first window of the select list, and Spark's follow the last.

**Cause.** The order came from the way in which the untyped plan nests its windows.

**Fix.** Each key of the order knows its window, and the select list arranges them (`translate/sequence.rs`).

**Test.** `a_list_follows_the_last_of_two_windows` in `spark_answers.py`.

**Cost.** None.
