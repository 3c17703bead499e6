# RESTORE and REPLACE did not give the Iceberg table that was asked for

Bugs 2086, 2095, 2096 and 2100, and two leads, found by an independent model tester of lake tables.

| How it showed | Cause | Fix |
|---|---|---|
| After RESTORE had undone a replacement, Spark's overwrite of one day deleted all days | The old partitioning came back only if a type had changed | It always does, with the sort order. A snapshot records neither, so they come from the metadata file that added it, or else from its manifests. Without either, RESTORE is refused |
| The history had a line too many | The step through the old snapshot was recognized by its time | A RESTORE records the snapshot that it undid |
| A column that had once partitioned the table could never come back | Its id was looked for only in the current schema | It gets the id of the old partition's source |
| Spark read a branch's 1.55 as 155 | A column kept its id under any type | It does so only under the specification's promotions. A partition column must keep it, so its change is refused beside a branch |
| REPLACE removed every property with `.column.` in its key | It did not look at the new columns | It removes only `write.` settings of columns that are gone |
| REPLACE ignored LOCATION | Only a creation used it | Another location is refused |

**Test.** The cases of these bugs in `tools/reproductions/lake_definitions.py`, and `replacing_an_iceberg_table_does_not_change_the_values_of_its_branches`.

**Cost.** RESTORE also undoes a later change of the partitioning, as it does one of the columns, and as in Delta. A branch reads a column that got a new id as NULL, which is what the format says of any new column.
