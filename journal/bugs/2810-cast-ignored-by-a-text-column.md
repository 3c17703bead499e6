# A column of text ignored a written cast

Bug 2810. It was found by an independent model tester of storing, during the work on 0.4.1.

**How it showed.** `CAST(day AS DATE)` or `to_date(day)` of a CSV column stored `31.01.2027`, and `try_cast` stored `NA`. 0.4.0 was right.

**Cause.** A conversion to the inferred type lowers to the bare column, and a column's text was found by its id alone.

**Fix.** A value remembers that it went through a cast or a function, also in subqueries and in a MERGE's source, and then has no text. A unary plus is dropped before that, so it may still count as the column. A plain `INSERT … SELECT +v` of fractions is refused.

**Test.** `a_column_of_text_stores_the_result_of_a_written_cast` in `storing.py`.

**Cost.** None.
