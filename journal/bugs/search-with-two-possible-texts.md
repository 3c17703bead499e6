# A search of a date or a time silently used the file's spelling

Bug 1246, found by an independent model tester of the fixes to input, which caused it.

**How it showed.** `day LIKE '2027-02%'` found no row of a DATE that was written `01.02.2027`. `substr(ts, 1, 13)` made two groups of one hour if only one file had a `T`.

**Cause.** [Every function of text got the file's text](../one-type-for-a-column.md). We had assumed that whoever searches a column knows how the file spells it.

**Fix.** A local notation can only be parsed. Timestamps with both separators in the sample have no text, so a search of them is refused. Otherwise the plan has the sample's separator, and the scan fails at the other.

Those that are sampled only in the printed form are printed.

**What failed.** The first fix checked nothing after the sample, so a late space after a sample with `T` still made a second group. Giving the file's text to the printed form
too was tried and undone: before `cluster finalize`, a late `T` then split an hour that 0.3.0 keeps whole.

**Test.** `a_search_of_a_time_with_two_possible_texts_is_refused` and `a_second_separator_of_times_after_the_sample_fails_a_search` in `tools/reproductions/sampled_types.py`.

**Cost.** Both need a cast or `types`, except for [a cut of the day](day-of-the-latest-time.md). Format 13 gains `Assumption::TimeSeparator`. Before `cluster finalize` a plan cannot have it, so a function
sees a late space as the file has it. `a_late_separator_of_times_is_seen_before_finalize` in `tools/reproductions/passed_values.py` is expected to fail.
