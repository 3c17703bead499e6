# An INSERT filled a replaced table by the old order of its columns

Bug 2051, found by an independent model tester who checked a record of requests.

**How it showed.** `CREATE OR REPLACE` exchanged two columns of a Delta table while an INSERT ran. The row was in the new table, placed by the old one, which fits no order of the two.

**Cause.** A replacement keeps the table's UUID, and the commit compared only layouts, which match columns by name.

**Fix.** If the metadata has changed, the commits in between are read, and any that replaces or restores the table starts the statement again. Comparing the order of columns would have been shorter, but misses a table that is replaced twice.

**Test.** `an_insert_beside_a_replacement_of_a_delta_table_fits_one_order` in `tools/reproductions/races.py`.

**Cost.** One read for each commit in between, and only after a change of the metadata.
