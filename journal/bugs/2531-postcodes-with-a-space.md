# Postcodes with a space were taken for damaged numbers

Bug 2531, which is the rest of 1557, found by an independent model tester of files.

**How it showed.** `count(DISTINCT code)` of 90210, 10001 and `K1A 0B1` was refused, with the advice to give `null=K1A 0B1`.

**Cause.** Only digits that capitals follow, as in `12X`, counted as codes.

**Fix.** Any digits, capitals and spaces do. As keys they mean the same in any reading, and sorting or adding them is still refused. No message advises `null=` for a value with a digit.

**Test.** `postcodes_with_letters_are_keys` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
