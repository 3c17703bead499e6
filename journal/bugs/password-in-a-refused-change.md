# The refusal to change an external table showed its catalog's password

Bug 290, found while checking the fixes for 0.2.1.

**How it showed.** `DROP TABLE t`, `INSERT INTO t` or `CREATE TABLE t`, where `t` was given as `db.t#catalog=http://ann:secret@host`, was refused with a message that had the
whole URL. A user of a gateway that is not read-only can send such a statement. A URL in place of a list of files was repeated too.

**Cause.** The fix of [bug 94](catalog-secrets-in-errors.md) missed these two messages.

**Fix.** Both leave out the user and the password.

**Test.** `refusing_a_table_that_is_given_by_a_url_shows_no_password` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** None.
