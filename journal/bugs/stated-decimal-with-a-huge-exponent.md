# A stated DECIMAL with a huge negative exponent was read as zero

Bug 425, found while checking the fixes for 0.2.1.

**How it showed.** Under `types=n:DECIMAL(10,2)`, the field `1e-99999999999` was 0.00, although decimals are never rounded.

**Cause.** The check for rounding let through what it could not parse, which includes an exponent of over 32 bits.

**Fix.** It lets such a field through only if it is zero.

**Test.** `a_stated_decimal_with_a_huge_exponent_is_not_rounded` in `crates/data/datasource/tests/formats/csv_options.rs`.

**Cost.** None.
