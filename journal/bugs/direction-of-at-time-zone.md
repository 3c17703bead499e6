# AT TIME ZONE converted in either direction

Bug 648, found by an independent model tester of values and functions.

**How it showed.** The start of a local day was 18 hours off in Tokyo, if the zone came from a column.

**Cause.** A constant zone took its direction from the storage type, and a column from the nominal type. Neither is DuckDB's type.

**Fix.** Each time carries the kind that DuckDB would give it, which alone decides. See [keeping a value's type](../keeping-types.md).

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** A time of unknown kind, such as a `mode`, needs a cast.
