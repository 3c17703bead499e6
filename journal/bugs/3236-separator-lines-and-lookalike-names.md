# A repeated `sep=;` was a row, and names that look alike were two columns

Bug 3236, found by an independent model tester of the fixes.

**How it showed.** Two of Excel's exports that were joined with `cat` had a row `sep=`. In a folder, a file with two byte order marks, a no-break space after a name, or a decomposed accent had NULL in that column.

**Cause.** Only the header was known to repeat. Names are matched by their characters, apart from case.

**Fix.** Such a line is skipped below a header. Columns of different files whose names differ only by invisible characters at their ends, or by normalization, are refused when they are used. Matching them was rejected: workers of 0.4.0 would not, and would read NULL for the new client.

**Test.** `a_repeated_separator_line_is_no_row_and_names_that_look_alike_are_refused` in `tools/reproductions/sampled_types.py`.

**Cost.** One comparison for each row of a file with two columns. Files beyond the sampled ones are not compared.

A tester of the gateway saw beside this that the Spark dialect took a small BIGINT parameter for an INT, so `? * ?` overflowed. It is now written with `L`, which `a_bigint_stays_one_in_the_spark_dialect` checks.

## Bug 3360

An independent model tester found that this fix dropped a real row `sep=,` from any file with a header.

Such a line is now skipped only if it has no quotes, and either has a byte order mark or is in a file that starts with one like it. If that file has two columns, the line could be a row, and is refused.
That also holds without a header, where the line had been a row. The first version of this fix did not tell the sample about the first line, so it refused a repeat in wider files too, for its number of fields.

The test is `a_row_that_looks_like_a_separator_line_is_kept_or_refused`.

## Bug 4104

An independent model tester of that fix joined two files of two columns, of which only the second had the line. It was a row again, as in 0.4.0. A copy of the header right below such a row now refuses the file. Skipping the line would need to look
beyond the end of a task's slice, so a slice that ends with such a row refuses it too, unless the file ends there. The test is `a_separator_line_that_only_a_later_file_has_is_no_row`.
