# `DROP TEMPORARY TABLE t` dropped the saved table

Bug 60 of the audit of `bdc434ae`.

**How it showed.** The statement succeeded, and the saved table of that name was gone.

**Cause.** The statement was matched without a look at the word TEMPORARY.

**Fix.** It is refused, as CREATE TEMPORARY TABLE is.

**Test.** `tables` in `crates/programs/cli/tests/slt`.

**Cost.** The statement is refused with exit code 2.
