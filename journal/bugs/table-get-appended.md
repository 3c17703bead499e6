# `table get` appended to a Delta table

Found while checking the fixes for 0.2.1.

**How it showed.** `table get` to the folder of a Delta table exited with 0, and added a copy of all rows. The documents say that its folder must be empty.

**Cause.** It shared the check of `--output`, which recognizes an existing table.

**Fix.** It checks for a new folder only.

**Test.** `table_get_does_not_append_to_a_delta_table` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** That use is refused. `run --output` appends.
