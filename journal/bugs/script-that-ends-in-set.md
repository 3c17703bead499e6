# A script that ended in `SET TIME ZONE` ignored `--output` and `--save`

Bug 295.

**How it showed.** `run "SELECT …; SET TIME ZONE 'UTC'" --save t` printed the rows, saved nothing, and exited with 0.

**Cause.** The options apply to the last statement, and `SET TIME ZONE` returned before they were checked.

**Fix.** It refuses them with exit code 2, as `INSERT` and `DROP TABLE` do. The statements before it have run by then.

**Test.** `a_script_that_ends_by_setting_the_zone_has_no_result_to_save` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** None.
