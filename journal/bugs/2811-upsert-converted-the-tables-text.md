# An upsert converted the table's own text

Bug 2811. It was found by an independent model tester of storing, during the work on 0.4.1.

**How it showed.** `SET zip = coalesce(s.zip, t.zip)` made `1234` of the table's `01234`, if the file's column had only whole numbers.

**Cause.** The string was cast to the inferred type, and printed again. Whole numbers and dates were exempt from the refusal, since the file's own values have one spelling.

**Fix.** A `coalesce` or a CASE of fields and strings that is assigned to a column of text stores each alternative by itself. In any other form, a column that is both unified with a string and printed into a column of text needs `types`.

**Test.** `a_merge_keeps_the_text_that_its_source_does_not_replace` in `storing.py`.

**Cost.** `INSERT … SELECT coalesce(code, '000')` into a column of text is refused until the path has `types`.
