# A script of the Spark dialect ignored the planning timeout

Bug 2344, found by an independent model tester of the limits.

**How it showed.** With a timeout of 1 s, one expression of 20,000 subscripts still ran after 30 s.

**Cause.** `run` and the shell translated it in their own process, which has no limit.

**Fix.** Both send the script to a planner process, as the gateway does.

**Test.** `the_planning_timeout_bounds_a_script_of_the_spark_dialect` in `tools/reproductions/planning_timeouts.py`.

**Cost.** One more short process for each such script.
