# INSERT did not cast as CAST does, and stored other values

Bug 58 of the audit of `bdc434ae`.

**How it showed.** `VALUES ('007'), (8)` stored `'7'` in a STRING column, and a string's offset from UTC was dropped on its way into a TIMESTAMP
column.

**Cause.** The cast to the table's types came above the whole query, after the rows of VALUES had been given a common type. It also took every
timestamp without a zone for a TIMESTAMP_NTZ.

**Fix.** Each value of a VALUES list is cast by itself. A table does not record which of the two timestamp types was declared, so a string for which
they differ fails the insert.

That holds below LIMIT and ORDER BY too. There the rows are numbered, and a CASE above the limit casts the values of each row that remains. Casting
within the list failed for a row that the limit would have dropped. Such a list counts towards the limit on the size of expressions.

**Test.** `tables` in `crates/programs/cli/tests/slt`.

**Cost.** A string with an offset other than zero needs an explicit cast before it goes into a timestamp column without a zone. Other strings are
parsed twice. A constant of VALUES that cannot be cast now gives exit code 2, and not 1.
