# A folder `år=1` and a column `År` were two columns

Bug 270, found while checking the fixes for 0.2.1.

**How it showed.** `SELECT *` had both `År` and `år`, whereas `day=1` and `Day` are one column.

**Cause.** This one comparison of names ignored case only in ASCII.

**Fix.** It ignores case as the scan does.

**Test.** `a_column_hides_a_folder_of_its_name_in_any_alphabet` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** None.
