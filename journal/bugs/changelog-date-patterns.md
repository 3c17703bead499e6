# The changelog lacked some changed date patterns

Bug 876, found by an independent model tester of release 0.3.0.

**How it showed.** `%x`, `%c`, `%g`, `%Z` and `%y` gave other values than in 0.2.1, without a word.

**Cause.** 0.3.0 moved from chrono's fields to DuckDB's, and listed only two.

**Fix.** They are listed, with `%n`, which a comparison of 40 fields in both releases added. Refusing them now would break programs of 0.3.0.

**Test.** `date_patterns_keep_their_values_or_are_in_the_changelog` in `tools/reproductions/monitoring.py`.

**Cost.** None.
