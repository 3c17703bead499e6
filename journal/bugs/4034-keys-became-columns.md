# `SELECT *` had columns that no file has

Bugs 4034 and 4035, found by an independent model tester of clients and connectors. 0.4.0 has both.

**How it showed.** A JSON column with both `"timeout"` and `{"code": 5}` gave the table a column `err.code` too, and an object of many keys gave it 256. So did any object under `types=NAME:VARCHAR`.
Parquet files that spell a struct `address` and `Address` gave it `Address.zip`, and its export could not be read. `table put` stored such columns.

**Cause.** A table lists nested fields as columns, so that a scan can read them alone. Whether a column is such a field was worked out later from the type of the column around it, which fails once that is text, has another case, or is overridden by a partition folder.

**Fix.** Inference and the footers know which names the files have only inside others, and now mark those that the types do not show. `*`, DESCRIBE and `table put` leave them out, and their own names still find them.

**What failed.** Treating them like a struct's fields in every way broke `err.code`, since those are reached through their struct, and text has no fields.

An independent model tester of this fix found that `v.to.a` stopped at the struct `v` when `v.to` was text (4161). The listed key now wins. That tester also set a hidden key against a real column of its name: NATURAL JOIN
matched it from one side only, and USING hid the real one (4162). A key that `types` names stayed hidden too (4163). All three are fixed, and `a_key_does_not_hide_a_column_of_its_name` shows them.

**Cost.** Such a key no longer passes through a subquery's or a view's `*` (4160). Name it there, or use `->>`, as the error says. Passing it on unseen would have shifted the columns of a UNION.

**Test.** `objects_that_are_read_as_text_add_no_columns`, `a_key_beside_a_string_is_found_inside_a_struct_too` and `a_struct_in_two_spellings_adds_no_column` in `tools/reproductions/mixed_shapes.py`.

**An upgrade step (4166).** A table that 0.4.0 made with `SELECT *` has the extra columns, and a later `INSERT … BY NAME SELECT *` leaves them NULL. The changelog says to name them.

**Two of those fixes met (4203).** A later independent model tester found that `v.to.a` was refused again once `types` named it, since the listed key won only while it was hidden. It now wins whenever the path crosses text.
