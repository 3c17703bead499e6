"""The rows of dbt's incremental models and snapshots, across runs that fail, overlap and are retried."""

import functools
import os
import shutil
import signal
import sys
from unittest import mock

from fixtures.connecting import SLOW_COUNT, SLOW_TABLES, in_both_dialects, package_variables, pause_during_the_first_job, rows
from fixtures.projects import Project, incremental, projects, snapshot, values
from fixtures.services import s3
from harness import case, expect, local_cluster, main, options

OVERWRITE = "incremental_strategy='insert_overwrite', partition_by='day'"


def lose_contact(project):
    """While KILLED_AT is set, the first write is killed when it says that, or at once if it is empty. No later request gets an answer."""
    package_variables(project.folder)
    (wrapper := project.folder / "bin/tidewater").unlink()
    wrapper.write_text(f"""#!{sys.executable}
import os, pathlib, subprocess, sys
words, moment, writer = ["{options.binary}", *sys.argv[1:]], os.environ.get("KILLED_AT"), pathlib.Path("{project.folder}/writer")
if moment is None or not any(word.startswith("--request-id") for word in words):
    os.execv(words[0], words)
if moment and not writer.exists():
    with subprocess.Popen(words, stderr=subprocess.PIPE, close_fds=False) as child:
        writer.write_text(str(child.pid))
        any(moment.encode() in line for line in child.stderr)
        child.kill()
os.kill(os.getpid(), 9)
""")
    wrapper.chmod(0o700)


def days(day):
    return {"Days": incremental(f"SELECT {day} AS day"), "history": snapshot("history", f"SELECT 1 AS id, {day} AS day")}


@in_both_dialects
@case
def dbt_keeps_earlier_rows_however_its_names_are_spelled(folder):
    """A second run adds to its tables, with capitals in their names, and in a catalog that only the environment attaches.

    Bug: 2240, 2248, 2253
    """
    with projects(folder, "cluster", "delta", "iceberg", schema="Analytics") as places:
        inherited = Project(folder / "inherited", places[0].cluster, folder / "lake", "inherited")
        inherited.profile = ", database: lake"
        for project in *places, inherited:
            if project is inherited:
                os.environ["TIDEWATER_CATALOG"] = f"lake={folder}/lake"
            for day in 1, 2:
                project.build(days(day))
            os.environ.pop("TIDEWATER_CATALOG", None)
            project.expect_rows("SELECT day FROM Days UNION ALL SELECT day FROM history", "1", "1", "2", "2")


@in_both_dialects
@case
def a_first_run_replaces_no_table_that_dbt_has_not_listed(folder):
    """A table that appears after dbt's listing, as another run's does, fails the model. The retry adds to it.

    Bug: 2250, 2260
    """
    def rival(table):
        return f"pre_hook='CREATE TABLE IF NOT EXISTS {{{{ this }}}} AS SELECT * FROM {{{{ this.database }}}}.db.{table}'"

    with projects(folder, "cluster", "delta", "iceberg") as places:
        for project in places:
            project.build(days(1))
            models = {"more": incremental("SELECT 2 AS day", rival("Days")),
                      "past": snapshot("past", "SELECT 1 AS id, 2 AS day", f"strategy='check', check_cols='all', {rival('history')}")}
            project.build(models, failing=models)
            project.expect_rows("SELECT day FROM more UNION ALL SELECT day FROM past", "1", "1")
            project.retry()
            project.expect_rows("SELECT day FROM more UNION ALL SELECT day FROM past", "1", "1", "2", "2")


@in_both_dialects
@case
def dbt_overwrites_only_the_models_partitions(folder):
    """`insert_overwrite` keeps the partitions that the model has no rows for. One by a transform fails before it has a table.

    Bug: 2241, 2249
    """
    with projects(folder, "cluster", "delta", "iceberg") as places:
        for project in places:
            for sql in values("(1, 10), (2, 10)", "day, n"), values("(2, 20)", "day, n"), values("(1, 30)", "day, n") + " WHERE false":
                project.build({"parts": incremental(sql, OVERWRITE), "whole": incremental(sql, "incremental_strategy='insert_overwrite'")})
            project.expect_rows("SELECT * FROM parts UNION ALL SELECT * FROM whole", "1,10", "2,20")
        model = incremental("SELECT now() AS seen, 1 AS n", OVERWRITE.replace("'day'", "'day(seen)'"))
        assert "plain columns" in project.build({"hours": model}, failing=["hours"])["hours"]
        project.expect_rows("SHOW TABLES", "parts", "whole")


@in_both_dialects
@case
def dbt_retry_does_not_repeat_a_write_whose_hook_failed(folder):
    """However often it is retried, a model's rows are written once, and its pre-hook does not delete them. A new run writes again.

    Bug: 2251, 2261
    """
    def models(day):
        gate = "post_hook='SELECT * FROM gate'"
        clearing = f"pre_hook='{{% if is_incremental() %}} DELETE FROM {{{{ this }}}} WHERE day = {day} {{% endif %}}'"
        growing = "SELECT * FROM {{ this }} UNION ALL " if day > 1 else ""
        return {"appended": incremental(f"SELECT {day} AS day", gate), "cleared": incremental(f"SELECT {day} AS day", f"{gate}, {clearing}"),
                "grown": f"{{{{ config(materialized='table', {gate}) }}}} {growing} SELECT {day} AS day"}

    with projects(folder, "cluster", "delta") as places:
        for project in places:
            for day in 1, 2:
                rows(project.cluster, "DROP TABLE IF EXISTS gate")
                project.build(models(day), failing=models(day))
                project.retry(failing=models(day))
                rows(project.cluster, "CREATE TABLE gate (a INT)")
                project.retry()
            for name in models(2):
                project.expect_rows(f"SELECT day FROM {name}", "1", "2")
            project.build(models(2))
            project.expect_rows("SELECT day FROM appended", "1", "2", "2")


@case
def dbt_retry_finds_the_failed_run_however_that_is_named(folder):
    """Its results are kept in another folder, which a flag before or after the command names, or the environment. `target` has another run's.

    Bug: 3031
    """
    ways = [(["retry", "--state", "saved"], {}), (["--state", "saved", "retry"], {}), (["retry"], {"DBT_STATE": "saved"}), (["retry", "--target-path", "saved"], {})]
    with projects(folder, "cluster") as [project]:
        for day, (words, variables) in enumerate(ways):
            rows(project.cluster, "DROP TABLE IF EXISTS gate")
            project.build({"m": incremental(f"SELECT {day} AS day", "post_hook='SELECT * FROM gate'")}, failing=["m"])
            shutil.copytree(project.folder / "project/target", project.folder / "project/saved", dirs_exist_ok=True)
            rows(project.cluster, "CREATE TABLE gate (a INT)")
            project.build({"m": incremental(f"SELECT {day} AS day"), "other": "SELECT 1 AS n"}, words=["run", "--select", "other"])
            with mock.patch.dict(os.environ, variables):
                project.retry(words=words)
            project.expect_rows("SELECT day FROM m", *map(str, range(day + 1)))


@in_both_dialects
@case
def dbt_writes_once_although_the_cluster_stops_answering(folder):
    """A write whose outcome is unknown is followed to its end, in its run or in the retry.

    Bug: 2261
    """
    model = {"t": incremental(SLOW_COUNT.replace("count(*)", "count(*) AS pairs"))}
    with local_cluster(folder, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES)
        project = Project(folder, cluster, schema="public")
        with pause_during_the_first_job(cluster):
            os.environ["TIDEWATER_LEADER_TIMEOUT"] = "2s"
            project.build(model, failing=None)
            del os.environ["TIDEWATER_LEADER_TIMEOUT"]
        project.retry()
        project.expect_rows("SELECT * FROM t", "9")


@in_both_dialects
@case
def dbt_retry_writes_once_wherever_the_first_run_lost_contact(folder):
    """The command is killed before a write, at its first job or after its commit, and no later one of that run gets an answer.

    Bug: 2261
    """
    with projects(folder, "cluster", "delta") as places:
        for project in places:
            lose_contact(project)
            for day, moment in enumerate(["succeeded", "", "progress", "succeeded"]):
                (project.folder / "writer").unlink(missing_ok=True)
                os.environ["KILLED_AT"] = moment
                said = project.build({"m": incremental(f"SELECT {day} AS day, '{{{{ invocation_id }}}}' AS run")}, failing=["m"])["m"]
                del os.environ["KILLED_AT"]
                expect("may have been written" in said, said)
                project.retry()
                project.expect_rows("SELECT day FROM m", *map(str, range(day + 1)))


@in_both_dialects
@case
def dbt_retry_writes_once_after_a_kill_during_a_lake_commit(folder):
    """The command dies while its commit is on the way to S3, which gets it or not. The pre-hook's DELETE never follows the write.

    Bug: 2261
    """
    clearing = "pre_hook='{% if is_incremental() %} DELETE FROM {{ this }} WHERE day = {{ var(\"day\") }} {% endif %}'"
    model = {"m": incremental("SELECT {{ var('day') }} AS day, '{{ invocation_id }} {{ run_started_at }}' AS run", clearing)}
    with s3(folder) as store, local_cluster(folder, workers=1, memory="256MiB") as cluster:
        project = Project(folder, cluster, "s3://lake/warehouse")
        lose_contact(project)

        def is_commit(method, path, _):
            return method == "PUT" and "_delta_log" in path and path.endswith(".json") and (folder / "writer").exists()

        def kill(arrives):
            os.kill(int((folder / "writer").read_text()), signal.SIGKILL)
            if not arrives:
                raise ConnectionAbortedError

        for day, arrives in enumerate([False, True, False]):
            (folder / "writer").unlink(missing_ok=True)
            store.once(is_commit, functools.partial(kill, arrives))
            os.environ["KILLED_AT"] = "succeeded"
            project.build(model, failing=model, words=["build", "--vars", f"day: {day}"])
            del os.environ["KILLED_AT"]
            project.retry()
            project.expect_rows("SELECT day FROM m", *map(str, range(day + 1)))


@in_both_dialects
@case
def a_snapshot_keeps_its_dates_and_its_times_when_the_clocks_change(folder):
    """No version is lost if `updated_at` is a date, a local time that the clocks skip, or an instant whose local time they repeat."""
    def models(scans):
        def model(name, kind, times, deletes):
            source = values(", ".join(f"({id}, CAST('{times[time]}' AS {kind}))" for id, time in scans), "id, seen")
            return snapshot(name, source, f"strategy='timestamp', updated_at='seen', hard_deletes='{deletes}'")

        local = ["2020-03-29 01:00:00", "2020-03-29 02:30:00", "2020-03-29 03:10:00"]
        dates = ["2020-01-01", "2020-01-02", "2020-01-03"]
        instants = ["2020-10-25 00:30:00Z", "2020-10-25 01:30:00Z", "2020-10-25 02:30:00Z"]
        return {name: model(name, *rest) for name, *rest in [("dates", "DATE", dates, "invalidate"), ("times", "TIMESTAMP_NTZ", local, "invalidate"),
                                                             ("records", "DATE", dates, "new_record"), ("instants", "TIMESTAMP", instants, "invalidate")]}

    with projects(folder, "cluster", profile=", time_zone: Europe/Oslo") as [project]:
        for scans in [(1, 0), (2, 0)], [(1, 1), (2, 0)], [(1, 2)]:
            project.build(models(scans))
        for name, more in ("dates", []), ("times", []), ("instants", []), ("records", ["2,false,true"]):
            project.expect_rows(f"SELECT id, seen = dbt_valid_from, dbt_valid_to IS NULL FROM {name}", "1,true,false", "1,true,false", "1,true,true", "2,true,false", *more)


@in_both_dialects
@case
def a_model_leaves_no_stale_relation_between_a_view_and_a_lake_table(folder):
    """Each is refused while the other is there, unless one reads the other or that is a source. Nothing is dropped.

    Bug: 2754
    """
    table = "{{ config(materialized='table') }} SELECT 2 AS n"
    with projects(folder, "delta") as [project]:
        project.build({"m": "SELECT 1 AS n", "read": "SELECT 4 AS n", "declared": "SELECT 5 AS n"})
        source = {"models/sources.yml": "sources:\n- {name: db, database: tidewater, tables: [{name: declared}]}\n"}
        said = project.build({"m": table, "read": f"{table} FROM db.read", "declared": table}, failing=["m"], files=source)
        assert "Drop that view" in said["m"], said
        project.expect_rows("SHOW TABLES IN tidewater.db", "declared", "m", "read")
        project.rows("DROP VIEW tidewater.db.m")
        project.build({"m": table})
        assert "Drop that table" in project.build({"m": "SELECT 3 AS n"}, failing=["m"])["m"]
        project.build({"m": "SELECT n + 1 AS n FROM lake.db.m"})
        project.build({"m": table})
        project.expect_rows("SELECT n FROM m UNION ALL SELECT n FROM tidewater.db.m", "2", "3")


@in_both_dialects
@case
def dbt_stores_descriptions_and_properties_as_written(folder):
    """Backslashes, quotes and `${…}` are text.

    Bug: 2251
    """
    text = r"It's \d+ \n in ${currency}"
    config = f"  description: &text {text}\n  columns: [{{name: n, description: *text}}]\n" \
             "  config: {persist_docs: {relation: true, columns: true}, tblproperties: {note: *text}}\n"
    with projects(folder, "delta") as [project]:
        files = {"models/m.yml": f"models:\n- name: m\n{config}", "seeds/s.csv": "n\n1\n", "seeds/s.yml": f"seeds:\n- name: s\n{config}"}
        project.build({"m": incremental("SELECT CAST(1 AS BIGINT) AS n")}, files=files)
        for name in "m", "s":
            project.expect_rows(f"SHOW TBLPROPERTIES {name}", f"comment,{text}", f"note,{text}")
            project.expect_rows(f"DESCRIBE EXTENDED {name}", f"n,BIGINT,{text}")


@in_both_dialects
@case
def dbts_datediff_counts_the_time_that_has_passed(folder):
    """Instants are apart by elapsed time, and local times and dates by their difference, when the clocks change.

    Bug: 2258
    """
    spans = [("TIMESTAMP", "2027-03-14 06:30:00Z", "2027-03-14 07:30:00Z", "minute", 60), ("TIMESTAMP", "2027-11-07 05:30:00Z", "2027-11-07 06:30:00Z", "minute", 60),
             ("TIMESTAMP", "2027-11-07 06:10:00Z", "2027-11-07 05:50:00Z", "hour", -1), ("TIMESTAMP", "2027-11-07 06:10:00Z", "2027-11-07 06:50:00Z", "hours", 0),
             ("TIMESTAMP", "1969-12-31 23:59:59.9Z", "1970-01-01 00:00:00.1Z", "second", 1), ("TIMESTAMP", "2027-03-14 05:00:00Z", "2027-03-15 04:00:00Z", "day", 1),
             ("TIMESTAMP_NTZ", "2027-03-14 01:30:00", "2027-03-14 03:30:00", "minute", 120), ("TIMESTAMP_NTZ", "2027-03-14 02:59:59", "2027-03-14 03:00:00", "millisecond", 1000),
             ("DATE", "2027-03-14", "2027-03-15", "hour", 24)]
    items = (f"""{{{{ dbt.datediff("CAST('{start}' AS {kind})", "CAST('{end}' AS {kind})", '{unit}') }}}} AS c{n}""" for n, (kind, start, end, unit, _) in enumerate(spans))
    with projects(folder, "cluster", profile=", time_zone: America/New_York") as [project]:
        project.build({"m": "{{ config(materialized='table') }} SELECT " + ", ".join(items)})
        project.expect_rows("SELECT * FROM m", ",".join(str(span[-1]) for span in spans))


@in_both_dialects
@case
def dbts_datediff_takes_a_local_time_beside_an_instant_for_an_instant(folder):
    """The clocks change between the two, which may have different types.

    Bug: 2760
    """
    local, instant, day = "CAST('2027-03-14 01:59:00' AS TIMESTAMP_NTZ)", "CAST('2027-03-14 07:00:00Z' AS TIMESTAMP)", "DATE '2027-03-14'"
    spans = [(local, instant, 1), (instant, local, -1), (day, instant, 120), (day, local, 119)]
    items = (f"""{{{{ dbt.datediff("{start}", "{end}", 'minute') }}}} AS c{n}""" for n, (start, end, _) in enumerate(spans))
    with projects(folder, "cluster", profile=", time_zone: America/New_York") as [project]:
        project.build({"m": "{{ config(materialized='table') }} SELECT " + ", ".join(items)})
        project.expect_rows("SELECT * FROM m", ",".join(str(span[-1]) for span in spans))


@in_both_dialects
@case
def dbts_dates_count_whole_days_from_a_skipped_midnight(folder):
    """In Asuncion, Sunday 1 October 2023 began at 01:00.

    Bug: 3030
    """
    day = "DATE '2023-10-01'"
    spans = [(f"CAST('2023-10-01 12:00:00' AS {kind})", f"CAST('2025-01-01 00:00:00' AS {kind})", unit, count) for kind in ("DATE", "TIMESTAMP_NTZ", "TIMESTAMP")
             for unit, count in [("day", 458), ("week", 66), ("months", 15), ("quarter", 5), ("year", 2)]]
    spans += [(day, "DATE '2023-10-02'", "hour", 24), ("DATE '1969-12-29'", "DATE '1969-12-28'", "week", -1), (day, "CAST(NULL AS DATE)", "day", "")]
    items = (f"""{{{{ dbt.datediff("{start}", "{end}", '{unit}') }}}} AS c{n}""" for n, (start, end, unit, _) in enumerate(spans))
    table = "{{ config(materialized='table') }} "
    with projects(folder, "cluster", profile=", time_zone: America/Asuncion") as [project]:
        project.build({"m": f"{table} SELECT " + ", ".join(items), "spine": f"""{table} {{{{ dbt.date_spine('day', "{day}", "DATE '2023-10-04'") }}}}""",
                       "later": table + """SELECT {{ dbt.dateadd('day', 1, "TIMESTAMP_NTZ '2023-09-30 00:30:00'") }} AS time"""})
        project.expect_rows("SELECT * FROM m", ",".join(str(span[-1]) for span in spans))
        # These hours are in UTC.
        project.expect_rows("SELECT day(date_day), hour(date_day) FROM spine", "1,4", "2,3", "3,3")
        project.expect_rows("SELECT CAST(time AS STRING) FROM later", "2023-10-01 00:30:00")


@in_both_dialects
@case
def dbts_hours_from_a_date_reach_the_end_that_is_given(folder):
    """A string keeps its time of day beside a date, and a spine of hours has all of a day on which the clocks change.

    Bug: 3036, 3037
    """
    def spine(start, end):
        return f"""{table} {{{{ dbt.date_spine('hour', "DATE '{start}'", "DATE '{end}'") }}}}"""

    table, row = "{{ config(materialized='table') }}", values("(DATE '2027-01-01', '2027-01-02 23:30:00')", "d, s")
    spans = """{{ dbt.datediff('d', "'2027-01-02 23:30:00'", 'hour') }} AS a, {{ dbt.datediff('s', 'd', 'hour') }} AS b"""
    with projects(folder, "cluster", profile=", time_zone: America/New_York") as [project]:
        project.build({"m": f"{table} SELECT {spans} FROM ({row})", "autumn": spine("2026-11-01", "2026-11-02"), "spring": spine("2026-03-08", "2026-03-09")})
        project.expect_rows("SELECT * FROM m", "47,-47")
        project.expect_rows("SELECT count(*) FROM autumn UNION ALL SELECT count(*) FROM spring", "25", "23")


@in_both_dialects
@case
def dbts_date_macros_take_offsets_and_the_dates_of_a_csv_file(folder):
    """A string with an offset is the instant that it names, and a file's dates may have any notation.

    Bug: 3102, 3104
    """
    text = "'2027-02-01 02:00:00+00:00'"
    spans = (f"""{{{{ dbt.datediff("{text}", "TIMESTAMP {text}", '{unit}') }}}} AS {unit}s""" for unit in ("day", "week", "month"))
    sums = """{{ dbt.dateadd('day', 1, 'd') }} AS a, {{ dbt.dateadd('day', 1, "'2023-10-01'") }} AS b, {{ dbt.dateadd('day', 1, 't') }} AS c"""
    sums += """, {{ dbt.dateadd('day', 1, "'2023-10-05 00:00:00+00:00'") }} AS e"""
    (folder / "days.csv").write_text("id,d,t\n1,10/01/2023,2023-10-01T04:00:00Z\n2,10/31/2023,2023-10-01T04:00:00+02:00\n")
    with projects(folder, "cluster", profile=", time_zone: America/Asuncion") as [project]:
        rows(project.cluster, f"CREATE TABLE days LOCATION '{folder}/days.csv'")
        project.build({"m": f"{{{{ config(materialized='table') }}}} SELECT {', '.join(spans)}, {sums} FROM tidewater.public.days WHERE id = 1"})
        # Midnight is 03:00 in UTC.
        project.expect_rows("SELECT days, weeks, months, day(a), hour(a), day(b), hour(b), hour(c), hour(e) FROM m", "0,0,0,2,3,2,3,4,0")


@case
def dbt_retry_does_not_repeat_the_first_write_of_a_table_that_reads_itself(folder):
    """The first run's SQL cannot name the table, but that of its retry does.

    Bug: 3038
    """
    model = "{{ config(materialized='table', post_hook='SELECT * FROM gate') }} SELECT 1 AS day" \
            "{% if load_relation(this) %} UNION ALL SELECT * FROM {{ this }} {% endif %}"
    with projects(folder, "cluster", "delta") as places:
        for project in places:
            rows(project.cluster, "DROP TABLE IF EXISTS gate")
            project.build({"m": model}, failing=["m"])
            rows(project.cluster, "CREATE TABLE gate (a INT)")
            project.retry()
            project.expect_rows("SELECT day FROM m", "1")


@in_both_dialects
@case
def dbts_datediff_takes_a_string_with_an_offset_for_its_instant_beside_a_date(folder):
    """The string may be a literal or a column, and dates and local times keep their own differences.

    Bug: 3102
    """
    pairs = [("d", "'2027-02-01 02:00:00+00:00'", "hour"), ("d", "s", "hour"), ("s", "t", "hour"), ("d", "midnight", "day"), ("t", "s", "month"),
             ("d", "DATE '2027-04-01'", "hour"), ("t", "TIMESTAMP_NTZ '2027-04-01 00:00:00'", "hour")]
    spans = ", ".join(f"{{{{ dbt.datediff{pair} }}}} AS c{n}" for n, pair in enumerate(pairs))
    row = values("(DATE '2027-01-01', TIMESTAMP_NTZ '2027-01-01 00:00:00', '2027-02-01 02:00:00+00:00', '2027-02-01 00:00:00Z')", "d, t, s, midnight")
    (folder / "days.csv").write_text("id,d\n1,01/31/2027\n")
    of_file = """SELECT {{ dbt.datediff('d', "DATE '2027-02-02'", 'day') }} AS n FROM tidewater.public.days"""
    with projects(folder, "cluster", profile=", time_zone: America/New_York") as [project]:
        rows(project.cluster, f"CREATE TABLE days LOCATION '{folder}/days.csv'")
        table = "{{ config(materialized='table') }}"
        project.build({"m": f"{table} SELECT {spans} FROM ({row})", "of_file": f"{table} {of_file}"})
        project.expect_rows("SELECT * FROM m, of_file", "741,741,-741,30,0,2160,2160,2")


@in_both_dialects
@case
def dbts_date_macros_can_be_nested(folder):
    """They name a long argument or a subquery once. It may be an aggregate, a window function or a string.

    Bug: 3235
    """
    def month_of(day):
        return f"dbt.dateadd('day', 1, dbt.last_day(dbt.dateadd('month', -1, {day!r}), 'month'))"

    table, source = "{{ config(materialized='table') }}", "FROM tidewater.public.days"
    hours = "dbt.datediff('d', dbt.last_day(dbt.dateadd('day', 1, 'd'), 'quarter'), 'hour')"
    from_text = f"""dbt.datediff("'2027-01-01 00:00:00+00:00'", '(SELECT max(d) {source})', 'day')"""
    models = {"latest": f"SELECT d {source} WHERE d >= {{{{ {month_of(f'(SELECT max(d) {source})')} }}}}",
              "spans": f"SELECT {{{{ {hours} }}}} AS h, {{{{ {from_text} }}}} AS n, day({{{{ {month_of('max(d) OVER ()')} }}}}) AS w {source}",
              "grouped": f"SELECT month({{{{ {month_of('min(d)')} }}}}) AS m {source}"}
    with projects(folder, "cluster") as [project]:
        rows(project.cluster, "CREATE TABLE days AS SELECT DATE '2027-01-31' AS d UNION ALL SELECT DATE '2026-12-30'")
        project.build({name: f"{table} {sql}" for name, sql in models.items()})
        project.expect_rows("SELECT * FROM latest, spans, grouped", "2027-01-31,1416,30,1,12", "2027-01-31,24,30,1,12")


@in_both_dialects
@case
def dbts_datediff_sees_the_offset_of_the_sessions_own_zone(folder):
    """On the day that the clocks change, each spelling of an instant gives the same answer.

    Bug: 3331
    """
    spans = ", ".join(f"{{{{ dbt.datediff('{start}', '{end}', 'hour') }}}} AS {start}_{end}" for start in "dn" for end in ("berlin", "utc"))
    left = ", ".join(f"{{{{ dbt.datediff('d', dbt.last_day('d', 'month'), '{unit}') }}}} AS {unit}s" for unit in ("hour", "minute"))
    row = values("(DATE '2027-03-28', TIMESTAMP_NTZ '2027-03-28 01:30:00', '2027-03-28T05:00:00+02:00', '2027-03-28T03:00:00Z')", "d, n, berlin, utc")
    with projects(folder, "cluster", profile=", time_zone: Europe/Berlin") as [project]:
        project.build({"m": f"{{{{ config(materialized='table') }}}} SELECT {spans}, {left} FROM ({row})"})
        project.expect_rows("SELECT * FROM m", "4,4,3,3,72,4320")


if __name__ == "__main__":
    main()
