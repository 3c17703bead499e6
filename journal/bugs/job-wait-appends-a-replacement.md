# `job wait` appended what its statement was to replace

Bug 700, found by an independent model tester who followed the manual as a user.

**How it showed.** After a killed `--replace-partitions`, the manual's `job wait ID --output TABLE` left the day's old rows beside the new.

**Cause.** `job wait` knew only its own flags.

**Fix.** The statement's output options are recorded with the job's result, and `job wait` adds them to its own if it names the same place.

**Test.** `job_wait_does_not_append_what_its_statement_was_to_replace` in `tools/reproductions`.

**Cost.** `job wait` checks its output only once it has reached the cluster. A job that a client of 0.3.0 submitted has no record, and still needs the
flags.

**What did not work.** The statement's record in the catalog was the first idea. It is evicted sooner than the result, and could gain a field only
after an upgrade has ended.
