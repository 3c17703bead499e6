# A JSON object that was stated as a map kept a column for each key

Bug 795, found by an independent model tester of file formats.

**How it showed.** `SELECT *` had extra columns, and a quoted fraction in the map was refused.

**Cause.** Only the object's own type was replaced.

**Fix.** A stated array, map or struct decides which fields there are, and their types.

**Test.** `a_json_object_can_be_read_as_a_map` in `tools/reproductions/files.py`.

**Cost.** None.
