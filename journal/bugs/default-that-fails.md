# A default of `lag` that failed gave an internal message

Bug 401, found by trying to break the fix of [bug 367](type-of-a-default.md).

**How it showed.** `lag(n, 1, 1e30)` of integers was refused with "There is only support Literal types for field at idx: 2".

**Cause.** A constant that fails is not folded, since a CASE may keep every row from it. DataFusion takes only a literal as a default or an offset.

**Fix.** Such a constant is evaluated when the call is planned, and its failure is the message.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** None.
