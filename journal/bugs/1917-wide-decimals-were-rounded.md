# CASE, coalesce and UNION rounded wide decimals

Bug 1917, which was a known issue since [comparisons became exact](../comparing-wide-decimals.md).

**How it showed.** `coalesce` of 1.4 as DECIMAL(38,10) and any DECIMAL(38,0) gave 1.

**Cause.** Their common type is Spark's, which gives up places in order to keep whole digits.

**Fix.** The type stays, and a value that it would round fails the statement. Only a value that is chosen counts. The result of `greatest` or `least`
is compared with each operand. Arrays and structs get the type with all places, as they do when they are compared. The Spark dialect rounds, since that is Spark's answer.

The type with all places had been tried for plain numbers and taken back, because it fails for ordinary values that need no rounding at all. This check fails only where
the old answer was wrong. It is composed of existing functions, so plans need no new one.

**A wrong guess:** that any lost digit is a wrong answer. A price divided by a sum has 31 places, so `coalesce(price / total, 0)` failed for nearly every row.
A quotient has been rounded already, at a place that only a rule of typing chose. So it may still give up places if it keeps six, as any result of arithmetic may.

**Test.** `crates/programs/cli/tests/slt/storing.slt`.

**Cost.** Two remainders for each such value. Other types are planned as before.
