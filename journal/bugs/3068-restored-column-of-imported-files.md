# RESTORE brought a column of imported files back as NULL

Bug 3068, found by an independent model tester of lake tables.

**How it showed.** Spark dropped a column and added another of its name. After RESTORE, both engines read the old one as NULL.

**Cause.** Imported files have no ids, and Spark had moved the name to the new id in the name mapping. RESTORE kept that mapping, as it keeps all settings.

**Fix.** Each name goes back to the id that it had in the metadata file of that moment. Later names stay, for later snapshots' files. If that file is gone and a name has moved, RESTORE is refused.

**The rest.** `SELECT … VERSION AS OF` read that column as NULL too, as Spark does. A snapshot whose schema is not the current one is now read by the same restored mapping. If the metadata file of that time is gone, only
a column whose name has moved is refused.

**Test.** `restore_gives_imported_columns_their_names_back` in `tools/reproductions/lake_restores.py`.

**Cost.** One more metadata file is read, also by such a query of a table that has a name mapping, and those refusals.
