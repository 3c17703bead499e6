# The Airflow DAG rolled up the wrong day east of UTC, and skipped one each autumn

Bug 448.

**How it showed.** With Airflow's `default_timezone` set to `Europe/Oslo`, the runs of 30 October, 31 October and 1 November 2027 rolled up the 28th,
the 29th and the 31st.

**Cause.** The schedule is in that zone, but Airflow gives the logical date in UTC.

**Fix.** The DAG converts it to its own zone before it takes the date.

**Test.** `the_dag_takes_yesterday_in_the_zone_of_its_schedule` in `crates/programs/cli/tests/deploy/nightly.rs`.

**Cost.** None. After the change, check that the day before the first new run has been rolled up.
