# A CHAR column became a padded STRING in a cluster table

Bug 646, found by an independent model tester of earlier leads.

**How it showed.** `code = 'a'` found a row in the file, and none after `table put` or CREATE TABLE AS.

**Cause.** The table's schema had no length.

**Fix.** The field's metadata records it. See [keeping a value's type](../keeping-types.md).

**Test.** `a_char_column_matches_the_same_rows_after_table_put` in `tools/reproductions`.

**Cost.** None. Older tables, and CHAR fields of structs, still have no length.
