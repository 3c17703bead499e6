# A column named "a.b" answered for the field b of the struct a

Found while checking the fixes for 0.2.1.

**How it showed.** `SELECT a.b` returned the values of the column `"a.b"`, and `SELECT *` left the field out. So did a Delta table in which that
column had since been renamed.

**Cause.** A field is a flat column with a dotted name. The Parquet reader hid a field whose name was taken, and in JSON the last key won.

**Fix.** The reader lists both, so a field id finds the right one. A query that needs the name is refused: by the client if the sampled files or rows
have both meanings, and by a worker if one file or line has.

**Test.** `a_column_with_a_dot_in_its_name_is_not_taken_for_a_field` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** The column cannot be read by its quoted name either, and a folder that mixes nested files with flattened ones refuses queries of those
fields. Other columns are not affected.
