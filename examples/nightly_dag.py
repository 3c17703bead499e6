"""The nightly rollup as an Airflow 3 DAG. Its workers need `tidewater` and nightly.sh on their PATH, and
TIDEWATER_CONFIG in their environment.

Retrying is always safe: a retry follows the job that an earlier try began, unless that job has failed.
If files arrive late, clear the day's task. It then computes, saves and exports new totals.
"""

import signal
import subprocess
from contextlib import suppress
from datetime import timedelta

import psutil
from airflow.sdk import CronTriggerTimetable, dag, task, timezone
from airflow.sdk.exceptions import AirflowFailException

EXIT_INVALID = 2
# This is in Airflow's default time zone.
START = timezone.datetime(2027, 1, 1)


def run_to_end(command):
    """Returns the exit code. On a timeout it kills the command's children too, which would run beside the retry."""
    # It stays in the task's process group, which Airflow kills when a running task is cleared.
    script = subprocess.Popen(command)
    try:
        return script.wait()
    finally:
        if script.poll() is None:
            script.send_signal(signal.SIGSTOP)
            for child in psutil.Process(script.pid).children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    child.kill()
            script.kill()
            script.wait()


# With a plain cron string, Airflow's `create_cron_data_intervals` would make the logical date a day earlier.
@dag(schedule=CronTriggerTimetable("0 1 * * *", timezone=START.tzinfo), start_date=START, catchup=False)
def tidewater_nightly():
    # A run that is triggered by hand may be for the same day as one that is under way, and the two must not overlap.
    @task(retries=8, retry_delay=timedelta(minutes=5), execution_timeout=timedelta(hours=2), max_active_tis_per_dag=1)
    def rollup(logical_date=None, dag_run=None, dag=None):
        # A run that was triggered by hand may have no logical date.
        due = logical_date or dag_run.run_after
        # Airflow gives that time in UTC, where the schedule's 1:00 may still be on the day before.
        yesterday = due.astimezone(dag.timezone).date() - timedelta(days=1)
        command = ["nightly.sh", yesterday.isoformat()]
        code = run_to_end(command)
        if code == EXIT_INVALID:
            raise AirflowFailException("the query or its settings are wrong, so a retry cannot help")
        if code != 0:
            raise subprocess.CalledProcessError(code, command)

    rollup()


tidewater_nightly()
