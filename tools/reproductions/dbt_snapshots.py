"""The versions that dbt's snapshots keep, when `updated_at` and the key's text do not tell them apart."""

from fixtures.connecting import in_both_dialects
from fixtures.projects import projects, snapshot, values
from harness import case, main

DAY = "DATE '2024-01-01'"
BY_TIME, BY_CHECK = "strategy='timestamp', updated_at='u'", "strategy='check', check_cols=['v'], updated_at='u'"
FOREVER = "DATE '9999-12-31'"
NULLS_ARE_EQUAL = {"dbt_project.yml": "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false, enable_truthy_nulls_equals_macro: true}\n"}


def keyed(name, key, sql, settings):
    return snapshot(name, sql, settings).replace("unique_key='id'", f"unique_key={key!r}")


def keeps_a_current_version(project):
    """Row 1 changes every night, and row 2 is missing every other night. The last night adds a column, and so rewrites the table."""
    modes = {f"{strategy}_{deletes}": f"{settings}, hard_deletes='{deletes}'" for strategy, settings in (("times", BY_TIME), ("checks", BY_CHECK))
             for deletes in ("ignore", "invalidate", "new_record")}
    modes["checks_new_record"] += f', dbt_valid_to_current="{FOREVER}"'
    for night in range(5):
        rows = f"(1, {night}, {DAY})" + ("" if night % 2 else f", (2, 0, {DAY})")
        sql = values(rows, "id, v, u").replace("*", "*, 1 AS more" if night == 4 else "*")
        project.build({name: snapshot(name, sql, settings) for name, settings in modes.items()})
        queries, wanted = [], []
        for name in modes:
            is_live = f"coalesce(dbt_valid_to, {FOREVER}) = {FOREVER}" + " AND dbt_is_deleted = 'False'" * name.endswith("new_record")
            queries.append(f"SELECT '{name}', id, v FROM {name} WHERE {is_live}")
            wanted += [f"{name},1,{night if name.startswith('checks') else 0}"] + [f"{name},2,0"] * (night % 2 == 0 or name.endswith("ignore"))
        project.expect_rows(" UNION ALL ".join(queries), *wanted)
    for name, versions in zip(modes, (2, 4, 6, 6, 8, 10), strict=True):
        project.expect_rows(f"SELECT count(*), count(DISTINCT dbt_scd_id) FROM {name}", f"{versions},{versions}")


@in_both_dialects
@case
def a_snapshot_in_the_cluster_has_a_current_version_of_each_row(folder):
    """A row that returns or changes with the same `updated_at` gets a version, with an id of its own.

    Bug: 4030
    """
    with projects(folder, "cluster") as [project]:
        keeps_a_current_version(project)


@in_both_dialects
@case
def a_snapshot_in_a_lake_has_a_current_version_of_each_row(folder):
    """The same holds in Delta and Iceberg, with one commit for each run.

    Bug: 4030
    """
    with projects(folder, "delta", "iceberg") as places:
        for project in places:
            keeps_a_current_version(project)
            project.expect_rows("SELECT count(*) FROM checks_invalidate WHERE more = 1", "2")
            assert len(project.rows("DESCRIBE HISTORY checks_invalidate")) == 5


@in_both_dialects
@case
def a_snapshot_tells_apart_keys_that_print_alike(folder):
    """A change of one does not end the other's version, and neither is taken for the other when it arrives later.

    Bug: 4030
    """
    pairs = {"bars": ("'x|', 'y'", "'x', '|y'"), "empty": ("'x', ''", "'x', NULL"),
             "clocks": ("1, CAST('2020-10-25 00:30:00Z' AS TIMESTAMP)", "1, CAST('2020-10-25 01:30:00Z' AS TIMESTAMP)")}
    with projects(folder, "cluster", profile=", time_zone: Europe/Oslo") as [project]:
        for night in range(3):
            models = {}
            for name, (one, other) in pairs.items():
                sql = values(f"({one}, {1 if night < 2 else 3}, {DAY} + {night // 2}), ({other}, 2, {DAY})", "a, b, v, u")
                for model, source in (name, sql), (f"{name}_late", sql + " WHERE v = 1" * (night == 0)):
                    models[model] = keyed(model, ["a", "b"], source, BY_TIME)
            project.build(models)
        for name in models:
            project.expect_rows(f"SELECT v, dbt_valid_to IS NULL FROM {name}", "1,false", "2,true", "3,true")


@in_both_dialects
@case
def a_snapshot_leaves_no_row_with_two_current_versions(folder):
    """An unchanged row whose key is NULL is not repeated, and a change without an `updated_at` is refused.

    Bug: 4030
    """
    with projects(folder, "cluster") as [project]:
        for night in range(2):
            unknown = values(f"(1, 0, {DAY}), (NULL, 0, {DAY})", "id, v, u")
            models = {"kept": snapshot("kept", unknown, BY_TIME), "swept": snapshot("swept", unknown, f"{BY_TIME}, hard_deletes='invalidate'"),
                      "undated": snapshot("undated", f"SELECT 1 AS id, {night} AS v, CAST(NULL AS DATE) AS u", BY_CHECK)}
            said = project.build(models, failing=["undated"] * night)
        assert "updated_at of a changed row is NULL" in said["undated"], said
        for name, wanted in ("kept", 2), ("swept", 2), ("undated", 1):
            project.expect_rows(f"SELECT count(*) FROM {name} WHERE dbt_valid_to IS NULL", str(wanted))


@case
def an_unchanged_row_whose_key_starts_with_null_is_not_repeated(folder):
    """The row changes once, on the second night, with the same `updated_at`. The control has the NULL last.

    Bug: 4200
    """
    with projects(folder, "cluster") as [project]:
        for night in range(4):
            sql = values(f"(1, CAST(NULL AS STRING), {min(night, 1)}, DATE '2024-01-01')", "id, region, v, u")
            project.build({name: snapshot(name, sql, "strategy='check', check_cols=['v'], updated_at='u'").replace("unique_key='id'", f"unique_key={key}")
                           for name, key in (("control", ["id", "region"]), ("leading_null", ["region", "id"]))}, files=NULLS_ARE_EQUAL)
        for name in "control", "leading_null":
            project.expect_rows(f"SELECT v, dbt_valid_to IS NULL FROM {name}", "0,false", "1,true")


@case
def a_snapshot_with_the_earlier_ids_repeats_no_row(folder):
    """The tables are as the adapter of 0.4.0 made them. A key has a NULL, beside a plain text, an empty one or one with a bar.

    Bug: 4202
    """
    sources = {name: f"SELECT '{text}' AS a, CAST(NULL AS STRING) AS b, DATE '2024-01-01' AS u" for name, text in (("control", "x"), ("blank", ""), ("bar", "x|y"))}
    with projects(folder, "cluster") as [project]:
        project.build({"other": "SELECT 1 AS n"})
        for name, sql in sources.items():
            project.rows(f"CREATE TABLE {name} AS SELECT *, md5(a || '||2024-01-01') AS dbt_scd_id, u AS dbt_updated_at, u AS dbt_valid_from,"
                         f" CAST(NULL AS DATE) AS dbt_valid_to FROM ({sql})")
        project.build({name: snapshot(name, sql, "strategy='timestamp', updated_at='u'").replace("unique_key='id'", "unique_key=['a', 'b']") for name, sql in sources.items()})
        for name in sources:
            project.expect_rows(f"SELECT count(*) FROM {name} WHERE dbt_valid_to IS NULL", "1")


if __name__ == "__main__":
    main()
