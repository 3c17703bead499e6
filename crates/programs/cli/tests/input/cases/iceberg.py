"""Iceberg tables with an unusual schema or history. One case needs Spark 4.1."""

import os
import subprocess
import uuid
from pathlib import Path

import deltalake
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest as avro
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyiceberg.types import LongType
from reading import PROJECT, case, control, expect_none, iceberg_catalog, iceberg_table, main, ok, problem, write


def listed_file(table, path, rows, partition, content=avro.DataFileContent.DATA, **more):
    file = avro.DataFile.from_args(content=content, file_path=str(path), file_format=avro.FileFormat.PARQUET, partition=Record(*partition),
                                   record_count=rows, file_size_in_bytes=path.stat().st_size, **more)
    file.spec_id = table.spec().spec_id
    return file


def import_hive_folders(table, root, column, values):
    """Imports five rows for each value, as Spark's `add_files` and `migrate` do: the files have no field ids, and lack the partition column."""
    with table.transaction() as change:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with change.update_snapshot().fast_append() as append:
            for value in values:
                append.append_data_file(listed_file(table, write(root / f"{column}={value}/a.parquet", {"id": range(5)}), 5, [value]))


def delete_by_equality(table, keys, *partition):
    """Commits a file of equality deletes, as Flink does for an upsert. PyIceberg has no call for it."""

    class DeleteManifest(avro.ManifestWriterV2):
        def content(self):
            return avro.ManifestContent.DELETES

        @property
        def _meta(self):
            return {**super()._meta, "content": "deletes"}

    ids = [table.schema().find_field(name).field_id for name in keys.schema.names]
    fields = [field.with_metadata({"PARQUET:field_id": str(id)}) for field, id in zip(keys.schema, ids, strict=False)]
    parent, id, sequence = table.current_snapshot(), table.metadata.new_snapshot_id(), table.metadata.next_sequence_number()
    stem = Path(table.location().removeprefix("file://")) / f"deletes-{id}"
    pq.write_table(keys.cast(pa.schema(fields)), f"{stem}.parquet")
    file = listed_file(table, stem.with_suffix(".parquet"), len(keys), partition, avro.DataFileContent.EQUALITY_DELETES, equality_ids=ids)
    with DeleteManifest(table.spec(), table.schema(), table.io.new_output(f"{stem}-m0.avro"), id, "deflate") as manifest:
        manifest.add_entry(avro.ManifestEntry.from_args(status=avro.ManifestEntryStatus.ADDED, snapshot_id=id, data_file=file))
    with avro.write_manifest_list(2, table.io.new_output(f"{stem}-list.avro"), id, parent.snapshot_id, sequence, "deflate") as manifests:
        manifests.add_manifests([manifest.to_manifest_file(), *parent.manifests(table.io)])
    snapshot = Snapshot(snapshot_id=id, parent_snapshot_id=parent.snapshot_id, sequence_number=sequence, manifest_list=f"{stem}-list.avro",
                        summary=Summary(Operation.DELETE), schema_id=table.schema().schema_id)
    updates = AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=id)
    table.catalog.commit_table(table, (), updates)
    table.refresh()


@case
def an_iceberg_partition_column_is_read_whatever_its_name(folder):
    """An Iceberg partition column has its values, even if its name has a hyphen, a space or a dot, or it is a field of a struct.

    See journal/bugs/iceberg-partition-names.md.
    """
    catalog, problems = iceberg_catalog(folder), []
    for number, name in enumerate(["depot", "scan-day", "Depot Name"]):
        rows = pa.table({"n": [1, 2, 4], name: ["a", "a", "b"]})
        iceberg_table(catalog, f"t{number}", rows.schema, name).append(rows)
        check = problem if number else control
        problems.append(check(f'SELECT "{name}", sum(n) FROM t GROUP BY 1', folder / f"db/t{number}", [("a", 3), ("b", 4)]))
    problems.append(problem("""SELECT count(*) FROM t WHERE "scan-day" = 'a'""", folder / "db/t1", [(2,)]))

    rows = pa.table({"n": [1, 2], "address": [{"city": "Oslo"}, {"city": "Bergen"}]})
    iceberg_table(catalog, "nested", rows.schema, "address.city").append(rows)
    problems.append(problem("SELECT address.city, sum(n) FROM t GROUP BY 1", folder / "db/nested", [("Oslo", 1), ("Bergen", 2)]))

    table = catalog.load_table("db.t1")
    delete_by_equality(table, pa.table({"n": [1, 4]}), "a")
    expect_none(*problems, problem("SELECT sum(n) FROM t", folder / "db/t1", [(6,)]))


@case
def an_iceberg_folder_with_two_histories_is_not_read_at_the_old_one(folder):
    """An Iceberg table that is named by its folder is read at its current version, or is refused.

    See journal/bugs/iceberg-folder-with-two-histories.md.
    """
    catalog, one = iceberg_catalog(folder), pa.table({"n": [1]})
    table = iceberg_table(catalog, "again", one.schema, **{"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "2"})
    for _ in range(8):
        table.append(one)
    control("SELECT sum(n) FROM t", folder / "db/again", [(8,)])
    catalog.drop_table("db.again")
    iceberg_table(catalog, "again", one.schema).append(pa.table({"n": [100]}))

    table = iceberg_table(catalog, "moved", one.schema)
    for _ in range(5):
        table.append(one)
    catalog.drop_table("db.moved")
    metadata = folder / "db/moved/metadata"
    for path in list(metadata.glob("*.metadata.json")):
        path.rename(metadata / f"v{int(path.name[:5]) + 1}.metadata.json")
    (metadata / "version-hint.text").write_text("6")
    control("SELECT sum(n) FROM t", folder / "db/moved", [(5,)])
    catalog.register_table("db.moved", f"file://{metadata}/v6.metadata.json").append(pa.table({"n": [100]}))
    expect_none(problem("SELECT sum(n) FROM t", folder / "db/again", [(100,)], may_refuse=True),
                problem("SELECT sum(n) FROM t", folder / "db/moved", [(105,)], may_refuse=True))


@case
def a_table_that_moved_from_delta_to_iceberg_is_not_read_as_delta(folder):
    """A folder that has both a Delta log and Iceberg metadata is read as Delta only if it is a UniForm table.

    See journal/bugs/folder-of-both-table-formats.md.
    """
    root, one = folder / "t", pa.table({"n": [1]})
    deltalake.write_deltalake(root, one)
    table = iceberg_catalog(folder).create_table("db.t", one.schema, location=f"file://{root}")
    table.add_files([str(path) for path in root.glob("*.parquet")])
    table.append(pa.table({"n": [100]}))
    control("SELECT sum(n) FROM t", f"{root}#format=iceberg", [(101,)])
    expect_none(problem("SELECT sum(n) FROM t", root, [(101,)], may_refuse=True))


@case
def a_uuid_column_equals_its_text(folder):
    """A filter that compares a UUID column with a UUID in quotes finds its rows, or is refused.

    See journal/bugs/uuid-compared-with-text.md.
    """
    id = "1571effb-facd-42a3-90e9-0af522e9b6c2"
    duckdb.sql(f"COPY (SELECT '{id}'::UUID AS id, '{id}' AS label) TO '{folder}/a.parquet'")
    control(f"SELECT count(*) FROM t WHERE label = '{id}'", folder / "a.parquet", [(1,)])
    rows = pa.table({"id": pa.array([uuid.UUID(id).bytes], pa.uuid())})
    iceberg_table(iceberg_catalog(folder), "t", rows.schema).append(rows)
    expect_none(*(problem(f"SELECT count(*) FROM t WHERE id = '{id}'", folder / path, [(1,)], may_refuse=True) for path in ["a.parquet", "db/t"]))


@case
def equality_deletes_apply_after_a_partition_column_is_widened(folder):
    """Iceberg's equality deletes apply to older files after their partition column has gone from INT to BIGINT.

    See journal/bugs/equality-deletes-after-widening.md.
    """
    rows = pa.table({"id": range(5), "depot": pa.array([0] * 5, pa.int32())})
    table = iceberg_table(iceberg_catalog(folder), "t", rows.schema, "depot")
    table.append(rows)
    delete_by_equality(table, pa.table({"id": [0]}), 0)
    table.update_schema().update_column("depot", LongType()).commit()
    control("SELECT count(*) FROM t", folder / "db/t", [(4,)])
    delete_by_equality(table, pa.table({"id": [1, 2]}), 0)
    expect_none(problem("SELECT count(*) FROM t", folder / "db/t", [(2,)]))


@case
def equality_deletes_apply_to_a_key_that_is_not_in_the_data_file(folder):
    """Iceberg's equality deletes apply to imported files, whose partition column is only in the manifest.

    See journal/bugs/equality-deletes-in-imported-files.md.
    """
    table = iceberg_table(iceberg_catalog(folder), "t", pa.schema({"id": pa.int64(), "depot": pa.int64()}), "depot")
    import_hive_folders(table, folder / "hive", "depot", [0, 1])
    delete_by_equality(table, pa.table({"id": [0]}), 0)
    by_depot = "SELECT depot, count(*) FROM t GROUP BY 1"
    control(by_depot, folder / "db/t", [(0, 4), (1, 5)])
    delete_by_equality(table, pa.table({"id": [1, 2], "depot": [0, 0]}), 0)
    expect_none(problem(by_depot, folder / "db/t", [(0, 2), (1, 5)], may_refuse=True))


@case
def an_iceberg_branch_is_read_with_the_tables_schema(folder):
    """`#snapshot=BRANCH` reads an Iceberg branch with the table's current schema, as Iceberg defines it.

    See journal/bugs/schema-of-an-iceberg-branch.md.
    """
    rows = pa.table({"price": [1], "corrected": [100]})
    table = iceberg_table(iceberg_catalog(folder), "t", rows.schema)
    table.append(rows)
    id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(id, "audit").create_tag(id, "first").commit()
    table.update_schema().delete_column("price").commit()
    table.update_schema().rename_column("corrected", "price").commit()
    control("SELECT sum(price) FROM t", folder / "db/t", [(100,)])
    control("SELECT sum(price) FROM t", f"{folder}/db/t#snapshot=first", [(1,)])
    expect_none(*(problem("SELECT sum(price) FROM t", f"{folder}/db/t#snapshot={branch}", [(100,)]) for branch in ["main", "audit"]))


@case
def valid_iceberg_tables_of_every_version_are_read(folder):
    """Iceberg tables that Spark has changed in ordinary ways are read.

    See journal/bugs/valid-iceberg-tables-refused.md.
    """
    rows, v1 = "SELECT id, id % 2 AS p FROM range(10)", "TBLPROPERTIES ('format-version' = '1')"
    statements = [f"CREATE TABLE ice.db.plain USING iceberg PARTITIONED BY (p) {v1} AS {rows}",
                  f"CREATE TABLE ice.db.dropped USING iceberg PARTITIONED BY (p) {v1} AS {rows} LIMIT 0",
                  "ALTER TABLE ice.db.dropped DROP PARTITION FIELD p", f"INSERT INTO ice.db.dropped {rows}",
                  f"CREATE TABLE ice.db.upgraded USING iceberg {v1} AS {rows}",
                  "ALTER TABLE ice.db.upgraded SET TBLPROPERTIES ('format-version' = '3')",
                  "CREATE TABLE ice.db.letters USING iceberg PARTITIONED BY (`år`) AS SELECT id, id % 2 AS `år` FROM range(10)"]
    settings = {"spark.driver.extraClassPath": str(next((PROJECT / "target/tools/lake-jars").glob("iceberg-spark-runtime*.jar"))),
                "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions", "spark.ui.enabled": "false",
                "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog", "spark.sql.catalog.ice.type": "hadoop",
                "spark.sql.catalog.ice.warehouse": str(folder), "spark.local.dir": str(folder / "spark"), "spark.driver.host": "127.0.0.1"}
    script = ("from pyspark.sql import SparkSession\n"
              f"spark = SparkSession.builder.master('local[1]').config(map={settings!r}).getOrCreate()\n"
              f"for statement in {statements!a}: spark.sql(statement)")
    env = {**os.environ, "SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost", "LC_ALL": "C.UTF-8"}
    ok(subprocess.run([str(PROJECT / "target/spark-4.1-venv/bin/python"), "-c", script], cwd=folder, env=env, capture_output=True, text=True))
    control("SELECT sum(id) FROM t", folder / "db/plain", [(45,)])
    expect_none(*(problem("SELECT sum(id) FROM t", folder / "db" / table, [(45,)]) for table in ["dropped", "upgraded", "letters"]))


@case
def an_imported_iceberg_partition_of_doubles_has_its_values(folder):
    """A FLOAT or DOUBLE partition column of files that were imported into Iceberg has its values.

    See journal/bugs/imported-partition-of-floats.md.
    """
    table = iceberg_table(iceberg_catalog(folder), "t", pa.schema({"id": pa.int64(), "rate": pa.float64()}), "rate")
    import_hive_folders(table, folder / "hive", "rate", [0.5, 1.5])
    control("SELECT count(*) FROM t", folder / "db/t", [(10,)])
    expect_none(problem("SELECT rate, count(*) FROM t GROUP BY 1", folder / "db/t", [(0.5, 5), (1.5, 5)], may_refuse=True))


@case
def an_iceberg_manifest_that_is_cut_short_is_refused(folder):
    """An Iceberg manifest that is shorter than its manifest list says is refused.

    See journal/bugs/truncated-iceberg-manifest.md.
    """
    rows = pa.table({"day": range(5)})
    table = iceberg_table(iceberg_catalog(folder), "t", rows.schema, "day")
    table.append(rows)
    control("SELECT count(*) FROM t", folder / "db/t", [(5,)])
    manifest = next((folder / "db/t/metadata").glob("*-m0.avro"))
    content = manifest.read_bytes()
    manifest.write_bytes(content[:content.rindex(content[-16:], 0, -16) + 16])
    expect_none(problem("SELECT count(*) FROM t", folder / "db/t", None))


@case
def a_default_from_pyiceberg_fails_only_the_queries_of_its_column(folder):
    """PyIceberg gives a column a default in format version 2, which the specification allows only from version 3."""
    table = iceberg_table(iceberg_catalog(folder), "t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1, 2]}))
    with table.update_schema() as schema:
        schema.add_column("kg", LongType(), default_value=7)
    path = table.metadata_location
    expect_none(problem("SELECT sum(id) FROM t", path, [(3,)]), problem("SELECT sum(kg) FROM t", path, [(14,)], may_refuse=True))


if __name__ == "__main__":
    main()
