# Strings in an array of structs became numbers beside JSON

Bug 1100, found by an independent model tester of the fixes to input.

**How it showed.** A MERGE that appended `[{"z":"8"}]` turned a stored `'007'` into `'7'`. Typing the parts of arrays caused it, and no release had it.

**Cause.** The doubts of a field that the statement does not name were dropped.

**Fix.** They are kept if the whole value meets text, or is printed.

**What failed.** Counting every print refused `concat(l[0].n, …)` for a doubt about another field.

**Test.** The cases of this bug in `tools/reproductions/passed_values.py`.

**Cost.** Such a statement needs `types`. Printing a whole array goes unnoticed if the statement also names a field.
