# Some statements left a table that other engines could not use

Bugs 2091 to 2094 and 2098, found by an independent model tester of lake tables.

| Statement | Cause | Fix |
|---|---|---|
| DROP COLUMN of a Delta clustering column | Only partition columns were checked | Refused |
| RESTORE of files from before row tracking | Their actions were copied without row ids | Refused |
| UNSET of Iceberg's name mapping | Only SET went through the list of fixed properties | Both do |
| A relative LOCATION in an Iceberg catalog | The catalog and the client each resolved it | The client makes it absolute |
| A Delta retention such as `inf days` | Any float was accepted | Only whole numbers that Spark's interval holds. UNSET removes a value that is not valid |

**Test.** The cases of these bugs in `tools/reproductions/lake_definitions.py`.

**Cost.** None.
