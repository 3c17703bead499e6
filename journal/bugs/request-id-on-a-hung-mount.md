# With a request id, planning waited for ever on a hung mount

Bug 101 of the audit of `bdc434ae`.

**How it showed.** With `--planning-timeout 3s` and `--request-id`, a query on a hung mount was still running after 40 s.

**Cause.** To recognize a retry whose input has gone, the client planned again, and then listed the folder in its own process, with no time limit.

**Fix.** Planning that has reached a limit is not repeated, and the listing ends after 30 s, or after the planning timeout if that is shorter. If the request id has
a job and the input cannot be compared, the exit code is 4.

**Test.** `a_request_id_does_not_make_planning_wait_for_ever` in `tools/reproductions/operations.py`.

**Cost.** A retry whose planning times out once exits with 4, where a second try might have recognized it.
