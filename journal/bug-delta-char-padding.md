# One value of a Delta `CHAR(n)` column can form two groups

Bug 427, found while checking the fixes for 0.2.1.

**How it showed.** Spark 4.1 with Delta 4.4 stores `'a'` in a `CHAR(3)` as it is inserted, and as `'a  '` once an UPDATE of another column has rewritten its row. Spark then finds one group, and Tidewater two.

**Cause.** Spark pads the column when it reads it, and pads what it is compared with. Tidewater has no such type, and reads the stored text. Its own writes are padded. The documents said that Spark always stores the padding.

**Fix.** None yet, and none has been tried. Padding the column alone would make `code = 'a'` miss the rows that it finds now, and trimming it would do the same to `code = 'a  '`. So the type has to reach comparisons, joins and the pruning of files, as well as the scan.

**Test.** `a_char_of_a_delta_table_is_one_group_with_and_without_padding` in `tools/reproductions/input.py` is expected to fail.

**Cost.** None, as nothing has changed.
