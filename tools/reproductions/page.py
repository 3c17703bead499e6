"""The web page in Chromium, over TLS."""

import contextlib
import json
import os
import shlex
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from fixtures.connecting import SLOW_COUNT, SLOW_TABLES, TOKEN, jobs, rows
from fixtures.operating import free_port, s3_server, serving
from fixtures.sharing import rest_catalog
from harness import Bug, case, expect, local_cluster, main, ok, options, tidewater, wait

# The browser of the monitoring tests takes its timeout from whichever harness runs it.
harness.HANG_TIMEOUT_S = 60
sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/programs/cli/tests/monitoring"))


@contextlib.contextmanager
def signed_in(folder, *flags, variables=None):
    """Starts a cluster and a gateway with credentials, and gives the cluster's arguments and a browser."""
    from unittest.mock import patch

    from browser import Browser

    ok(tidewater("credentials", "new", folder / "keys"))
    (token := folder / "token").touch(0o600)
    token.write_text(TOKEN)
    flight, web = free_port(), free_port()
    with (patch.dict(os.environ, variables or {}, TIDEWATER_CREDENTIALS=str(folder / "keys")),
          local_cluster(folder, "--allow-path=/,s3://*", memory="256MiB") as cluster, contextlib.ExitStack() as gateway, Browser() as page):

        def restart_gateway():
            gateway.close()
            gateway.enter_context(serving(web, options.binary, "serve", *cluster, "--token-file", token, *flags,
                                          "--flight", f"127.0.0.1:{flight}", "--http", f"127.0.0.1:{web}"))

        restart_gateway()
        page.home, page.flight, page.restart_gateway = f"https://127.0.0.1:{web}/#", f"grpc+tls://127.0.0.1:{flight}", restart_gateway
        page.emulate(1280, 1400, "light")
        page.get(page.home)
        page.sign_in(TOKEN)
        page.wait_for(".banner", "All is well")
        yield cluster, page


def shows(page, selector, words):
    try:
        page.wait_for(selector, words)
    except AssertionError as error:
        raise Bug(str(error)) from None


@case
def the_page_describes_changes_to_every_kind_of_table(folder):
    """A change shows the rows that it affected. If it fails through Flight SQL, its table has an alert until any client writes it.

    Bug: 885, 886, 1021
    """
    from adbc_driver_flightsql import dbapi

    warnings.simplefilter("ignore")
    with s3_server(folder) as variables, rest_catalog(folder) as (url, _):
        tables = ["--table", "in_delta=s3://lake/in_delta#format=delta", "--table", f"in_iceberg=db.in_iceberg#catalog={url}"]
        with signed_in(folder, *tables, variables=variables) as (cluster, page):
            settings = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}", "adbc.flight.sql.rpc.call_header.tidewater-autocommit": "true",
                        "adbc.flight.sql.client_option.tls_root_certs": (folder / "keys/ca.pem").read_text()}
            for table in ["in_cluster", "in_delta", "in_iceberg"]:
                ok(tidewater("run", f"CREATE TABLE {table} AS SELECT x FROM generate_series(1, 3000) g(x)", *tables, *cluster))
                with dbapi.connect(page.flight, settings, autocommit=True) as connection, connection.cursor() as cursor:
                    for value, cause in [("mistyped", "mistyped"), ("1 // (x - 7)", "zero")]:
                        with contextlib.suppress(dbapi.Error):
                            cursor.execute(f"UPDATE {table} SET x = {value}")
                        shows(page, ".banner", cause)
                        shows(page, ".banner h1", f"{table} failed")
                ok(tidewater("run", f"UPDATE {table} SET x = 0 WHERE x <= 440", *tables, *cluster, cwd=folder))
                shows(page, ".banner", "All is well")
                shows(page, ".jobs .row:first-child", "x <= 440")
                page.click(".jobs .row")
                shows(page, ".job .figures", "440 rows")
                page.get(page.home)


@case
def the_page_follows_and_cancels_a_statement_of_several_jobs(folder):
    """The page of a statement's first job promises no time to spare, cancels a later job, and then gives the whole time.

    Bug: 885, 888
    """
    sql = f"""MERGE INTO t USING (SELECT count(*) AS k FROM n a, n b, n c WHERE a.x + b.x = 7 + c.x OR a.x * b.x = c.x
              LIMIT ({SLOW_COUNT})) s ON pairs = k WHEN MATCHED THEN DELETE"""
    with ThreadPoolExecutor() as pool, signed_in(folder) as (cluster, page):
        rows(cluster, SLOW_TABLES + "; INSERT INTO t VALUES (1)")
        earlier = {job["id"] for job in jobs(cluster)}
        running = pool.submit(tidewater, "run", sql, "--deadline", "8m", "--time-limit", "5m", *cluster, timeout=400)
        first = wait(lambda: [job for job in jobs(cluster) if job["id"] not in earlier and job["state"] == "running"], "a job")[0]["id"]
        wait(lambda: len(jobs(cluster)) > len(earlier) + 1, "the next job", 200)
        first_seconds = json.loads(ok(tidewater("job", "show", first, "--json", *cluster)).stdout)["seconds"]
        page.get(f"{page.home}job/{first}")
        shows(page, ".standing", "no estimate of its end")
        shows(page, ".cancel button", "Cancel")
        page.click(".cancel button")
        page.click(".cancel button.bad")
        shows(page, ".headline .badge", "cancelled")
        expect(running.result().returncode == 1, "the statement was not cancelled")
        [shown] = [job for job in page.execute_script("return (await fetch('/api/overview')).json()")["ended"] if job["is_last_job"] and "MERGE" in job["sql"]]
        own_seconds = json.loads(ok(tidewater("job", "show", shown["id"], "--json", *cluster)).stdout)["seconds"]
        expect(shown["seconds"] >= own_seconds + first_seconds - 0.1, f"its jobs took {first_seconds} and {own_seconds} s, and the page has {shown['seconds']}")


@case
def the_page_warns_of_a_job_that_makes_no_progress(folder):
    """A job with a deadline and no progress is not shown under "All is well".

    Bug: 888
    """
    with signed_in(folder) as (cluster, page):
        rows(cluster, SLOW_TABLES)
        sql = "SELECT count(*) FROM n a, n b, n c WHERE a.x + b.x = 7 + c.x OR a.x * b.x = c.x"
        ok(tidewater("run", sql, "--deadline", "90s", "--detach", *cluster))
        shows(page, ".banner", "may miss its deadline")


@case
def the_page_searches_whole_statements_and_keeps_columns_current(folder):
    """The search finds the end of a long query, a replaced table gets its new columns, and a lost sign-in leads back to its job.

    Bug: 888
    """
    with signed_in(folder) as (cluster, page):
        rows(cluster, "CREATE TABLE t AS SELECT 1 AS old_column")
        page.click(".tables button[value=t]")
        page.wait_for(".fields", "old_column")
        rows(cluster, "CREATE OR REPLACE TABLE t AS SELECT 1 AS new_column")
        shows(page, ".fields", "new_column")
        rows(cluster, f"SELECT /* {'long ' * 100} */ sum(new_column) AS needle FROM t GROUP BY new_column; SELECT /* {'tiny ' * 100} */ 1 FROM t")
        page.find_element("css selector", ".search").send_keys("needle")
        shows(page, ".jobs", "Only the start of the SQL could be searched in 1 other statement")
        shows(page, ".jobs .row:only-child", "long long")
        page.click(".jobs .row")
        page.wait_for(".sql", "needle")
        page.restart_gateway()
        page.sign_in(TOKEN)
        shows(page, ".sql", "needle")
        page.get(f"{page.home}job/0123456789abcdef")
        shows(page, ".job", "when its leader changes")


@case
def the_page_lists_views_and_remembered_tables_and_a_command_that_runs(folder):
    """Each has its columns, and the command that dismisses an alert names the cluster.

    Bug: 2524
    """
    (folder / "depots.csv").write_text("depot_number\n1\n")
    with signed_in(folder) as (cluster, page):
        rows(cluster, f"CREATE TABLE depots LOCATION '{folder}/depots.csv'; CREATE VIEW first AS SELECT depot_number AS lowest FROM depots")
        for name, kind, column in ("depots", "remembered", "depot_number"), ("first", "view", "lowest"):
            shows(page, f".tables button[value={name}]", kind)
            page.click(f".tables button[value={name}]")
            shows(page, ".tables", column)
        assert tidewater("run", "SELECT 1 // (depot_number - 1) AS n FROM depots", "--save", "totals", "--request-id", "night", *cluster).returncode == 1
        shows(page, ".banner", "totals failed")
        [alert] = page.execute_script("return (await fetch('/api/overview')).json()")["unwritten"]
        page.get(f"{page.home}job/{alert['job']}")
        shows(page, ".unwritten", "tidewater job dismiss")
        command = page.execute_script("return document.querySelector('.unwritten code').textContent")
        expect((done := tidewater(*shlex.split(command)[1:])).returncode == 0, f"{command} gave {done.stderr}")


if __name__ == "__main__":
    main()
