# The constant `'007'` became 7 beside JSON's quoted numbers

Bug 1101, found by an independent model tester of the fixes to input.

**How it showed.** A union or a `concat` of arrays returned 7. `EXCEPT`, a scalar subquery and the default of `lag` had it too.

**Cause.** Constants were looked for in comparisons and calls of the untyped plan. In the typed plan they were already folded.

**Fix.** Strings in arrays stay text. In the plan that is analysed, such a constant is not folded, so the rule for columns of strings covers it. [One type for each column](../one-type-for-a-column.md) has the model.

**Test.** `a_constant_code_survives_beside_quoted_numbers` in `tools/reproductions/passed_values.py`, and `no_constant_code_is_taken_for_a_quoted_id` in `tools/reproductions/sampled_types.py`.

**Cost.** If such a string must be a literal, the statement needs `types` for every quoted column that it uses.
