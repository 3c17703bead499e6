# A sum inside a struct rounded the decimals beside it

Bug 647, found by an independent model tester of values and functions.

**How it showed.** An array of structs of `sum(items)` and `sum(price)` gave 4 for 3.50.

**Cause.** A part has no nominal type, so the sum became a true DECIMAL(38, 0).

**Fix.** A decimal that becomes a part, or is collected, is cast to Spark's type. A nested value also remembers whether its durations are days of the calendar. See [keeping a value's type](../keeping-types.md).

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Such a sum fails beyond Spark's type.
