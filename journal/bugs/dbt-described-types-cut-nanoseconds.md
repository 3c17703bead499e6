# A dbt macro that cast a column to its own type cut its nanoseconds

It was a lead of an independent model tester of the clients.

**How it showed.** A model cast each column to the type that `adapter.get_columns_in_relation` gives, as `dbt_utils.union_relations` does. Its timestamps came out in microseconds, also within arrays and structs.

**Cause.** The adapter passed on the text of `DESCRIBE`, which has no unit.

**Fix.** A column with nanoseconds gets its exact type, such as `TIMESTAMP_NTZ(9)`. SQL has no such name for a TIME, so that is reported as `TIME(9)`, and the cast is refused. `DESCRIBE` itself is unchanged.

**Test.** `a_cast_to_a_columns_own_type_keeps_its_nanoseconds` in `tools/reproductions/dbt_columns.py`.

**Cost.** One more empty query for a relation that has times. Such a model in a lake, which holds only microseconds, now fails unless it rounds them itself.

**A second lead was no bug.** A seed's column of `007` becomes the number 7. dbt infers that type itself, and [its manual](https://docs.getdbt.com/faqs/Seeds/leading-zeros-in-seed) says to keep the zeros with `column_types`, which works here. Another type would change the joins and sums of projects that rely on it.
