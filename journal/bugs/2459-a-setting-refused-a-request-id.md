# A setting before a write refused its request id

Bug 2459, found by an independent model tester of plain use.

**How it showed.** A file that began with `SET TIME ZONE` exited with 2 under `--request-id`.

**Cause.** Every statement was counted, although a setting has no effect beyond its script.

**Fix.** Any number of `SET` and `USE` may come first. The zone was a part of the request already, and the schema now is: otherwise two scripts that differ only in `USE` could pass for one once their input had gone. A schema that is missing leaves the id open.

**Test.** `a_write_after_a_setting_takes_a_request_id` in `tools/reproductions/scheduled_runs.py`.

**Cost.** Each setting is parsed twice. A temporary view before the write is still refused.
