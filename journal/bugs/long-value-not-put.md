# `table put` could not restore a value of 8 MiB

Bug 911, found by an independent model tester.

**How it showed.** It advised more memory for the workers, which had saved that table.

**Cause.** The client's reader always had 12 MiB.

**Fix.** A split that fails for its data is read again with 512 MiB, one at a time. [A duration in a struct](nested-duration-became-a-number.md) was the other symptom.

**Test.** `a_long_value_can_be_put` in `tools/reproductions`.

**Cost.** A corrupt file is read twice before it is refused.
