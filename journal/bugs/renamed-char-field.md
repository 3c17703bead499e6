# A `CHAR` field of a Delta struct cannot be read once it is renamed

Bug 433, found while checking the fixes for 0.2.1. It is what remains of [bug 427](delta-char-padding.md).

**How it showed.** After `ALTER TABLE t RENAME COLUMN st.x TO z`, where `x` is a `CHAR(3)`, a query that uses `st.z` is refused. So is one that uses a string which was added to a struct that has lost a `CHAR`.

**Cause.** Delta 4.4 leaves the struct's declared type as it was, so the log no longer says which field is the `CHAR`. Spark goes by position, and so fails itself once a field is added before the others.

**Fix.** If the struct has as many fields as its declared type, and no name has moved, a field has the declared type of its position. Any other struct is still refused.

**Wrong guess.** We held this back because a rename cannot be told from a dropped and an added field. It need not be: Spark cannot tell either, and Spark's answer is the reference.

**Test.** `a_renamed_char_field_is_read_as_in_spark` in `crates/programs/cli/tests/storage/changes.rs` compares both histories with Spark.
