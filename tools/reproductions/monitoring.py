"""Alerts, the example scripts and the changelog."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from fixtures import connecting, operating
from fixtures.operating import REPLACE, add_scans, gateway, nightly, script_environment, unwritten
from fixtures.retrying import rows, run
from fixtures.services import parquet
from harness import case, expect, local_cluster, main, ok, options, released, tidewater, wait


@case
def a_statement_that_writes_nothing_ends_no_alert(folder):
    """The alert for a failed destination stays when yesterday's request is repeated, which writes nothing.

    Bug: 870
    """
    (folder / "scans.csv").write_text("day,parcels\n1,5\n2,0\n")
    with local_cluster(folder) as cluster, gateway(folder, cluster) as fetch:

        def export(day):
            return tidewater("run", f"SELECT day, 10 // parcels AS n FROM '{folder}/scans.csv' WHERE day = {day}", "--request-id", f"day-{day}",
                             "--output", folder / "daily", *REPLACE, "day", *cluster)

        ok(export(1))
        assert export(2).returncode == 1 and unwritten(fetch) == ["daily"]
        assert "nothing is written again" in ok(export(1)).stderr and not (folder / "daily/day=2").exists()
        found = unwritten(fetch)
        expect(found == ["daily"], f"nothing has been written since day 2 failed, so expected the alerts ['daily'], and found {found}")


@case
def a_retry_that_writes_nothing_leaves_the_alert_of_a_later_failure(folder):
    """The alert for a failed change of a Delta table stays when an earlier step is repeated, which writes nothing.

    Bug: 870
    """
    (token := folder / "token").touch(mode=0o600)
    token.write_text("t" * 32)
    with socket.socket() as one, socket.socket() as other:
        one.bind(("127.0.0.1", 0))
        other.bind(("127.0.0.1", 0))
        flight, http = (f"127.0.0.1:{it.getsockname()[1]}" for it in (one, other))

    def alerts():
        time.sleep(3)
        request = urllib.request.Request(f"http://{http}/metrics", headers={"Authorization": f"Bearer {token.read_text()}"})
        lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith("tidewater_unwritten_destinations"))

    with local_cluster(folder) as cluster:
        words = map(str, [options.binary, "serve", *cluster, "--token-file", token, "--flight", flight, "--http", http])
        with subprocess.Popen(list(words), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as gateway:
            try:
                gateway.stdout.readline()
                table = *cluster, "--table", "scans=scans#format=delta"
                load = "INSERT INTO scans VALUES (0)", *table, "--request-id", "load"
                ok(run(folder, "CREATE TABLE scans (n BIGINT)", *table))
                ok(run(folder, *load))
                assert run(folder, "UPDATE scans SET n = 1 // n", *table, "--request-id", "refund").returncode == 1
                assert alerts() == alerts() == 1
                ok(run(folder, *load))
                assert rows(folder, "SELECT * FROM scans", *table) == ["0"]
                expect((found := alerts()) == 1, f"expected 1 unwritten destination, and got {found}")
            finally:
                gateway.kill()


@case
def a_script_that_succeeds_at_its_second_try_leaves_no_alert(folder):
    """Once a failed script has been run again and has written its tables, none of its alerts is left.

    Bug: 871
    """
    with local_cluster(folder) as cluster, gateway(folder, cluster) as fetch:

        def alerts_after(sql, first_input):
            (folder / "good.csv").write_text("parcels\n5\n")
            (folder / "bad.csv").write_text("parcels\n0\n")
            assert tidewater("run", sql, "--table", f"scans={folder / first_input}", *cluster).returncode in (1, 2)
            ok(tidewater("run", sql, "--table", f"scans={folder}/good.csv", *cluster))
            return unwritten(fetch)

        query = "SELECT 10 // parcels AS n FROM scans"
        assert alerts_after(f"CREATE OR REPLACE TABLE totals AS {query}", "bad.csv") == []
        assert alerts_after(f"INSERT INTO totals {query}", "missing.csv") == []
        for start in ["INSERT INTO Totals", "INSERT INTO public.TOTALS", "CREATE TEMPORARY TABLE sets AS", "CREATE TABLE tidewater.public.New AS"]:
            alerts_after(f"{start} {query}", "missing.csv")
        assert tidewater("run", "CREATE TABLE Later AS SELECT * FROM nothing", *cluster).returncode == 2
        ok(tidewater("run", "CREATE TABLE later AS SELECT 1 AS n", *cluster))
        found = alerts_after(f"CREATE TEMPORARY TABLE sets AS {query}; CREATE OR REPLACE TABLE totals AS SELECT * FROM sets", "bad.csv")
        expect(found == [], f"every statement has succeeded since, so expected no alert, and found {found}")


@case
def the_gateway_stays_ready_beside_many_running_jobs(folder):
    """While a leader answers, the gateway says so, however many jobs run.

    Bug: 872
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows", 2_000_000, "--rows-per-file", 100_000))
    # The slow link only makes the jobs last.
    with local_cluster(folder, "--network-rate", "100KB", workers=2, memory="512MiB") as cluster, gateway(folder, cluster) as fetch:

        def stale_scrapes_after(jobs):
            for n in range(jobs):
                ok(tidewater("run", "SELECT shipment_id, count(*) FROM scans GROUP BY 1", "--table", f"scans={folder}/scans", "--detach",
                             "--priority", ["low", "normal", "high"][n % 3], *["--deadline", "90m"] * (n % 2), *cluster))
            return sum(time.sleep(0.1) or "tidewater_leader_answers 0" in fetch("/metrics") for _ in range(50 + jobs))

        assert stale_scrapes_after(12) == 0
        stale = stale_scrapes_after(180)
        ok(tidewater("cluster", "status", "--leader-timeout", "2s", *cluster))
        expect(stale == 0, f"expected every scrape to find the leader beside 192 running jobs, and {stale} of 230 had leader_answers 0")


@case
def the_example_alerts_notice_two_dead_members_of_five(folder):
    """With deploy/prometheus/alerts.yml, some alert fires if two members of five die for good.

    Bug: 873
    """
    def alerts_for(scrapes):
        """Evaluates the rules over scrapes that are 15 s apart, of which the last stays as it is for half an hour."""
        scrapes = [dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")) for text in scrapes]
        scrapes += scrapes[-1:] * 120
        series = [{"series": name, "values": " ".join(scrape.get(name, "stale") for scrape in scrapes)} for name in set().union(*scrapes)]
        query = {"expr": 'count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[30m]))', "eval_time": "30m", "exp_samples": []}
        test = {"rule_files": [str(options.project / "deploy/prometheus/alerts.yml")], "evaluation_interval": "15s",
                "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [query]}]}
        (folder / "rules.json").write_text(json.dumps(test))
        done = subprocess.run([options.project / "target/prometheus/usr/bin/promtool", "test", "rules", folder / "rules.json"],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        fired = re.findall(r'alertname="(\w+)"', done.stdout)
        assert fired or done.returncode == 0, done.stdout
        return fired

    with local_cluster(folder, workers=5) as cluster, gateway(folder, cluster) as fetch:
        scrapes = [fetch("/metrics")] * 2
        usual = set(alerts_for(scrapes))
        workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
        for worker in [worker for worker in workers if not worker["leader"]][:2]:
            os.kill(worker["pid"], signal.SIGKILL)
        for _ in range(6):
            time.sleep(15)
            scrapes.append(fetch("/metrics"))
        assert set(alerts_for(scrapes[:4])) - usual, "no alert would fire even if the dead members stayed listed"
        members = scrapes[-1].count("tidewater_worker_up{")
        expect(set(alerts_for(scrapes)) - usual, f"expected an alert, and none fires within half an hour. The cluster has {members} members left of 5")


@case
def the_pipelines_night_can_be_finished_after_scans_have_arrived(folder):
    """examples/pipeline/night.sh gets past a failure of its last step, although a scan of that day has arrived in the meantime.

    Bug: 874
    """
    examples = options.project / "examples/pipeline"
    with local_cluster(folder) as cluster:

        def rerun(lake, *meanwhile):
            def sample(command, *words):
                subprocess.run([sys.executable, examples / "sample_lake.py", command, lake, *words], capture_output=True)

            def night():
                return subprocess.run([examples / "night.sh", lake, "2027-01-03"], env=script_environment(folder, cluster), capture_output=True, text=True)

            sample("create")
            sample("evening", "2027-01-03")
            (lake / "depots.csv").rename(lake / "away")
            assert "depots.csv" in night().stderr
            (lake / "away").rename(lake / "depots.csv")
            for command in meanwhile:
                sample(command, "2027-01-03")
            return night()

        assert rerun(folder / "quiet").returncode == 0
        done = rerun(folder / "busy", "late")
        expect(done.returncode == 0, f"expected exit code 0 and the totals, and got {done.returncode}: {done.stderr.strip()[-170:]}")

        def charges():
            return operating.rows(f"SELECT count(*), sum(charge) FROM '{folder}/quiet/scans'", *cluster)

        before = charges()
        for path in [folder / "quiet/uploads/2027-01-03.jsonl", folder / "quiet/erasures/2027-01-03.csv"]:
            path.write_text(path.read_text() + path.read_text().splitlines(True)[-1])
        done = subprocess.run([examples / "night.sh", folder / "quiet", "2027-01-03"], env=script_environment(folder, cluster), capture_output=True, text=True)
        expect(done.returncode == 0 and charges() == before, f"a repeated upload and erasure changed {before} to {charges()}: {done.stderr[-300:]}")


@case
def the_nightly_script_takes_late_scans_for_a_day_that_the_cluster_has_forgotten(folder):
    """examples/nightly.sh rolls a day up again when its input has changed, however many requests have come since.

    Bug: 875
    """
    with local_cluster(folder, workers=1, memory="128MiB") as cluster:

        def total_after(name):
            add_scans(folder, "2027-01-01", name, 1)
            return nightly(folder, cluster, "2027-01-01"), operating.rows(f"SELECT n FROM '{folder}/totals'", *cluster)

        assert [total_after(name)[1] for name in ("first", "late")] == [["1"], ["2"]]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda n: ok(tidewater("run", "SELECT 1 AS n", "--save", "t", "--request-id", f"save-{n}", *cluster)), range(1030)))
            list(pool.map(lambda n: ok(tidewater("run", "SELECT 1", "--detach", "--request-id", f"read-{n}", *cluster)), range(8500)))
        done, found = total_after("later")
        expect((done.returncode, found) == (0, ["3"]),
               f"expected exit code 0 and a total of 3, and got {done.returncode} and {found}: {done.stderr.strip()[-220:]}")
        expect(nightly(folder, cluster, "2027-01-01").returncode == 0 and total_after("latest")[1] == ["4"], "a further run failed")
        with gateway(folder, cluster) as fetch:
            expect(unwritten(fetch) == [], "the refused try has left an alert")


@case
def date_patterns_keep_their_values_or_are_in_the_changelog(folder):
    """A date pattern gives what it gave in 0.2.1, or fails, or is among the changes that CHANGELOG.md lists.

    Bug: 876
    """
    def both(expression):
        words = "run", f"SELECT {expression} AS v", "--format", "csv", "--workers", "1", "--memory", "128MiB"
        old = subprocess.run([released("0.2.1"), *words], check=True, capture_output=True, text=True)
        return [done.stdout.splitlines()[1:] for done in (old, tidewater(*words)) if done.returncode == 0]

    def formatted(field):
        return f"date_format(TIMESTAMPTZ '2027-03-10 05:30:00Z', '{field}')"

    assert both(formatted("%m/%d/%y")) == [["03/10/27"]] * 2
    changelog = (options.project / "CHANGELOG.md").read_text()
    calls = {field: formatted(field) for field in ("%x", "%c", "%g", "%Z")} | {"%y": "to_date('69-07-01', '%y-%m-%d')"}
    values = {field: both(call) for field, call in calls.items() if f"`{field}`" not in changelog}
    changed = {field: pair for field, pair in values.items() if pair[0] != pair[-1]}
    expect(not changed, f"expected the same values in both releases, and got these old and new ones: {changed}")


@case
def alerts_beyond_the_limit_are_not_forgotten(folder):
    """After 66 destinations have failed and the newest 64 have been written, an alert still names the first two.

    Bug: 886
    """
    with local_cluster(folder) as cluster, gateway(folder, cluster) as fetch:
        for n in range(66):
            assert tidewater("run", f"CREATE TABLE t{n} AS SELECT * FROM nothing", *cluster).returncode == 2
        ok(tidewater("run", ";".join(f"CREATE TABLE t{n} AS SELECT 1 AS n" for n in range(2, 66)), *cluster))
        expect(len(found := unwritten(fetch)) == 1, f"expected one alert, and found {found}")
        [alert] = json.loads(fetch("/api/overview"))["unwritten"]
        expect("t1, t0" in alert["cause"], f"the alert is {alert}")
        ok(tidewater("job", "dismiss", alert["job"], *cluster))
        expect(unwritten(fetch) == [], "the alert cannot be dismissed")


@case
def a_gateway_whose_port_is_busy_may_be_restarted(folder):
    """A busy port does not give exit code 2, after which the systemd unit stays down.

    Bug: 1024
    """
    (token := folder / "token").touch(mode=0o600)
    token.write_text("t" * 32)
    with local_cluster(folder) as cluster, socket.create_server(("127.0.0.1", 0)) as busy:
        done = tidewater("serve", *cluster, "--token-file", token, "--flight", f"127.0.0.1:{busy.getsockname()[1]}", "--http", "127.0.0.1:0")
        expect(done.returncode == 3, f"expected exit code 3, and got {done.returncode}: {done.stderr}")


@case
def the_month_to_date_script_follows_a_change_of_its_ids_type(folder):
    """examples/month_to_date.sh goes on after the scans have been rewritten with text ids in place of integers.

    Bug: 1025
    """
    words = [options.project / "examples/month_to_date.sh", folder / "scans", folder / "states", "2027-01-01", "2027-01-31", "--format", "csv"]
    (folder / "scans/day=2027-01-01").mkdir(parents=True)
    with local_cluster(folder, memory="256MiB") as cluster:
        for ids, counts in [([1, 2, 2], "Oslo,3,2"), (["1", "01", "A2"], "Oslo,3,3")]:
            parquet(folder / "scans/day=2027-01-01/0.parquet", depot=["Oslo"] * 3, shipment_id=ids)
            done = subprocess.run(words, env=script_environment(folder, cluster), capture_output=True, text=True)
            expect(done.stdout.split()[1:] == [counts], f"for the ids {ids}, expected {counts}, and got {done.stdout + done.stderr[-300:]}")


@case
def a_request_id_dismisses_the_alert_of_an_attempt_without_a_job(folder):
    """`job dismiss --request-id` ends the alert of a request that failed before it had a job.

    Bug: 1027
    """
    with local_cluster(folder) as cluster, gateway(folder, cluster) as fetch:
        assert tidewater("run", "SELECT nothing", "--save", "totals", "--request-id", "night", *cluster).returncode == 2
        assert unwritten(fetch) == ["totals"]
        ok(tidewater("job", "dismiss", "--request-id", "night", *cluster))
        expect((found := unwritten(fetch)) == [], f"the alerts {found} are left")


@case
def a_night_that_runs_again_does_not_bring_back_erased_shipments(folder):
    """When one more upload arrives for a day, night.sh does not bring back what a later night has erased.

    Bug: 1029
    """
    here, lake, env = options.project / "examples/pipeline", folder / "lake", connecting.package_variables(folder)

    def call(*words):
        return subprocess.run(list(map(str, words)), env=env, cwd=folder, capture_output=True, text=True, stdin=subprocess.DEVNULL)

    ok(call(sys.executable, here / "sample_lake.py", "create", lake))
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        def night(day):
            return call(here / "night.sh", lake, day, *cluster)

        def left():
            return connecting.rows(cluster, f"SELECT count(*) FROM '{lake}/scans' WHERE shipment_id = {shipment}")

        for day in "2027-01-02", "2027-01-03":
            ok(call(sys.executable, here / "sample_lake.py", "evening", lake, day))
        uploads = lake / "uploads/2027-01-02.jsonl"
        ok(night("2027-01-02"))
        [shipment] = connecting.rows(cluster, f"""SELECT min(s.shipment_id) FROM '{lake}/scans' s JOIN (SELECT scan.id AS id, scan.shipment_id AS sid
            FROM '{uploads}', UNNEST(batch) AS u(scan)) ON id = scan_id AND sid = s.shipment_id WHERE day = DATE '2027-01-02'""")
        with open(lake / "erasures/2027-01-03.csv", "a") as file:
            file.write(f"{shipment}\n")
        ok(night("2027-01-03"))
        ok(night("2027-01-02"))
        assert left() == ["0"]
        more = json.loads(uploads.read_text().splitlines()[0])
        more["batch"] = [more["batch"][0] | {"id": 987654321012, "shipment_id": 987654321}]
        with open(uploads, "a") as file:
            file.write(json.dumps(more) + "\n")
        code = night("2027-01-02").returncode
        expect(left() == ["0"], f"night.sh exited with {code}, and the erased shipment {shipment} has {left()} scans again")


@case
def a_statement_that_writes_nothing_does_not_end_an_alert(folder):
    """An alert stays after a retry that finds its receipt, or a change that commits nothing.

    Bug: 1032
    """
    (folder / "bad.csv").write_text("z\n0\n")
    failing = "SELECT 2 AS k, 1 // z AS v FROM 'bad.csv'"
    with local_cluster(folder, workers=1) as cluster, gateway(folder, cluster) as fetch:
        flags = "--output", "retried", "--partition-by", "k", "--replace-partitions", "--output-format=parquet", *cluster
        ok(run(folder, "SELECT 1 AS k, 1 AS v", *flags, "--request-id", "a"))
        ok(run(folder, "SELECT 1 AS k, 2 AS v", *flags, "--request-id", "b"))
        assert run(folder, failing, *flags).returncode == 1
        changes = {"deleted": "DELETE FROM t WHERE k = 99", "optimized": "OPTIMIZE t", "control": "SELECT * FROM t"}
        for name in changes:
            ok(run(folder, "SELECT 1 AS k, 1 AS v", "--output", name, "--output-format", "delta"))
            assert run(folder, f"INSERT INTO t {failing}", "--table", f"t={name}", *cluster).returncode == 1
        before, commits = unwritten(fetch), set(folder.glob("*/_delta_log/*.json"))
        ok(run(folder, "SELECT 1 AS k, 1 AS v", *flags, "--request-id", "a"))
        for name, sql in changes.items():
            ok(run(folder, sql, "--table", f"t={name}", *cluster))
        assert len(before) == 4 and commits == set(folder.glob("*/_delta_log/*.json")), before
        expect((after := unwritten(fetch)) == before, f"of the alerts {before}, only {after} are left")
        ok(run(folder, "SELECT 2 AS k, 1 AS v", *flags))
        ok(run(folder, "DELETE FROM t", "--table", "t=deleted", *cluster))
        expect(len(after := unwritten(fetch)) == 2, f"after two writes, {after} are left")


@case
def a_change_of_no_rows_leaves_the_alert_of_a_cluster_table(folder):
    """The alert of a failed insert stays until a statement changes a row.

    Bug: 1530
    """
    (folder / "bad.csv").write_text("z\n0\n")
    with local_cluster(folder, workers=1) as cluster, gateway(folder, cluster) as fetch:
        ok(run(folder, "CREATE TABLE t AS SELECT 1 AS k", *cluster))
        assert run(folder, "INSERT INTO t SELECT 1 // z FROM 'bad.csv'", "--request-id", "load", *cluster).returncode == 1
        assert unwritten(fetch) == ["t"]
        ok(run(folder, "DELETE FROM t WHERE k = 99; UPDATE t SET k = 0 WHERE k + 1 = 99; INSERT INTO t SELECT 2 WHERE false", *cluster))
        expect(unwritten(fetch) == ["t"], "no row has changed, and the alert is gone")
        ok(run(folder, "DELETE FROM t WHERE k = 1", *cluster))
        assert unwritten(fetch) == []


@case
def the_nightly_script_exports_a_day_whose_saved_table_has_changed(folder):
    """examples/nightly.sh gets a day exported although its saved table was changed between a lost export and the next run.

    Bug: 1516
    """
    with local_cluster(folder) as cluster:

        def codes_after(day, sql):
            add_scans(folder, day, "first", 1)
            assert nightly(folder, cluster, day).returncode == 0
            shutil.rmtree(folder / f"totals/day={day}")
            ok(tidewater("run", sql.format(f"totals_{day.replace('-', '_')}"), *cluster))
            return [nightly(folder, cluster, day).returncode for _ in range(3)], (folder / f"totals/day={day}").exists()

        assert codes_after("2027-01-01", "SELECT * FROM {}") == ([0, 0, 0], True)
        codes, is_exported = codes_after("2027-01-02", "DELETE FROM {} WHERE depot = 'Oslo'")
        expect(codes == [0, 0, 0] and is_exported, f"expected the first of three runs to export the day, and they exited with {codes}")


@case
def a_write_of_no_rows_is_not_the_tables_last_save(folder):
    """`table_saved_timestamp_seconds` stays, so that a night with an empty feed raises the alert.

    Bug: 3261
    """
    idle = ["DELETE FROM t WHERE k < 0", "INSERT INTO t SELECT * FROM t WHERE k < 0", "INSERT INTO t SELECT 1, 1 WHERE false",
            "INSERT OVERWRITE t PARTITION (p) SELECT * FROM t WHERE k < 0", "TRUNCATE t PARTITION (p = 9)"]
    with local_cluster(folder) as cluster, gateway(folder, cluster) as fetch:
        def stamp_after(sql, number):
            ok(run(folder, f"{sql}; CREATE TABLE after{number} AS SELECT 1 AS n", *cluster))
            wait(lambda: f'saved_timestamp_seconds{{table="after{number}"}}' in fetch("/metrics"), "the gateway's poll")
            return re.search(r'saved_timestamp_seconds\{table="t"\} (\S+)', fetch("/metrics"))[1]

        first = stamp_after("CREATE TABLE t (k INT, p INT); INSERT INTO t VALUES (1, 1)", "")
        for number, sql in enumerate(idle):
            expect(stamp_after(sql, number) == first, f"{sql} counts as a save")
        assert stamp_after("INSERT INTO t VALUES (2, 2)", "_all") != first


@case
def the_gateway_stops_without_waiting_for_a_connection_that_has_not_begun_tls(folder):
    """It closes that connection as soon as it stops, and not at the end of its grace period for requests.

    Bug: 3802
    """
    ok(tidewater("credentials", "new", folder / "keys"))
    (token := folder / "token").touch(0o600)
    token.write_text(connecting.TOKEN)
    words = [options.binary, "serve", "--cluster", f"127.0.0.1:{operating.free_port()}", "--credentials", folder / "keys", "--token-file", token,
             "--flight", "127.0.0.1:0", "--http", "127.0.0.1:0"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as server, contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        address = "127.0.0.1", int([server.stdout.readline() for _ in range(2)][1].rpartition(":")[2])
        idle, plain = (stack.enter_context(socket.create_connection(address)) for _ in range(2))
        slow = stack.enter_context(ssl.create_default_context(cafile=folder / "keys/ca.pem").wrap_socket(plain, server_hostname=address[0]))
        # A request whose body has not come keeps the gateway running for the whole grace period.
        slow.sendall(b"POST / HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\n"
                     b"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 7\r\n\r\n")
        assert b" 100 " in (reply := slow.recv(999)), reply
        server.terminate()
        assert not idle.recv(1)
        reply = b""
        with contextlib.suppress(OSError):
            slow.sendall(b"token=a")
            reply = slow.makefile("rb").read()
        expect(b"not this gateway" in reply, "the unused connection stayed open until the end of the grace period")


@case
def a_request_that_waits_for_its_input_keeps_its_alert_and_is_shown(folder):
    """A refused retry leaves the id open, so another write ends the alert only after `job cancel`.

    Bug: 3264
    """
    (folder / "good.csv").write_text("k\n9\n")
    with local_cluster(folder, workers=1) as cluster, gateway(folder, cluster) as fetch:
        def alerts_after_another_write(name):
            ok(run(folder, f"INSERT INTO t SELECT 1; CREATE TABLE {name} AS SELECT 1 AS n", *cluster))
            wait(lambda: f'table="{name}"' in fetch("/metrics"), "the gateway's poll")
            return json.loads(fetch("/api/overview"))["unwritten"]

        ok(run(folder, "CREATE TABLE t (k INT)", *cluster))
        first, retry = (run(folder, f"INSERT INTO t SELECT {it}", "--request-id", "a", *cluster) for it in ("k FROM 'late.csv'", "zz FROM 'good.csv'"))
        assert (first.returncode, retry.returncode) == (4, 2)
        shown = tidewater("job", "show", job := re.search(r"job show (\w+)", first.stderr)[1], *cluster)
        expect("unknown" in shown.stdout, f"the advised command says {shown.stderr}")
        shown = json.loads(ok(tidewater("job", "show", "--request-id", "a", "--json", *cluster)).stdout)
        expect(shown["id"] == job, f"the request's job is {job}, but {shown['id']} is shown")
        expect((done := tidewater("job", "wait", "--request-id", "a", *cluster)).returncode == 4, f"`job wait` says {done.stderr}")
        expect(alerts_after_another_write("while_open"), "the alert has ended")
        tidewater("job", "cancel", "--request-id", "a", *cluster)
        expect(not alerts_after_another_write("once_closed"), "the alert outlasts its request")


@case
def the_late_retry_of_a_lake_write_that_was_on_time_misses_no_deadline(folder):
    """It has nothing to write.

    Bug: 3265
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(run(folder, "SELECT 1 AS n", "--output", "t", "--output-format", "delta", *cluster))
        for year in 2100, 2020:
            ok(run(folder, "INSERT INTO t SELECT 2", "--table", "t=t", "--deadline", f"{year}-01-01T00:00:00Z", "--request-id", "a", *cluster))
        late = [job for job in json.loads(ok(tidewater("job", "list", "--all", "--json", *cluster)).stdout) if job["late_by_s"]]
        expect(not late, f"these are late: {late}")


if __name__ == "__main__":
    main()
