# A ledger's total counted as a row beside a year

Bug 1326, found by an independent model tester of the fixes to input. 0.3.0 has it, and the fix of [bug 1285](zero-taken-for-a-total.md) brought it back.

**How it showed.** `week,Total,0.00,2027` was a fourth entry below three that cancel.

**Cause.** A zero was a total only if every other number after the label was a sum too.

**Fix.** That fix is undone.

**Rejected.** Excusing only a column that repeats one value. A closing balance or a mean would still have hidden the total.

**Test.** `a_ledgers_total_is_seen_beside_a_year` in `tools/reproductions/sampled_types.py`.

**Cost.** Bug 1285, a refusal that `totals=keep` lifts, is open again.
