# Python returned a drawn table as the result of a script whose rows were written

Bug 277.

**How it showed.** `sql("SELECT 1; SELECT …", save="t")` returned one row in a column `plan`, which held the first result as the terminal draws it.

**Cause.** With `save` or `output`, Python gives no `--format`, so that the rows are not fetched. Earlier statements then printed tables as
text, and Python takes text for the plan of an `EXPLAIN`.

**Fix.** Under `--events`, those statements write Arrow, and Python leaves their rows out of a result that was written.

**Test.** `test_a_script_whose_result_is_written_has_no_rows` in `python/tests/test_queries.py`.

**Cost.** None.
