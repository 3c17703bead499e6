# A source whose type changed after dbt's check was rounded

Bug 1918. A model's review of [an earlier fix](dbt-incremental-rounding.md) noted it.

**How it showed.** A source of integers was replaced by one of decimals between the check and the INSERT, and 1.5 was stored as 1.

**Cause.** The types were checked by a statement of their own.

**Fix.** The write fails at any value that differs from its cast to the type that was checked. A rewrite is also refused if its table has gained a column meanwhile.

**What was rejected.** Comparing the two as text took 1.7 and 2.2 s, and is refused for CSV columns in a local notation. So a column that turns into text just then, such as `007`, is still stored as the number that it equals.

**Test.** `dbt_loses_nothing_to_a_change_just_before_its_write` in `tools/reproductions/dbt_columns.py`.

**Cost.** None that could be measured: copying 5 million rows of five columns took 0.40 and 0.52 s, against 0.40 s twice.
