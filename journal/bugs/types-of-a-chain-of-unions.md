# The workers converted a chain of unions in one step

Bug 259, found by comparing statements with Spark and DuckDB.

**How it showed.** Below an aggregation, a union of a string, a date and a timestamp kept the string's time of day. In the client and in Spark, the string becomes a date first.
Decimals that give up places before they meet a float differed too.

**Cause.** The workers' plan flattened nested unions, and cast each branch straight to the last type.

**Fix.** The earlier branches stay a union of their own if some were converted and a later one changes the type again, unless that is an exact number with room to spare.
A union in parentheses on the right is no longer flattened.

**Test.** `aggregates` in `crates/programs/cli/tests/slt`.

**Cost.** One more projection in such unions. A string that is no integer still need not fail between an integer and a decimal.
