# The planner's own dictionaries got a job refused

Bug 131 of the audit of `bdc434ae`.

**How it showed.** Three nested aggregations of long, repeated strings in one file were refused with the advice to "read fewer, larger
files".

**Cause.** Each aggregation of a chain got the allowance for dictionaries that was meant for the whole plan, and the allowance ignored the
limit on a plan's size.

**Fix.** A job's aggregations share one allowance. It is at most what the query and the list of files leave of the smallest worker's limit
on a plan, and encoded dictionaries take under half of their allowance.

**Test.** `the_planners_own_dictionaries_do_not_get_a_job_refused` in `tools/reproductions/engine.py`.

**Cost.** A column that no longer gets a dictionary is slower. That takes about 1 MiB of dictionaries or more in one job, or a plan that is
near its limit.
