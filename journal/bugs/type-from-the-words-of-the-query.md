# A `replace` on another table's column changed a sum

Bug 764, found by an independent model tester of file formats.

**How it showed.** The sum of `1.200`, `950` and `2.000` was 953.2 in place of 4150.

**Cause.** Uses were counted by bare name over all tables, and a cast counted as parsing, so the column became text again.

**Fix.** Uses come from [the bound plan](../uses-of-text-columns.md), for each table. A column is given as text only if every use parses it.

**Test.** `a_text_function_elsewhere_does_not_change_a_sum` in `tools/reproductions/files.py`.

**Cost.** A statement with a text table is bound and translated twice.
