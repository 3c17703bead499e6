# A table's string was printed again from a file's type

Bug 2842. It was found by an independent model tester of the fix of bug 2811, during the work on 0.4.1.

**How it showed.** `SET v = trim(coalesce(s.v, t.v))` made `1234` of `01234`. So does `INSERT OVERWRITE t … EXCEPT` a CSV file of numbers.

**Cause.** The refusal needed the store itself to print the value.

**First fix.** A value that may be a converted string needed `types` wherever it was printed. That left [EXCEPT](2870-a-function-around-except.md), and a new table from a union,
which took the common type. So `CREATE OR REPLACE TABLE t AS … t UNION ALL file` still made `1234` of `01234`.

**Fix.** The rule was about columns of text, but the loss happens at the conversion, and any result may be stored by `--save`, `--output` or a MERGE's source. So there is
now one use, `RetypesText`: strings get a column's inferred type, and are then returned, printed or stored. It needs `types`. These do not count, since they lose nothing or are meant:

- comparing, grouping, counting and arithmetic;
- a written cast to a number, and storing in a column of that very type, or a whole number in any column of numbers;
- a constant such as `'0.00'`, which has neither a leading zero nor a plus sign.

| Other option | Why not |
|---|---|
| Refuse only in CREATE TABLE AS | The same query with `--save` or `--output` loses the same zeros, and a SELECT shows a wrong value |
| Give the union the file's text, as DuckDB's VARCHAR does | `max` and ORDER BY of that column would silently change, and [a column has one type](../one-type-for-a-column.md) |
| Fail only at a string that changes | It refuses less. But only the trace knows that a type was inferred, and a nightly job would first fail on the night of a leading zero |

A type that a Parquet file or a table declares is no guess, so strings still take it, as in Spark.

**Test.** `a_string_is_not_printed_again_from_a_files_type`, `a_table_that_is_made_again_from_a_union_keeps_its_codes` and
`no_result_has_a_string_in_a_type_that_a_file_was_guessed_to_have` in `storing.py`. `strings_that_are_only_compared_with_a_file_need_no_types` has what must still run.

**Cost.** A SELECT that returns or prints such a value is refused too, even if its strings are all plain numbers.
