# A row beyond LIMIT failed the query

Bug 681, found by an independent model tester of earlier leads.

**How it showed.** `SELECT id, CAST(s AS INT) FROM t ORDER BY id LIMIT 3` failed for the fourth row.

**Cause.** The result's columns break ties, so they were computed for all rows.

**Fix.** Below the limit such a column is NULL where it fails, and only such a row carries the columns that it was computed from. Above the limit it is computed again for that row, which raises the error.

**Test.** `a_row_beyond_the_limit_does_not_fail_the_query` in `tools/reproductions/conversions.py`. `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** A column that can fail is computed up to four times, and the rows that the limit keeps are sorted twice. The top ten of 5 million rows with a JSON field took 3.3 s in place of 1.7 s (one run, lightly optimized, on a loaded machine). A correlated subquery is still computed whole, as in DuckDB.

**Unions.** A union of up to 32 branches below a limit gets the same treatment. Each branch passes on NULL for a value that fails, with a flag and the operands, and the value is computed again above the union for a flagged row.
The limit then defers that as any other. Each branch has the others' flags and operands as NULLs, hence the bound. `guards` in the `.slt` files has the cases.

**What was rejected.** Breaking ties by the sources would change which rows are kept. Carrying the sources of every row would sort whole documents for one extracted field. The first version had one flag for all columns. Each carried column computed it anew, after the values, which halved the memory for a long string.
