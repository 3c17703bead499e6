"""Tests that the page, the metrics, the job commands and --report show the outcome of the whole statement."""

import contextlib
import json
import os
import subprocess

from adbc_driver_flightsql import dbapi
from browser import Browser
from fixture import SCRATCH, TOKEN, URL, fetch, kill_workers, trips
from harness import BINARY, ask, eventually, tidewater

TOTALS = "SELECT city, count(*) AS n FROM trips GROUP BY city"
# A job computes the limit, and the client then refuses it.
FAILS_IN_CLIENT = f"{TOTALS} LIMIT (SELECT -count(*) FROM trips)"
ENDLESS = "SELECT misbehave(max(CASE WHEN fare > 0 THEN 'loop' END)) AS n FROM trips"
# A client that prints this to a pipe cannot finish until the pipe is read.
LONG_ROWS = "SELECT repeat(city, 5000) AS text, count(*) AS n FROM trips GROUP BY city"


def metric(line):
    eventually(line, lambda: f"\ntidewater_{line}\n" in fetch(f"{URL}/metrics")[2].replace(".0\n", "\n"))


def is_shown_as(job, state):
    eventually(state, lambda: ask("job", "show", job)["state"] == state)
    assert [it["state"] for it in ask("job", "list", "--all") if it["id"] == job] == [state]
    eventually(state, lambda: f'"state":"{state}"' in fetch(f"{URL}/api/jobs/{job}")[2])


def run(sql, *arguments, code=0):
    tidewater("run", sql, TRIPS, "--report=report.json", *arguments, code=code)
    return json.loads((SCRATCH / "report.json").read_text())


def a_failure_in_the_client_raises_an_alert_until_its_output_is_written(page):
    # The job succeeds, and its text is then too long for the name of a folder.
    report = run(LONG_ROWS, "--partition-by=text", "--output=out", code=1)
    assert (report["state"], ask("job", "show", report["id"])["job_state"]) == ("failed", "succeeded"), report
    is_shown_as(report["id"], "failed")
    tidewater("job", "wait", report["id"], code=1)
    tidewater("job", "wait", report["id"], "--partition-by=text", "--output=out", code=1)
    page.wait_for(".banner", f"Writing {SCRATCH}/out failed")
    page.wait_for(".banner", report["error"]["message"])
    metric('jobs_ended_total{outcome="data"} 1')
    metric('jobs_ended_total{outcome="succeeded"} 0')

    kill_workers(1, leader=True)
    tidewater("cluster", "up")
    is_shown_as(run(TOTALS, "--output=elsewhere")["id"], "succeeded")
    is_shown_as(report["id"], "failed")
    is_shown_as(run(LONG_ROWS, "--partition-by=text", "--output=scratch", "--temporary-output", code=1)["id"], "failed")
    metric("unwritten_destinations 1")
    run(TOTALS, "--output=./out/")
    page.wait_for(".banner", "All is well")


def a_killed_client_leaves_its_outcome_unknown_until_a_retry_delivers(page):
    words = ["run", LONG_ROWS, TRIPS, "--format=csv", "--request-id=long"]
    with subprocess.Popen([BINARY, *words], stdout=subprocess.PIPE) as client:
        client.stdout.read(1)
        job = ask("job", "show", "--request-id=long")["id"]
        is_shown_as(job, "running")
        page.wait_for("a.job", "not delivered yet")
        client.kill()
    is_shown_as(job, "unknown")
    page.wait_for(".banner", "long ended with an unknown outcome at")
    tidewater("job", "wait", job, code=4)
    is_shown_as(job, "unknown")
    tidewater(*words)
    is_shown_as(job, "succeeded")
    page.wait_for(".banner", "All is well")


def a_detached_job_needs_no_client(page):
    job = tidewater("run", TOTALS, TRIPS, "--detach")
    is_shown_as(job, "succeeded")
    tidewater("job", "wait", job, "--output=days", "--partition-by=no_such_column", code=4)
    is_shown_as(job, "unknown")
    tidewater("job", "wait", job[:8], "--output=days")
    is_shown_as(job, "succeeded")
    page.get(f"{URL}/#job/{job[:8]}")
    page.wait_for(".headline", job)
    page.click(".back")


def a_statement_without_a_job_has_a_row(page):
    is_shown_as(run("SELECT 41 + 1")["id"], "succeeded")
    page.wait_for(".jobs .row", "SELECT 41 + 1")
    refused = run("SELECT sum(tip) FROM trips", "--deadline=1h", "--save=daily", code=2)["id"]
    is_shown_as(refused, "failed")
    assert ask("job", "show", refused)["job_state"] is None
    page.wait_for(".jobs .row", 'unknown column "tip"')

    cancelled = tidewater("run", ENDLESS, TRIPS, "--save=daily", "--detach")
    tidewater("job", "cancel", cancelled[:8])
    page.wait_for(".jobs .badge", "cancelled")
    page.wait_for(".banner", "Writing daily failed")
    page.click("button[value=Failed]")
    assert set(page.texts(".jobs .badge")) == {"failed"}
    page.click(".banner a")
    page.wait_for(".unwritten", f"tidewater job dismiss {refused}")
    tidewater("job", "dismiss", refused)
    page.click(".back")
    page.wait_for(".banner", "All is well")


def a_missed_deadline_is_shown(page):
    report = run(f"{TOTALS} -- {'x' * 3000}\nORDER BY n", "--deadline=1ms", "--save=late")
    assert report["late_by_s"] > 0 and report["sql"].endswith("x…"), report
    assert "missed its deadline" in tidewater("job", "show", report["id"])
    page.wait_for(".banner", "late missed its deadline")
    metric("jobs_late_total 1")
    tidewater("job", "dismiss", report["id"])
    page.wait_for(".banner", "All is well")


def the_page_says_only_what_is_known_of_a_statement(page):
    """It draws a real job as the last of a statement whose earlier job lost a worker, and whose client was killed."""
    drawn, titles = page.execute_script("""
        const [{ jobPage }, { alerts }, { patch }] = await Promise.all(['/job.js', '/alerts.js', '/dom.js'].map(path => import(path)));
        const get = async path => (await fetch(`/api/${path}`)).json();
        const real = await get('overview');
        const ended = real.ended.find(job => job.table === 'late');
        const job = { ...ended, state: 'unknown', request_id: 'night', due_ms: null };
        const earlier = { ...job, id: 'earlier', is_last_job: false, lost_workers: 1 };
        const slow = { ...job, id: 'slow', table: 'slow', request_id: null, statement: null, state: 'running', progress: 0.02, seconds: 600,
                       seconds_left: 100, due_ms: real.now_ms + 500e3 };
        const unwritten = [{ destination: 'late', job: job.id, at_ms: real.now_ms, cause: '' }];
        const cluster = { ...real, open: [slow], ended: [job, earlier], unwritten };
        const drawn = document.createElement('div');
        patch(drawn, jobPage(cluster, job, await get(`jobs/${job.id}`), {}));
        return [drawn.textContent, alerts(cluster).map(alert => alert.title).join('; ')];""")
    assert "Not written" not in drawn and "Repeat its command with the same request id, night" in drawn, drawn
    assert "lost nothing" not in drawn and "lost workers or redid tasks: earlier" in drawn, drawn
    assert "Writing late was not confirmed" in titles and "slow may miss its deadline" in titles, titles


def the_page_speaks_of_the_whole_statement(page):
    """It draws a real job as the last step of a MERGE that has failed, and as the first of one that has a deadline."""
    drawn, titles = page.execute_script("""
        const [{ jobPage }, { alerts }, { patch }] = await Promise.all(['/job.js', '/alerts.js', '/dom.js'].map(path => import(path)));
        const get = async path => (await fetch(`/api/${path}`)).json();
        const real = await get('overview');
        const job = { ...real.ended.find(job => job.table === 'late'), state: 'failed', due_ms: null };
        const earlier = { ...job, id: 'earlier', is_last_job: false, lost_workers: 2 };
        const report = await get(`jobs/${job.id}`);
        const drawn = document.createElement('div');
        patch(drawn, jobPage({ ...real, ended: [job, earlier] }, job, { ...report, state: 'failed', redone: { ...report.redone, tasks: 1 } }, {}));
        const step = { ...job, state: 'running', step: 1, progress: 0.9, seconds: 60, seconds_left: 5, due_ms: real.now_ms + 500e3 };
        return [drawn.textContent, alerts({ ...real, open: [step], ended: [] }).map(alert => alert.title).join('; ')];""")
    assert "not confirmed" not in drawn and "nothing was published" in drawn, drawn
    assert "in all jobs of this statement" in drawn and "The stages lack 1 of the redone tasks" in drawn, drawn
    assert titles == "It is not known whether late will meet its deadline", titles


def the_gateway_reports_its_own_part():
    tidewater("table", "put", "trips", "trips.csv")
    bearer = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}"}
    with dbapi.connect(os.environ["FLIGHT_URL"], bearer, autocommit=True) as connection:
        for sql, state in [(FAILS_IN_CLIENT, "failed"), (TOTALS, "succeeded")]:
            with contextlib.suppress(Exception), connection.cursor() as cursor:
                cursor.execute(sql).fetchall()
            is_shown_as(ask("job", "list")[-1]["id"], state)


TRIPS = trips()
with Browser() as page:
    page.emulate(1280, 1400, "light")
    page.get(URL)
    page.sign_in(TOKEN)
    page.wait_for(".banner", "All is well")
    a_failure_in_the_client_raises_an_alert_until_its_output_is_written(page)
    a_killed_client_leaves_its_outcome_unknown_until_a_retry_delivers(page)
    a_detached_job_needs_no_client(page)
    a_statement_without_a_job_has_a_row(page)
    a_missed_deadline_is_shown(page)
    the_page_says_only_what_is_known_of_a_statement(page)
    the_page_speaks_of_the_whole_statement(page)
    assert all("status of 401" in line for line in page.console_messages())
the_gateway_reports_its_own_part()
