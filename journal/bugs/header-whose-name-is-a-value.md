# A header is doubted if a column's name is one of its values

Bug 1324, found by an independent model tester of the clients. The fix of [bug 783](word-for-a-number-in-the-first-row.md) caused it.

**How it showed.** `SELECT *` of `word,n`, `the,10` and `word,3` asks for `header`. 0.3.0 reads it.

**Cause.** One word above numbers does not outweigh one field that recurs.

**It is open.** `Oslo,unknown`, `Bergen,5` and `Oslo,6` differ from those lines only in what the words mean. Accepting one file drops a row of the other.

**Rejected.** A list of words such as `unknown`, or a limit on how often the field recurs. Each is a new guess, and trades a refusal for a lost row. Neither was built.

**Test.** `a_header_above_numbers_is_one_although_a_value_equals_a_name` in `tools/reproductions/sampled_types.py`, which is expected to fail.
