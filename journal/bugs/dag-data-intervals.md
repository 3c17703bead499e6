# The Airflow DAG was a day behind if Airflow made data intervals

Bug 454.

**How it showed.** With Airflow's `create_cron_data_intervals`, which keeps the behaviour of Airflow 2, each run rolled up the day before yesterday.

**Cause.** With that setting a cron string gives a run the start of the past day as its logical date, and the DAG went back one more day.

**Fix.** The DAG names its timetable. It is the one that Airflow uses by default.

**Test.** `the_dag_keeps_its_timetable_if_airflow_makes_data_intervals` in `crates/programs/cli/tests/deploy/nightly.rs`.

**Cost.** None. After the change, check that the day before the first new run has been rolled up.
