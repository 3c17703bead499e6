# A column was taken for NULL on its footer's word

This is the rest of [bug 166](false-parquet-statistics.md) that has a fix. A review of the known issues suggested it.

**How it showed.** A file's column had another type than the table's, and its footer counted every row as NULL. The scan returned NULLs and did not read the column's value.

**Cause.** pandas gives a column without values an arbitrary type, so such a conflict is excused. The footer has no checksum.

**Fix.** The scan reads that column in its own type, and fails if it has a value. The pages' statistics would not do, since DuckDB writes none.

**Test.** `a_column_is_not_taken_for_null_on_the_word_of_its_footer` in `tools/reproductions/storing.py`.

**Cost.** One more footer and the pages of NULLs, only for such a file.
