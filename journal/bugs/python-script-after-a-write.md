# Python called a script retryable after it had changed a table

Found while checking the fixes for 0.2.1.

**How it showed.** The exception of a script that failed after an `INSERT` was documented as "Nothing ran", or had `retryable` set. A caller
that ran it again inserted the rows twice.

**Cause.** The exception described only the statement that failed.

**Fix.** `run --events` emits `changed` after each earlier statement that has changed a table. The package then says so in the message, and
clears `retryable`.

**Test.** `test_a_script_that_fails_after_a_write_says_so_and_is_not_retryable` in `python/tests/test_queries.py`.

**Cost.** One new kind of event, which older packages ignore.
