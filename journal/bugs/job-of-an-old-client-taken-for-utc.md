# `job wait` took the local times of an old client's job to be in UTC

Bug 241, which the fix of [bug 158](delta-local-times-as-utc.md) had left.

**How it showed.** A client of 0.2.0 submitted a job with `--time-zone America/Los_Angeles --detach`. `job wait --output` of 0.2.1 wrote its midnight without a zone into a
Delta table's TIMESTAMP column as midnight in UTC, eight hours early, with exit code 0. Printed rows were right, since an instant has its zone in its type.

**Cause.** A job's text named its zone only outside UTC, and 0.2.0 never names it. So a text without a zone could mean either.

**Fix.** In UTC too, the text starts with `SET TIME ZONE` if the result has a timestamp. A text without it now means that the zone is unknown, as a forgotten text does.
The export then refuses to turn local times into instants, or to replace a partition whose time has no offset.

**Test.** `a_job_whose_text_names_no_zone_is_not_taken_to_be_in_utc` in `crates/programs/client/src/environment.rs`. `job_wait_converts_the_local_times_of_a_job_in_utc` in
`crates/programs/cli/tests/storage/publishing.rs` checks that a job of this release is not refused. The case with a client of 0.2.0 was run by hand.

**Cost.** `job list`, `job show` and reports show `SET TIME ZONE 'UTC';` before such statements. Those two exports are also refused for a job that a client of 0.2.0 did submit in UTC.
The original command, with its request id, still makes them.
