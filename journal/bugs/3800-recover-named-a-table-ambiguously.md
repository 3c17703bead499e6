# `recover` named a table with a dot ambiguously

Bug 3800, found by a model that followed up the testers' leads.

**How it showed.** The table `"a.b"` of the default schema was listed as `a.b`, and `table put` of that name created a schema `a`.

**Cause.** The catalog's name was shown, whose meaning depends on which schemas exist.

**Fix.** The list has the name to load it under, and JSON has that as `put_as`.

**Test.** `a_recovery_names_its_tables_and_orders_its_definitions_for_loading` in `tools/reproductions/rescues.py`.

**Cost.** None.
