# An added TIMESTAMP column differed from a declared one

Bug 2290, found by an independent model tester of plans and changes.

**How it showed.** In New York, `AT TIME ZONE` gave another time for the added column, and `table get` wrote it without a zone.

**Cause.** An alteration of a cluster table is a query of itself. That is planned in UTC, so that the old columns keep their types, and the new ones were typed in UTC too.

**Fix.** Outside UTC the query gives each new TIMESTAMP its zone explicitly.

**Test.** `an_added_timestamp_column_is_like_a_declared_one` in `tools/reproductions/storing.py`.

**Cost.** None. A column that was added earlier keeps its type.
