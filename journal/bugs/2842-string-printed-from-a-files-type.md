# A table's string was printed again from a file's type

Bug 2842. It was found by an independent model tester of the fix of bug 2811, during the work on 0.5.

**How it showed.** `SET v = trim(coalesce(s.v, t.v))` made `1234` of `01234`. So does `INSERT OVERWRITE t … EXCEPT` a CSV file of numbers.

**Cause.** The refusal needed the store itself to print the value.

**Fix.** A value that may be a converted string needs `types` wherever it is printed. The result of EXCEPT is traced only to its left input, so storing a converted string as text also counts against every column that met one. A new table from a union takes the common type, as any union does.

**Test.** `a_string_is_not_printed_again_from_a_files_type` and `except_keeps_the_tables_text_beside_a_files_numbers` in `storing.py`.

**Cost.** A SELECT that prints such a value is refused too.
