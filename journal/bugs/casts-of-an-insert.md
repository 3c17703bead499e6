# INSERT did not cast as CAST does, and stored other values

Bug 58 of the audit of `bdc434ae`.

**How it showed.** `VALUES ('007'), (8)` stored `'7'` in a STRING column, and a string's offset from UTC was dropped on its way into a TIMESTAMP
column.

**Cause.** The cast to the table's types came above the whole query, after the rows of VALUES had been given a common type. It also took every
timestamp without a zone for a TIMESTAMP_NTZ.

**Fix.** Each value of a VALUES list is cast by itself. CREATE TABLE records which of the two timestamp types each column was declared as, in
the metadata of its Arrow field, which 0.2.0 ignores. For a column with no such record, nothing says what was meant, so a string for which the two differ
fails the insert.

That holds below LIMIT and ORDER BY too. There the rows are numbered, and a CASE above the limit casts the values of each row that remains. Casting
within the list failed for a row that the limit would have dropped. Such a list counts towards the limit on the size of expressions.

**Test.** `tables` in `crates/programs/cli/tests/slt`.

**Cost.** A string with an offset other than zero needs an explicit cast before it goes into a column with no zone and no declared type, as after a compaction.
Other strings are parsed twice there. A constant of VALUES that cannot be cast now gives exit code 2, and not 1.
