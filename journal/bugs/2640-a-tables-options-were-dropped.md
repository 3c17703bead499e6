# A table's options were dropped

Bug 2640. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** `FROM t WITH ('versionAsOf' = …)` read the current version, and a DELETE with a branch changed the main one.

**Cause.** The parser takes the list for hints of SQL Server, and nothing read them.

**Fix.** They are refused in both dialects.

**Test.** `refusals.slt`.

**Cost.** None.
