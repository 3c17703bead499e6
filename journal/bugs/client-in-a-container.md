# The client's part of a query ignored its container's limit, and was killed

Bug 124 of the audit of `bdc434ae`.

**How it showed.** In a container of 2 GiB, a window that did not fit ended with exit code 1 and "the planner crashed".

**Cause.** The default of `--planning-memory` was 8 GiB on any machine.

**Fix.** It is half of the memory that is available when the statement starts, within any cgroup's limits, but from 256 MiB to 8 GiB.

**Test.** `the_clients_part_of_a_query_stays_within_a_containers_memory` in `tools/reproductions/operations.py`.

**Cost.** With under 16 GiB available, a join or a window that just fitted may now be refused until `--planning-memory` is raised.
