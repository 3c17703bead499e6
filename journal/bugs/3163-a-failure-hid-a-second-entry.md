# One failure of the catalog made VACUUM delete a second entry's files

Bug 3163, found by an independent model tester of the latest fixes.

**How it showed.** One 500 or 401 for a table of another namespace, or a namespace that differed only in case, and that entry lost its files with exit code 0.

**Cause.** [The fix of bug 2081](2081-vacuum-under-a-stale-name.md) skipped such errors so that one broken table would stop no other VACUUM. But a broken table looks like a passing fault, and so that bought availability with safety.

**Fix.** Only an answer that the table is hidden, absent or unsupported is skipped. Other errors are retried as usual, and then fail the VACUUM. A name in another case counts as our own only if the catalog does not list ours.

**Test.** `vacuum_takes_no_failure_of_its_catalog_for_the_absence_of_an_entry` in `tools/reproductions/vacuum.py`.

**Cost.** A table that the catalog cannot load stops every VACUUM there that has expired files. The error names it.

That refusal stays, with an expected failure in `tools/reproductions/lake_limits.py`. A catalog that cannot load a table says nothing of its UUID or its folder, so a second entry gives the same replies as any other table.
Going on without deleting would exit with 0 from an erasure that has not happened.
