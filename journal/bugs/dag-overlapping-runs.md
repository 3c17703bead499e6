# The Airflow DAG could run the nightly script twice at once

Bug 449.

**How it showed.** Under Airflow's scheduler, two runs that were triggered together ran the script at the same time. Both can be for one day, which
the script forbids.

**Cause.** The cron entry takes a lock, but the DAG had no limit.

**Fix.** The task has `max_active_tis_per_dag=1`.

**Test.** `the_dag_runs_one_script_at_a_time` in `crates/programs/cli/tests/deploy/nightly.rs` checks the setting. Its effect was checked by hand,
with the scheduler and a stand-in for the script.

**Cost.** A backfill does one day at a time.
