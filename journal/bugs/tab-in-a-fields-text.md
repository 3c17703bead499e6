# The text of a typed field kept its tabs

Bug 1247, found by an independent model tester of the fixes to input, which caused it.

**How it showed.** `ts LIKE '2027%'` missed a field that began with a tab, and the text of a NULL was not NULL.

**Cause.** The text lost only its spaces, and the value all white space.

**Fix.** Both lose the same characters.

**Test.** `a_fields_text_is_trimmed_as_its_value_is` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
