# A search of a date or a time silently used the file's spelling

Bug 1246, found by an independent model tester of the fixes to input, which caused it.

**How it showed.** `day LIKE '2027-02%'` found no row of a DATE that was written `01.02.2027`. `substr(ts, 1, 13)` made two groups of one hour if only one file had a `T`.

**Cause.** [Every function of text got the file's text](../one-type-for-a-column.md). We had assumed that whoever searches a column knows how the file spells it.

**Fix.** A local notation can only be parsed. Timestamps with both separators in the sample have no text, so a search of them is refused. Those that are sampled only in the printed form are printed.

**Test.** `a_search_of_a_time_with_two_possible_texts_is_refused` in `tools/reproductions/sampled_types.py`.

**Cost.** Both need `types`. A space that first comes after a sample with `T` is still seen as it is written.
