# A `CHAR` field of a Delta struct cannot be read once it is renamed

Bug 433, found while checking the fixes for 0.2.1. It is what remains of [bug 427](delta-char-padding.md).

**How it showed.** After `ALTER TABLE t RENAME COLUMN st.x TO z`, where `x` is a `CHAR(3)`, a query that uses `st.z` is refused. So is one that uses a string which was added to a struct that has lost a `CHAR`.

**Cause.** Delta 4.4 leaves the struct's declared type as it was, so the log no longer says which field is the `CHAR`. Spark goes by position, and so fails itself once a field is added before the others.

**Fix.** None. A rename cannot be told from a dropped and an added field by the schema's names or positions, and a wrong guess would change values. Reading the history of the schema could tell, as long as the log keeps it.

**Test.** `a_renamed_char_field_of_a_delta_table_is_read` in `tools/reproductions/input.py` is expected to fail.

**Cost.** Release 0.2.0 read such a field as it is stored.
