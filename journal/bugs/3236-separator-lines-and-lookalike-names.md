# A repeated `sep=;` was a row, and names that look alike were two columns

Bug 3236, found by an independent model tester of the fixes.

**How it showed.** Two of Excel's exports that were joined with `cat` had a row `sep=`. In a folder, a file with two byte order marks, a no-break space after a name, or a decomposed accent had NULL in that column.

**Cause.** Only the header was known to repeat. Names are matched by their characters, apart from case.

**Fix.** Such a line is skipped below a header. Columns of different files whose names differ only by invisible characters at their ends, or by normalization, are refused when they are used. Matching them was rejected: workers of 0.4.0 would not, and would read NULL for the new client.

**Test.** `a_repeated_separator_line_is_no_row_and_names_that_look_alike_are_refused` in `tools/reproductions/sampled_types.py`.

**Cost.** One comparison for each row of a file with two columns. Files beyond the sampled ones are not compared.

A tester of the gateway saw beside this that the Spark dialect took a small BIGINT parameter for an INT, so `? * ?` overflowed. It is now written with `L`, which `a_bigint_stays_one_in_the_spark_dialect` checks.

## Bug 3360

It is open. An independent model tester found that this fix drops a real row `sep=,` from any file with a header.

A fix is in the commit "datasource, exec: keep a row sep=, and renamed empty strings, and carry no long rows", which the next commit undid because the full tests had not run on it. It skips such a line only if it has no quotes, and either has a byte order mark or is in a file that
starts with one like it. If that file has two columns, the line is refused. Its sample does not know of the first line, so there it refuses a repeat without the mark in wider files too.
`a_row_that_looks_like_a_separator_line_is_kept_or_refused` passed with it, and is now expected to fail.
