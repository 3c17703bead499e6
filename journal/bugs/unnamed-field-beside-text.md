# Strings in an array of structs became numbers beside JSON

Bug 1100, found by an independent model tester of the fixes to input.

**How it showed.** A MERGE that appended `[{"z":"8"}]` turned a stored `'007'` into `'7'`. Typing the parts of arrays caused it, and no release had it.

**Cause.** The doubts of a field that the statement does not name were dropped.

**Fix.** Strings inside arrays stay text. See [one type for each column](../one-type-for-a-column.md).

**What failed.** The first fix kept the doubts if the whole value met text or was printed. It missed a printed array if the statement also named a field.

**Test.** The cases of this bug in `tools/reproductions/passed_values.py`.

**Cost.** Quoted numbers in an array need a cast or `types` to be added up or ordered.
