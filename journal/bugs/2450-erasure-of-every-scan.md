# The example pipeline could erase every scan

Bug 2450, found by an independent model tester who used the product as a freight team would.

**How it showed.** A list of erasures headed its column `Shipment ID`. The night deleted every scan, wrote totals of zero and exited with 0.

**Cause.** `shipment_id IN (SELECT shipment_id FROM erasures)` did not qualify the inner name. Where the list lacks that column, SQL takes the scan's own, and the condition holds for every row.

**Fix.** The step names the table of each column. `night.sh` also reads each list's header before it changes anything. Beside another list with which it shares a column, such a list would have had NULLs and erased nothing.

**The same mistake elsewhere.** Every subquery of the examples, the manual and the dbt macros was read. `hourly_totals.sql` of the dbt example and the check in `sample_lake.py` had it. The first also never loaded a row into an empty table.
`month_to_date.sh` has subqueries only on its own files and on `partitions()`, whose names no enclosing query has.

**What was rejected.** The engine could refuse such a subquery, but it is standard SQL, and Spark answers it.

**Test.** `a_list_of_erasures_with_another_header_changes_nothing` in `tools/reproductions/example_pipeline.py`.

**Cost.** One `DESCRIBE` for each list, in each run.
