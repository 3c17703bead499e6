# Python returned no rows for `save=False`

Bug 443.

**How it showed.** `sql(q, save=False)` and `output=False` returned the table as the terminal draws it, in one row of a column `plan`.

**Cause.** `False` gives no flag, but only `None` counted as having no destination.

**Fix.** The flags decide whether rows are fetched.

**Test.** `test_a_destination_that_is_switched_off_leaves_the_rows` in `python/tests/test_queries.py`.

**Cost.** None.
