# Python returned part of a failed query as a success if SIGCHLD was ignored

Bug 87 of the audit of `bdc434ae`.

**How it showed.** In a process that ignores SIGCHLD or reaps its own children, a failed query returned the rows that had been printed, and
a failed write looked like a success.

**Cause.** `Popen.wait` returns 0 if it cannot learn the exit code, and the package trusted that code alone.

**Fix.** `run --events` ends with the event `succeeded`, and the package raises unless it has seen that. The report would not do as the
sign, since it also says `succeeded` of a job whose result was not delivered.

**Test.** `test_a_failure_raises_even_if_the_exit_code_is_lost` in `python/tests/test_queries.py`.

**Cost.** There is one more kind of event, which the package of 0.2.0 ignores. The package needs a command that sends it, such as the one in
its wheel.
