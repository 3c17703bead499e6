# A table with deeper dotted names was saved, and could not be restored

Bug 952, found by an independent model tester of the operator's tools.

**How it showed.** A job saved `"a.b.c"` beside a struct `a` of two levels, and `table put` refused its backup.

**Cause.** The check of [bug 905](column-named-like-a-field.md) looked one level deep, and minded case.

**Fix.** A save is refused if any two dotted paths are equal, as the reader refuses them.

**Test.** `a_table_that_was_saved_with_dotted_names_can_be_restored` in `tools/reproductions`.

**Cost.** Such a table of 0.3.0 must be saved with other names before its backup can be put.
