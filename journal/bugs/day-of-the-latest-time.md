# `left(max(ts), 10)` of a text file's times was refused

Bug 1249, found by an independent model tester of the fixes to input. The fix of bug 1108 caused it.

**How it showed.** The statement asked for `types`, where 0.3.0 gave the day.

**Cause.** A maximum, a group's key and an array's element have no text from the file, and were refused whichever characters were read.

**Fix.** A standard timestamp's first ten characters are printed as they are written, unless its offset differs from the session's. So a constant cut within them is a use of its own.
It is allowed for a column without offsets, and for one in UTC if the session is too. The scan fails at a later offset.

**What was rejected.** Carrying the text through the aggregate, as `max_by` would, does nothing for keys, windows or arrays, and picks one of two spellings of an instant.

**Test.** `the_day_can_be_cut_from_the_latest_iso_timestamp` and `a_time_of_another_form_after_the_sample_fails_only_what_would_see_it` in `tools/reproductions/sampled_types.py`.

**Cost.** `Assumption::NoOffset` is new in format 13. Before `cluster finalize`, a time whose offset first comes after the sample gives its day in UTC, as in 0.3.0.
