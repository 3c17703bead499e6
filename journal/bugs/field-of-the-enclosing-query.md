# A struct's field in a subquery came from the enclosing query

Bug 618, found by an independent model tester of query plans.

**How it showed.** `DELETE FROM parcel WHERE id IN (SELECT parcel.id FROM losses)` emptied the table, although `losses` has a struct `parcel`.

**Cause.** The whole dotted name was looked up in every scope before it was tried as a field. Only files list their fields as dotted columns, so an enclosing file or table won.

**Fix.** The start of a name is found scope by scope, and only then its fields. A listed field is only a cheaper way to read the column that was found. See [resolving columns](../resolving-columns.md).

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** A name inside an aggregate is refused if it could start with a computed column or with an enclosing query's table.
