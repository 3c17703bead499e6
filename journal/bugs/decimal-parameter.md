# A decimal parameter in Flight SQL rounded the column that it met

Bug 22 of the audit of `bdc434ae`.

**How it showed.** With the parameter `Decimal("10")`, `charge = ?` matched everything from 9.50 to 10.49. An INSERT of 1 and 1.75 stored
2.00 for the second.

**Cause.** Every decimal was bound as DECIMAL(38, scale). By Spark's rules, an operation that would need over 38 digits gives up decimal
places.

**Fix.** The value is cast to the fewest digits that hold it, which is the type of the same number written in the SQL. The parameter's own
precision would not do, since some drivers always send 38.

**Test.** `a_decimal_has_only_the_digits_that_it_needs` in `crates/query/sql/src/text.rs`, and `parameters` in
`crates/programs/cli/tests/flight/reading.py`.

**Cost.** A parameter that has more digits than its own type allows is refused.
