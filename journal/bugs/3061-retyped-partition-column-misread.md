# Files of a retyped partition column were misread

Bug 3061, found by an independent model tester of lake tables.

**How it showed.** A replacement changed a partition column from DECIMAL(9, 0) to DECIMAL(9, 2). After RESTORE, a branch read 1.55 as 155. After another engine's rollback, the table read 7 as 0.07.

**Cause.** Such a column must keep its id, and a manifest holds its values and bounds as bare numbers. Only the replacement looked for branches.

**Fix.** RESTORE is refused if a branch's snapshot has a column that the old type would misread. A query is refused the column if a manifest was written under such another type. The snapshot's own schema cannot show that,
since the first write after a rollback has the new one. Converting was not tried: a rescaled decimal may be rounded, and most pairs of types have no right answer.

**Test.** `files_of_a_retyped_partition_column_are_not_misread` in `tools/reproductions/lake_restores.py`.

**Cost.** A table that has had one id under two such types has its manifests read twice.
