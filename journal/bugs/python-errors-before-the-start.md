# Python raised other exceptions than its own if the command could not be started

Bug 278.

**How it showed.** A missing temporary folder or too long a command line raised `OSError`. A lone surrogate in the query, or a NUL in an
option, raised `ValueError`. The documents promise a `tw.Error`.

**Cause.** Only the command's own failures were translated.

**Fix.** A failure to make the temporary files or the process is a `RefusedError`, and such text is an `InvalidQueryError`.

**Test.** `test_a_command_that_cannot_be_started_is_refused` and `test_text_that_cannot_be_passed_to_the_command_is_invalid` in
`python/tests/test_queries.py`.

**Cost.** None.
