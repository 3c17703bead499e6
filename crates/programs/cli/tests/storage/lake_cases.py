"""Lake tables in unusual states. Each function is one test in lake.rs."""

import datetime
import decimal
import http.server
import json
import os
import shutil
import subprocess
import threading
import urllib.parse
import uuid
from pathlib import Path

import deltalake
import harness
import pyarrow as pa
import pyarrow.parquet as pq
from lake_checks import refused, run
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, DoubleType, LongType

COUNT = "SELECT count(*) FROM t"

catalog = SqlCatalog("local", uri="sqlite:///catalog.db", warehouse=f"file://{os.getcwd()}")
catalog.create_namespace("db")


def check(sql, path, wanted):
    found = run(sql, path)[0]
    assert found == sorted(wanted, key=repr), (sql, path, found, wanted)


def create(name, schema, *partition_by, **properties):
    """Creates an Iceberg table in the folder db/NAME."""
    table = catalog.create_table(f"db.{name}", schema, properties=properties)
    with table.update_spec() as spec:
        for column in partition_by:
            spec.add_identity(column)
    return table


def listed_file(table, path, partition, content=manifest.DataFileContent.DATA, **more):
    file = manifest.DataFile.from_args(
        content=content, file_path=os.path.abspath(path), file_format=manifest.FileFormat.PARQUET, partition=Record(*partition),
        record_count=pq.read_metadata(path).num_rows, file_size_in_bytes=os.path.getsize(path), **more,
    )
    file.spec_id = table.spec().spec_id
    return file


def import_file(table, rows, *partition):
    """Adds a file as it comes from a Hive table, with neither field ids nor the partition column."""
    path = f"imported-{table.metadata.new_snapshot_id()}.parquet"
    pq.write_table(rows, path)
    with table.transaction() as change:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with change.update_snapshot().fast_append() as append:
            append.append_data_file(listed_file(table, path, partition))


def write_delta_log(fields, files, partition_by=(), **properties):
    """Makes the folder t a Delta table. `files` has the partition values of each file in it."""
    fields = [{"name": name, "type": kind, "nullable": True, "metadata": metadata} for name, kind, metadata in fields]
    table = {
        "id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": list(partition_by), "configuration": properties,
    }
    actions = [{"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}, {"metaData": table}]
    for name, values in files.items():
        size = os.path.getsize(f"t/{name}")
        actions.append({"add": {"path": name, "partitionValues": values, "size": size, "modificationTime": 0, "dataChange": True}})
    os.makedirs("t/_delta_log", exist_ok=True)
    Path(f"t/_delta_log/{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))


class DeleteManifestWriter(manifest.ManifestWriterV2):
    def content(self):
        return manifest.ManifestContent.DELETES

    @property
    def _meta(self):
        return {**super()._meta, "content": "deletes"}


def delete_by_equality(table, keys, *partition):
    """Commits a file of equality deletes, for which PyIceberg has no interface."""
    ids = [table.schema().find_field(name).field_id for name in keys.schema.names]
    fields = [field.with_metadata({"PARQUET:field_id": str(id)}) for field, id in zip(keys.schema, ids)]
    parent = table.current_snapshot()
    id = table.metadata.new_snapshot_id()
    sequence = table.metadata.next_sequence_number()
    stem = Path(f"deletes-{id}").absolute()
    pq.write_table(keys.cast(pa.schema(fields)), f"{stem}.parquet")
    file = listed_file(table, f"{stem}.parquet", partition, manifest.DataFileContent.EQUALITY_DELETES, equality_ids=ids)
    with DeleteManifestWriter(table.spec(), table.schema(), table.io.new_output(f"{stem}-m0.avro"), id, "deflate") as deletes:
        deletes.add_entry(manifest.ManifestEntry.from_args(status=manifest.ManifestEntryStatus.ADDED, snapshot_id=id, data_file=file))
    with manifest.write_manifest_list(2, table.io.new_output(f"{stem}.avro"), id, parent.snapshot_id, sequence, "deflate") as listed:
        listed.add_manifests([deletes.to_manifest_file(), *parent.manifests(table.io)])
    snapshot = Snapshot(
        snapshot_id=id, parent_snapshot_id=parent.snapshot_id, sequence_number=sequence, manifest_list=f"{stem}.avro",
        summary=Summary(Operation.DELETE), schema_id=table.schema().schema_id,
    )
    updates = (AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=id))
    catalog.commit_table(table, (), updates)
    table.refresh()


def iceberg_partition_fields_are_found_whatever_their_names():
    columns = {
        "scan-day": [datetime.date(1969, 12, 31), datetime.date(2027, 1, 1)],
        "Depot Name": ["Oslo", None],
        "1st": [decimal.Decimal("-1.28"), decimal.Decimal("2.55")],
        "år": [-1, 2**40],
        "is/late": [False, True],
        "seen at": [datetime.datetime(2027, 1, 1, 6), datetime.datetime(2027, 1, 1, 7)],
    }
    for number, (name, (first, second)) in enumerate(columns.items()):
        rows = pa.table({"n": [1, 2, 4], name: [first, first, second]})
        table = create(f"t{number}", rows.schema, name)
        table.append(rows)
        sums = f'SELECT "{name}", sum(n) FROM t GROUP BY 1'
        check(sums, f"db/t{number}", [(first, 3), (second, 4)])
        delete_by_equality(table, pa.table({"n": [1, 4]}), *table.scan(row_filter="n = 1").plan_files()[0].file.partition)
        check(sums, f"db/t{number}", [(first, 2), (second, 4)])

    rows = pa.table({"n": [1, 2], "address": [{"city": "Oslo"}, {"city": "Bergen"}]})
    create("nested", rows.schema, "address.city").append(rows)
    check("SELECT sum(n) FROM t WHERE address.city = 'Bergen'", "db/nested", [(2,)])


def iceberg_tables_that_began_in_format_version_1_are_read():
    rows = pa.table({"n": [1, 2], "p": [0, 1]})
    table = create("dropped", rows.schema, "p", **{"format-version": "1"})
    table.update_spec().remove_field("p").commit()
    table.append(rows)
    check("SELECT p, sum(n) FROM t GROUP BY 1", "db/dropped", [(0, 1), (1, 2)])
    # Spark can then drop the column too, which PyIceberg refuses to do.
    metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    for schema in [metadata["schema"], *metadata["schemas"]]:
        schema["fields"].pop()
    Path("v1.metadata.json").write_text(json.dumps(metadata))
    check("SELECT sum(n) FROM t", "v1.metadata.json", [(3,)])

    table = create("upgraded", rows.schema, **{"format-version": "1"})
    table.append(rows)
    table.transaction().upgrade_table_version(2).commit_transaction()
    metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    metadata["snapshots"][0].pop("sequence-number", None)
    Path("v3.metadata.json").write_text(json.dumps({**metadata, "format-version": 3, "next-row-id": 0}))
    check("SELECT sum(n) FROM t", "v3.metadata.json", [(3,)])


def a_delta_log_without_its_first_commits_is_refused():
    deltalake.write_deltalake("t", pa.table({"n": [1]}))
    deltalake.DeltaTable("t").alter.set_table_properties({"delta.enableChangeDataFeed": "true"})
    for _ in range(2):
        deltalake.write_deltalake("t", pa.table({"n": [1]}), mode="append")
    deltalake.DeltaTable("t").create_checkpoint()
    os.remove(f"t/_delta_log/{0:020}.json")
    check(COUNT, "t", [(3,)])
    refused(COUNT, "t#version=2", "version 2 cannot be rebuilt")
    for checkpoint in Path("t/_delta_log").glob("*checkpoint*"):
        checkpoint.unlink()
    refused(COUNT, "t", "version 3 cannot be rebuilt")


def an_iceberg_folder_with_two_histories_is_not_read_at_the_old_one():
    row = pa.table({"n": [1]})

    def grow(table, commits):
        for _ in range(commits):
            table.append(row)
        return table

    keeps_two = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    grow(create("again", row.schema, **keeps_two), 5)
    check(COUNT, "db/again", [(5,)])
    catalog.drop_table("db.again")
    grow(create("again", row.schema), 1)
    check(COUNT, "db/again", [(1,)])

    earlier = grow(create("restored", row.schema), 1).metadata_location
    grow(catalog.load_table("db.restored"), 3)
    catalog.drop_table("db.restored")
    grow(catalog.register_table("db.restored", earlier), 1)
    check(COUNT, "db/restored", [(2,)])

    grow(create("moved", row.schema), 3)
    catalog.drop_table("db.moved")
    for path in list(Path("db/moved/metadata").glob("*.metadata.json")):
        path.rename(path.with_name(f"v{int(path.name[:5]) + 5}.metadata.json"))
    Path("db/moved/metadata/version-hint.text").write_text("8")
    check(COUNT, "db/moved", [(3,)])
    grow(catalog.register_table("db.moved", max(map(str, Path("db/moved/metadata").absolute().glob("v*.json")))), 1)
    refused(COUNT, "db/moved", "current version is not certain")


def a_folder_of_both_formats_is_read_as_delta_only_with_uniform():
    row = pa.table({"n": [1]})
    deltalake.write_deltalake("t", row)
    table = catalog.create_table("db.t", row.schema, location=f"file://{os.getcwd()}/t")
    table.append(pa.table({"n": [1, 2]}))
    refused(COUNT, "t", "both a Delta log and Iceberg metadata")
    check(COUNT, "t#format=iceberg", [(2,)])
    check(COUNT, "t#format=delta", [(1,)])
    uniform = {"delta.universalFormat.enabledFormats": "iceberg"}
    deltalake.DeltaTable("t").alter.set_table_properties(uniform, raise_if_not_exists=False)
    check(COUNT, "t", [(1,)])


def equality_deletes_apply_after_a_partition_column_is_widened():
    cases = [(pa.int32(), LongType(), -7), (pa.float32(), DoubleType(), 0.5), (pa.decimal128(3, 2), DecimalType(20, 2), decimal.Decimal("-1.28"))]
    for number, (narrow, wide, value) in enumerate(cases):
        rows = pa.table({"id": [1, 2, 1], "p": pa.array([value, value, None], narrow)})
        table = create(f"t{number}", rows.schema, "p")
        table.append(rows)
        table.update_schema().update_column("p", wide).commit()
        delete_by_equality(table, pa.table({"id": [1]}), value)
        check("SELECT p, sum(id) FROM t GROUP BY 1", f"db/t{number}", [(value, 2), (None, 1)])


def equality_deletes_apply_to_a_key_that_is_not_in_the_data_file():
    table = create("t", pa.schema({"id": pa.int64(), "depot": pa.string()}), "depot")
    for depot in ["Oslo", "Bergen"]:
        import_file(table, pa.table({"id": [1, 2, 4]}), depot)
    delete_by_equality(table, pa.table({"id": [1, 2], "depot": ["Oslo", "Oslo"]}), "Oslo")
    check("SELECT depot, sum(id) FROM t GROUP BY 1", "db/t", [("Oslo", 4), ("Bergen", 7)])
    check(COUNT, "db/t", [(4,)])

    metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    metadata["schemas"][0]["fields"][0]["initial-default"] = 1
    Path("default.metadata.json").write_text(json.dumps({**metadata, "format-version": 3, "next-row-id": 0}))
    refused(COUNT, "default.metadata.json", "initial default value")


def an_iceberg_branch_has_the_schema_of_its_table():
    rows = pa.table({"price": [1], "corrected": [100]})
    table = create("t", rows.schema)
    table.append(rows)
    id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(id, "audit").create_tag(id, "first").commit()
    table.update_schema().delete_column("price").commit()
    table.update_schema().rename_column("corrected", "price").commit()
    for reference, price in [("main", 100), ("audit", 100), ("first", 1), (id, 1)]:
        check("SELECT sum(price) FROM t", f"db/t#snapshot={reference}", [(price,)])


def imported_iceberg_partitions_of_floats_and_bytes_have_their_values():
    cases = [(pa.float32(), [0.5, float("inf")]), (pa.float64(), [0.1, -1e300]), (pa.binary(), [b"a b", "ø".encode()])]
    for number, (kind, values) in enumerate(cases):
        table = create(f"t{number}", pa.schema({"id": pa.int64(), "p": kind}), "p")
        for value in values:
            import_file(table, pa.table({"id": [1]}), value)
        check("SELECT p, count(*) FROM t GROUP BY 1", f"db/t{number}", [(value, 1) for value in values])
    import_file(table, pa.table({"id": [1], "p": [b"\xfe"]}), b"\xfe")
    check("SELECT max(p) FROM t", "db/t2", [(b"\xfe",)])
    import_file(table, pa.table({"id": [1]}), b"\xff")
    refused("SELECT count(p) FROM t", "db/t2", "may be an imported file")


def an_iceberg_manifest_that_is_cut_short_is_refused():
    rows = pa.table({"day": range(3)})
    for version in "12":
        create(f"v{version}", rows.schema, "day", **{"format-version": version}).append(rows)
        path = next(Path(f"db/v{version}/metadata").glob("*-m0.avro"))
        content = path.read_bytes()
        # The header and every block end with the same marker.
        marker = content[-16:]
        path.write_bytes(content[: content.rindex(marker, 0, -16)] + marker)
        refused(COUNT, f"db/v{version}", "may be truncated", code=1)


def delta_column_mapping_finds_a_column_in_any_case():
    os.mkdir("t")
    pq.write_table(pa.table({"n": [1]}), "t/a.parquet")
    pq.write_table(pa.table({"N": [10]}), "t/b.parquet")
    fields = [("renamed", "long", {"delta.columnMapping.id": 1, "delta.columnMapping.physicalName": "n"})]
    properties = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "1"}
    write_delta_log(fields, {"a.parquet": {}, "b.parquet": {}}, **properties)
    check("SELECT sum(renamed) FROM t", "t", [(11,)])


def a_delta_partition_time_with_no_offset_needs_its_writers_zone():
    os.mkdir("t")
    pq.write_table(pa.table({"n": [1]}), "t/a.parquet")
    by_hour = "SELECT hour(seen), sum(n) FROM t GROUP BY 1"
    in_oslo = "SET TIME ZONE 'Europe/Oslo'; "
    fields = [("n", "long", {}), ("seen", "timestamp", {})]
    write_delta_log(fields, {"a.parquet": {"seen": "2027-01-15T22:00:00.000000Z"}}, ["seen"])
    check(in_oslo + by_hour, "t", [(23, 1)])
    write_delta_log(fields, {"a.parquet": {"seen": "2027-01-15 23:00:00"}}, ["seen"])
    check(by_hour, "t#writer_zone=UTC", [(23, 1)])
    check(by_hour, "t#writer_zone=Europe/Oslo", [(22, 1)])
    check(in_oslo + by_hour, "t#writer_zone=Europe/Oslo", [(23, 1)])
    check(in_oslo + COUNT, "t", [(1,)])
    for sql in [by_hour, f"{COUNT} WHERE hour(seen) = 23", "SELECT seen FROM t"]:
        refused(in_oslo + sql, "t", "timestamps with no offset")
        refused(sql, "t", "timestamps with no offset")
    refused(COUNT, "t#writer_zone=Oslo", "must be a time zone")
    write_delta_log(fields, {"a.parquet": {"seen": "2027-10-31 02:30:00.5"}}, ["seen"])
    check(by_hour, "t#writer_zone=Europe/Oslo", [(0, 1)])
    write_delta_log(fields, {"a.parquet": {"seen": "2027-03-28 02:30:00"}}, ["seen"])
    refused(by_hour, "t#writer_zone=Europe/Oslo", "do not exist")


def a_uuid_column_is_not_compared_with_the_bytes_of_its_text():
    id = uuid.UUID("1571effb-facd-42a3-90e9-0af522e9b6c2")
    rows = pa.table({"id": pa.array([id.bytes], pa.uuid()), "label": [str(id).encode()]})
    pq.write_table(rows, "a.parquet")
    create("t", rows.schema).append(rows)
    for path in ["a.parquet", "db/t"]:
        for condition in [f"id = '{id}'", f"'{id}' <> id", f"id IN ('{id}', NULL)", f"id BETWEEN '{id}' AND '{id}'"]:
            refused(f"{COUNT} WHERE {condition}", path, f"write X'{id.hex}'", code=1)
        check(f"{COUNT} WHERE id = X'{id.hex}' AND label = CAST('{id}' AS BINARY)", path, [(1,)])
        check(f"{COUNT} WHERE label = '{id}' AND id <> 'none'", path, [(1,)])


def a_uuid_column_equals_a_column_of_its_text_or_is_refused():
    id = uuid.UUID("1571effb-facd-42a3-90e9-0af522e9b6c2")
    rows = pa.table({"id": pa.array([id.bytes], pa.uuid()), "label": [str(id)], "bytes": [str(id).encode()]})
    pq.write_table(rows, "a.parquet")
    queries = [
        "SELECT count(*) FROM t WHERE {0} = label",
        "SELECT count(*) FROM t WHERE {0} IN (SELECT label FROM t)",
        "SELECT count(*) FROM t a JOIN t b ON a.{0} = b.label",
        "SELECT count(*) FROM t a JOIN t b ON a.label = b.{0}",
        "SELECT count(*) FROM (SELECT {0} FROM t INTERSECT SELECT label FROM t)",
    ]
    for sql in queries:
        refused(sql.format("id"), "a.parquet", "may be a UUID", code=1)
        check(sql.format("bytes"), "a.parquet", [(1,)])
    check(f"{COUNT} WHERE id = decode(replace(label, '-', ''), 'hex')", "a.parquet", [(1,)])
    check(f"{COUNT} WHERE id = CAST(label AS BINARY)", "a.parquet", [(0,)])


def an_iceberg_manifest_list_that_is_cut_short_is_refused():
    row = pa.table({"n": [1]})
    for version in "12":
        table = create(f"v{version}", row.schema, **{"format-version": version})
        table.append(row)
        table.append(row)
        # Totals that an earlier commit miscounted are no sign of damage.
        metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
        for snapshot in metadata["snapshots"]:
            snapshot["summary"]["total-data-files"] = str(int(snapshot["summary"]["total-data-files"]) + 5)
        Path("miscounted.metadata.json").write_text(json.dumps(metadata))
        check(COUNT, "miscounted.metadata.json", [(2,)])

        # The Java library subtracts a file that was listed twice only once.
        metadata["snapshots"][-1]["summary"].update({"total-data-files": "8", "deleted-duplicate-files": "1"})
        Path("duplicates.metadata.json").write_text(json.dumps(metadata))
        check(COUNT, "duplicates.metadata.json", [(2,)])
        metadata["snapshots"][-1]["summary"].update({"total-data-files": "7", "deleted-duplicate-files": "0"})

        metadata["snapshots"][-1]["summary"]["total-delete-files"] = "1"
        Path("no-deletes.metadata.json").write_text(json.dumps(metadata))
        refused(COUNT, "no-deletes.metadata.json", "may be truncated", code=1)

        path = Path(table.current_snapshot().manifest_list.removeprefix("file://"))
        content = path.read_bytes()
        marker = content[-16:]
        path.write_bytes(content[: content.rindex(marker, 0, -16)] + marker)
        refused(COUNT, f"db/v{version}", "may be truncated", code=1)


def an_iceberg_folder_whose_last_version_is_certain_is_read():
    row = pa.table({"n": [1]})

    def grow(table, commits):
        for _ in range(commits):
            table.append(row)
        return Path(table.metadata_location.removeprefix("file://"))

    grow(create("skewed", row.schema), 1)
    first = min(Path("db/skewed/metadata").glob("*.metadata.json"))
    metadata = json.loads(first.read_text())
    first.write_text(json.dumps({**metadata, "last-updated-ms": metadata["last-updated-ms"] + 3_600_000}))
    check(COUNT, "db/skewed", [(1,)])

    grow(create("moved", row.schema), 1)
    catalog.drop_table("db.moved")
    for path in list(Path("db/moved/metadata").glob("*.metadata.json")):
        path.rename(path.with_name(f"v{int(path.name[:5]) + 1}.metadata.json"))
    grow(catalog.register_table("db.moved", os.path.abspath("db/moved/metadata/v2.metadata.json")), 4)
    check(COUNT, "db/moved", [(5,)])

    keeps_two = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    grow(create("again", row.schema, **keeps_two), 3)
    catalog.rename_table("db.again", "db.renamed")
    grow(create("again", row.schema), 7)
    check(COUNT, "db.again#catalog=sqlite:catalog.db", [(7,)])
    refused(COUNT, "db/again", "current version is not certain")


def equality_deletes_apply_to_a_key_with_a_default_that_the_files_hold():
    rows = pa.table({"id": [1, 2], "n": [10, 20]})
    table = create("t", rows.schema)
    table.append(rows)
    delete_by_equality(table, pa.table({"id": [1]}))
    metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    metadata["schemas"][0]["fields"][0]["initial-default"] = 1
    Path("default.metadata.json").write_text(json.dumps({**metadata, "format-version": 3, "next-row-id": 0}))
    check("SELECT sum(n) FROM t", "default.metadata.json", [(20,)])


def iceberg_partitions_of_floats_are_read_from_the_files_that_hold_them():
    """Otherwise the table would have another fingerprint than in 0.2.0. A wrong value in the manifest shows which is used."""
    rows = pa.table({"p": [0.5]})
    table = create("t", rows.schema, "p")
    pq.write_table(rows.cast(pa.schema([rows.field(0).with_metadata({"PARQUET:field_id": "1"})])), "a.parquet")
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(listed_file(table, "a.parquet", [1.5], null_value_counts={1: 0}))
    check("SELECT max(p) FROM t", "db/t", [(0.5,)])


def a_delta_partition_time_from_an_old_deltalake_is_in_utc():
    os.mkdir("t")
    pq.write_table(pa.table({"n": [1]}), "t/a.parquet")
    by_hour = "SET TIME ZONE 'Europe/Oslo'; SELECT hour(seen), sum(n) FROM t GROUP BY 1"

    def write(time, writer):
        write_delta_log([("n", "long", {}), ("seen", "timestamp", {})], {"a.parquet": {"seen": time}}, ["seen"])
        with open(f"t/_delta_log/{0:020}.json", "a") as commit:
            commit.write(json.dumps({"commitInfo": {"clientVersion": writer}}))

    write("2027-01-15 22:00:00.000000", "delta-rs.py-0.25.5")
    check(by_hour, "t", [(23, 1)])
    for time, writer in [("2027-01-15 22:00:00", "delta-rs.py-0.25.5"), ("2027-01-15 22:00:00.000000", "another")]:
        write(time, writer)
        refused(by_hour, "t", "timestamps with no offset")


def an_iceberg_table_of_format_version_1_has_tags_and_branches():
    rows = pa.table({"price": [1], "corrected": [100]})
    table = create("t", rows.schema, "corrected", **{"format-version": "1"})
    table.append(rows)
    id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(id, "audit").create_tag(id, "first").commit()
    table.append(rows)
    table.update_schema().delete_column("price").commit()
    table.update_schema().rename_column("corrected", "price").commit()
    for reference, price in [("main", 200), ("audit", 100), ("first", 1)]:
        check("SELECT sum(price) FROM t", f"db/t#snapshot={reference}", [(price,)])
        check("SELECT sum(price) FROM t", f"db.t#catalog=sqlite:catalog.db&snapshot={reference}", [(price,)])


def an_iceberg_partition_of_bytes_is_not_null_in_a_file_with_field_ids():
    for name, kind in [("bytes", pa.binary()), ("uuid", pa.uuid())]:
        table = create(name, pa.schema({"id": pa.int64(), "p": kind}), "p")
        field = pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})
        pq.write_table(pa.table([[1]], pa.schema([field])), f"{name}.parquet")
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(listed_file(table, f"{name}.parquet", [b"\xff" * 16]))
        refused("SELECT count(p) FROM t", f"db/{name}", "may be an imported file")

        table = create(f"hive_{name}", pa.schema({"id": pa.int64(), "p": kind}), "p")
        os.makedirs("p=%FF", exist_ok=True)
        os.rename(f"{name}.parquet", f"p=%FF/{name}.parquet")
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(listed_file(table, f"p=%FF/{name}.parquet", [b"\xff" * 16]))
        refused("SELECT count(p) FROM t", f"db/hive_{name}", "may be an imported file")


def a_rest_catalog_serves_tables_that_began_in_format_version_1():
    reply = {}

    class Catalog(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"defaults": {}, "overrides": {}} if "/config" in self.path else reply).encode())

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Catalog)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    path = f"db.t#catalog=http://127.0.0.1:{server.server_port}"
    rows = pa.table({"n": [1, 2], "p": [0, 1]})
    table = create("t", rows.schema, "p", **{"format-version": "1"})
    table.update_spec().remove_field("p").commit()
    table.append(rows)
    id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(id, "audit").create_tag(id, "first").commit()
    table.append(rows)
    reply["metadata"] = metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    reply["metadata-location"] = table.metadata_location
    for reference, total in [("main", 6), ("audit", 3), ("first", 3)]:
        check("SELECT sum(n) FROM t", f"{path}&snapshot={reference}", [(total,)])

    for snapshot in metadata["snapshots"]:
        snapshot.pop("sequence-number", None)
    reply["metadata"] = {**metadata, "format-version": 3, "next-row-id": 0, "last-sequence-number": 0}
    check("SELECT sum(n) FROM t", path, [(6,)])
    reply["metadata"] = metadata
    for schema in [metadata["schema"], *metadata["schemas"]]:
        schema["fields"].pop()
    check("SELECT sum(n) FROM t", path, [(6,)])
    check("SELECT sum(n) FROM t", f"{path}&snapshot=audit", [(3,)])


def a_rest_catalog_is_asked_for_the_exact_name():
    names = ["db.t", "db.t?old", "db.t#2", "db.%74", "db.a b", "db.a+b", "db.a/b", "db.a\\b", "d b.år", "db.a?.t"]
    tables = {}

    class Catalog(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            reply = {"defaults": {}, "overrides": {}}
            if "/config" not in self.path:
                # Iceberg's own server takes a plus for a space.
                namespace, _, name = map(urllib.parse.unquote_plus, urllib.parse.urlsplit(self.path).path.split("/")[3:])
                location = tables[".".join([*namespace.split("\x1f"), name])].metadata_location
                reply = {"metadata-location": location, "metadata": json.loads(Path(location.removeprefix("file://")).read_text())}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Catalog)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for number, name in enumerate(names):
        rows = pa.table({"n": [number]})
        tables[name] = create(f"t{number}", rows.schema)
        tables[name].append(rows)
        check("SELECT max(n) FROM t", f"{name}#catalog=http://127.0.0.1:{server.server_port}", [(number,)])


def a_delta_partition_of_escaped_bytes_is_refused():
    os.mkdir("t")
    pq.write_table(pa.table({"n": [1]}), "t/a.parquet")
    fields = [("n", "long", {}), ("p", "binary", {})]
    write_delta_log(fields, {"a.parquet": {"p": "a\x01"}}, ["p"])
    check("SELECT max(p) FROM t", "t", [(b"a\x01",)])
    # This is what deltalake logs for b"a\x01".
    write_delta_log(fields, {"a.parquet": {"p": r"\u0061\u0001"}}, ["p"])
    check(COUNT, "t", [(1,)])
    for sql in ["SELECT max(p) FROM t", f"{COUNT} WHERE p = X'6101'"]:
        refused(sql, "t", "the bytes that it escapes")


# pyarrow writes no bounds for a row group whose least or greatest value is this long.
LONG_WORDS = pa.table({"word": ["a" * 5000, "b", "m", "n", "y", "z" * 5000]})


def check_long_words(path):
    check(f"{COUNT} WHERE word > 'x'", path, [(2,)])
    check(f"{COUNT} WHERE word < 'c'", path, [(2,)])


def long_strings_are_not_pruned_from_an_iceberg_table():
    for rows_per_group in [2, 6]:
        create(f"t{rows_per_group}", LONG_WORDS.schema, **{"write.parquet.row-group-limit": rows_per_group}).append(LONG_WORDS)
        check_long_words(f"db/t{rows_per_group}")


def long_strings_are_not_pruned_from_a_delta_table():
    for path, name in [("spark", "part-00000-a.parquet"), ("arrow", "part-0.parquet")]:
        os.mkdir(path)
        pq.write_table(LONG_WORDS, f"{path}/{name}", row_group_size=2)
        deltalake.convert_to_deltalake(path)
        check_long_words(path)
    # This file's name is enough, once the log no longer shows the conversion.
    deltalake.DeltaTable("arrow").create_checkpoint()
    os.remove(f"arrow/_delta_log/{0:020}.json")
    check_long_words("arrow")


def the_inexact_bounds_of_older_delta_writers_prune_no_rows():
    os.mkdir("t")
    word = "a" * 31 + "\U0001F600z"
    at = pa.array([datetime.datetime(1850, 1, 1)], pa.timestamp("us", "UTC"))
    pq.write_table(pa.table({"east": at, "west": at, "word": [word]}), "t/part-00000-a.parquet")
    write_delta_log([("east", "timestamp", {}), ("west", "timestamp", {}), ("word", "string", {})], {"part-00000-a.parquet": {}})
    # The true offsets are +00:53:28 and -07:52:58.
    instants = {"east": "1850-01-01T00:53:28.000+00:53", "west": "1849-12-31T16:07:02.000-07:52"}
    bounds = {"minValues": {**instants, "word": word[:32]}, "maxValues": {**instants, "word": word[:31] + "?\uFFFD"}}
    log = Path(f"t/_delta_log/{0:020}.json")
    actions = [json.loads(line) for line in log.read_text().splitlines()]
    actions[-1]["add"]["stats"] = json.dumps({"numRecords": 1, **bounds})
    log.write_text("\n".join(map(json.dumps, actions)))
    for condition in ["east = '1850-01-01 00:00:00'", "west = '1850-01-01 00:00:00'", f"word = '{word}'"]:
        check(f"{COUNT} WHERE {condition}", "t", [(1,)])
    for condition in ["east > '1850-01-01 00:02:00'", "word > 'b'"]:
        assert run(f"{COUNT} WHERE {condition}", "t")[1]["pruned"]["files"] == 1, condition


def false_statistics_in_a_log_lose_no_rows():
    """Each table has a sound file, and one whose logged bounds and count of NULLs hide two rows."""
    hidden, sound = pa.table({"n": [1, 90, None], "w": ["a", "z", None]}), pa.table({"n": [2], "w": ["b"]})
    for rows in hidden, sound:
        deltalake.write_deltalake("t", rows, mode="append")
    log = Path(f"t/_delta_log/{0:020}.json")
    actions = [json.loads(line) for line in log.read_text().splitlines()]
    bounds = {"n": 1, "w": "a"}
    for add in (action["add"] for action in actions if "add" in action):
        add["stats"] = json.dumps({"numRecords": 3, "minValues": bounds, "maxValues": bounds, "nullCount": {"n": 0, "w": 0}})
    log.write_text("\n".join(map(json.dumps, actions)))

    table = create("t", sound.schema)
    table.append(sound)
    fields = [field.with_metadata({"PARQUET:field_id": str(number)}) for number, field in enumerate(hidden.schema, 1)]
    os.makedirs("db/t/data", exist_ok=True)
    pq.write_table(hidden.cast(pa.schema(fields)), "db/t/data/hidden.parquet")
    bounds = {1: (1).to_bytes(8, "little"), 2: b"a"}
    file = listed_file(table, "db/t/data/hidden.parquet", [], lower_bounds=bounds, upper_bounds=bounds, null_value_counts={1: 0, 2: 0})
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)

    for path, more in ("t", "#"), ("db.t#catalog=sqlite:catalog.db", "&"):
        for condition in "n = 90", "w > 'x'", "n IS NULL":
            found, report = run(f"{COUNT} WHERE {condition}", path)
            assert found == [(1,)] and report["pruned"]["files"] == 1, (path, condition, found, report)
        check(f"{COUNT} WHERE n = 90", f"{path}{more}statistics=trust", [(0,)])
        assert run(f"{COUNT} WHERE n = 90", f"{path}{more}statistics=ignore")[1]["pruned"]["files"] == 0

    shutil.copytree("t", "original")
    for change, wanted in [
        ("DELETE FROM t WHERE n = 90", 3),
        ("UPDATE t SET n = 50 WHERE n = 90", 53),
        ("MERGE INTO t USING (SELECT 90 AS n) s ON t.n = s.n AND t.n > 80 WHEN MATCHED THEN UPDATE SET n = 60", 63),
    ]:
        shutil.rmtree("t")
        shutil.copytree("original", "t")
        harness.tidewater("run", change, "--table", "t=t")
        check("SELECT sum(n) FROM t", "t", [(wanted,)])


def a_delta_log_with_an_empty_commit_is_refused():
    for n in [1, 2, 4]:
        deltalake.write_deltalake("t", pa.table({"n": [n]}), mode="append")
    commit = Path(f"t/_delta_log/{1:020}.json")
    commit.write_text("")
    refused(COUNT, "t", "commit 1 is empty")
    check("SELECT sum(n) FROM t", "t#version=0", [(1,)])
    commit.write_text('{"commitInfo":{}}')
    check("SELECT sum(n) FROM t", "t", [(5,)])


def an_ambiguous_name_in_a_delta_table_fails_only_the_queries_that_use_it():
    deltalake.write_deltalake("t", pa.table({"a.b": [1], "a": [{"b": 2, "c": 3}], "n": [4]}))
    check("SELECT sum(n), sum(a.c) FROM t WHERE n > 0", "t", [(4, 3)])
    for sql in ["SELECT sum(a.b) FROM t", f"{COUNT} WHERE a.b = 1", f"{COUNT} WHERE a.b = 2", "SELECT * FROM t"]:
        refused(sql, "t", "both a field of a struct and a column")


def an_imported_iceberg_file_keeps_the_nulls_of_its_partition_column():
    rows = pa.table({"p": [1, None], "n": [1, 2]})
    pq.write_table(rows, "a.parquet")
    create("t", rows.schema, "p").add_files([os.path.abspath("a.parquet")])
    check("SELECT p, sum(n) FROM t GROUP BY p", "db/t", [(1, 1), (None, 2)])
    check("SELECT sum(n) FROM t WHERE p IS NULL", "db/t", [(2,)])
    check("SELECT sum(n) FROM t WHERE p = 1", "db/t", [(1,)])


def long_strings_are_found_whatever_the_log_says_of_a_conversion():
    first = Path(f"t/_delta_log/{0:020}.json")
    os.mkdir("t")
    pq.write_table(LONG_WORDS, "t/part-00000-a.parquet", row_group_size=2)
    deltalake.convert_to_deltalake("t")
    conversion = first.read_text()
    # The first is what deltalake 0.22 writes.
    for operation in ["CREATE TABLE", "CLONE"]:
        first.write_text(conversion.replace('"CONVERT"', f'"{operation}"'))
        check_long_words("t")
    deltalake.DeltaTable("t").create_checkpoint()
    first.unlink()
    check_long_words("t")

    # Strings still prune the files of a table that was not converted, and those that are younger than their table.
    def pruned():
        return run(f"{COUNT} WHERE word > 'x'", "plain")[1]["pruned"]["files"]

    for word in ["a", "z"]:
        deltalake.write_deltalake("plain", pa.table({"word": [word]}), mode="append")
    assert pruned() == 1
    first = Path(f"plain/_delta_log/{0:020}.json")
    created = deltalake.DeltaTable("plain").metadata().created_time
    first.write_text(first.read_text().replace(f'"createdTime":{created}', f'"createdTime":{created - 2 * 86_400_000}'))
    deltalake.DeltaTable("plain").create_checkpoint()
    first.unlink()
    assert pruned() == 1


def long_strings_are_not_pruned_from_a_file_of_another_iceberg_table():
    path = os.path.abspath(f"00000-1-{uuid.uuid4()}-0-00001.parquet")
    pq.write_table(LONG_WORDS, path, row_group_size=2)
    create("t", LONG_WORDS.schema).add_files([path])
    check_long_words("db/t")


def an_imported_iceberg_file_keeps_the_values_that_its_bounds_omit():
    for name, values, rows_per_group in [("nan", [1.0, float("nan")], 2), ("word", ["a", "z" * 5000], 1), ("bytes", [b"a", b"z" * 5000], 1)]:
        rows = pa.table({"p": values})
        pq.write_table(rows, f"{name}.parquet", row_group_size=rows_per_group)
        create(name, rows.schema, "p").add_files([os.path.abspath(f"{name}.parquet")])
        check("SELECT count(*) FROM t GROUP BY p", f"db/{name}", [(1,), (1,)])
    check(f"{COUNT} WHERE p > 'x'", "db/word", [(1,)])
    rows = pa.table({"p": ["a", "a"]})
    pq.write_table(rows, "plain.parquet", row_group_size=1)
    create("plain", rows.schema, "p").add_files([os.path.abspath("plain.parquet")])
    assert run(f"{COUNT} WHERE p > 'x'", "db/plain")[1]["pruned"]["files"] == 1


def a_delta_char_is_padded_as_in_spark():
    """The expected answers are those of Spark 4.1."""
    os.mkdir("t")
    codes = ["a", "a  ", "é😀", "long", None]
    rows = {"n": range(5), "c": codes, "d": ["a"] * 5, "s": ["a"] * 5, "st": [{"y": "b", "x": code} for code in codes]}
    for name in ["a.parquet", "b.parquet"]:
        pq.write_table(pa.table(rows), f"t/{name}")
    struct = {"type": "struct", "fields": [{"name": name, "type": "string", "nullable": True, "metadata": {}} for name in "yx"]}

    def declare(of_struct):
        types = [("c", "string", "char(3)"), ("d", "string", "char(5)"), ("s", "string", "varchar(3)"), ("p", "string", "char(2)")]
        fields = [(name, kind, {"__CHAR_VARCHAR_TYPE_STRING": text}) for name, kind, text in [*types, ("st", struct, of_struct)]]
        write_delta_log([("n", "long", {}), *fields], {"a.parquet": {"p": "p"}, "b.parquet": {"p": "p "}}, ["p"])

    declare("struct<y:varchar(2),x:char(3)>")
    grouped = "SELECT c, st.x, st.y, p, count(*) FROM {} GROUP BY ALL"
    groups = [(code, code, "b", "p ", count) for code, count in [("a  ", 4), ("é😀 ", 2), ("long", 2), (None, 2)]]
    check(grouped.format("t"), "t", groups)
    harness.tidewater("run", 'SELECT c, st.x AS "st.x", st.y AS "st.y", p FROM t', "--table", "t=t", "--save", "stored")
    check(grouped.format("stored"), "t", groups)
    # `table put` takes no struct, so it gets a copy of the table without one.
    log = Path(shutil.copytree("t", "flat"), f"_delta_log/{0:020}.json")
    actions = list(map(json.loads, log.read_text().splitlines()))
    schema = json.loads(actions[1]["metaData"]["schemaString"])
    actions[1]["metaData"]["schemaString"] = json.dumps({**schema, "fields": [it for it in schema["fields"] if it["name"] != "st"]})
    log.write_text("\n".join(map(json.dumps, actions)))
    harness.tidewater("table", "put", "flat", "flat")
    check("SELECT c, p, count(*) FROM flat GROUP BY ALL", "t", [(c, p, count) for c, _, _, p, count in groups])
    for condition in [
        "c = 'a'", "'a     ' = c", "c <= 'a'", "c IN ('a', 'b')", "c IN (lower('A    '), 'b')", "c = d", "c IN (d, p)", "c <=> 'a'",
        "CASE c WHEN s THEN false WHEN 'a' THEN true END", "p = 'p' AND c = 'a  '", "st.x = 'a  '", "c LIKE 'a  '",
    ]:
        check(f"{COUNT} WHERE {condition}", "t", [(4,)])
    for condition in ["c = s", "c LIKE 'a'", "upper(c) = 'A'", "st.x = 'a'", "c BETWEEN 'a' AND 'a'", "c IN ('a', NULL)"]:
        check(f"{COUNT} WHERE {condition}", "t", [(0,)])
    check("WITH w AS (SELECT c AS k FROM t) SELECT k, count(*) FROM w GROUP BY ROLLUP (k) HAVING k = 'a'", "t", [("a  ", 4)])
    check("SELECT count(*) FROM t JOIN (SELECT d AS c FROM t) USING (c)", "t", [(40,)])
    check("SELECT count(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.d = a.c)", "t", [(4,)])

    # The alias of a constant is a STRING column, except in a GROUP BY without grouping sets.
    aliased = "SELECT 'a' AS z, {} FROM (SELECT * FROM t WHERE n IN (0, 3) AND p = 'p') {}".format
    for test in ["c = z", "(z) <=> c", "c = lower(z)", "c IN (z, 'long ')", "CASE c WHEN z THEN true ELSE false END"]:
        check(aliased(f"CAST({test} AS INT)", ""), "t", [("a", 0)] * 4)
        check(aliased("c", f"GROUP BY c HAVING {test}"), "t", [])
        check(aliased("c", f"QUALIFY {test} AND rank() OVER (ORDER BY n) > 0"), "t", [])
        check(aliased("n", f"ORDER BY {test}, n LIMIT 1"), "t", [("a", 0)])
        check(aliased("count(*)", f"GROUP BY ROLLUP (({test}))"), "t", [("a", 4)] * 2)
        refused(aliased("c", f"WHERE {test}"), "t", "alias of a constant")
    check(aliased("count(*)", "GROUP BY c = z"), "t", [("a", 2)] * 2)
    check(aliased("CASE c WHEN z THEN 'alias' WHEN 'a' THEN z END", "WHERE s = z AND c = 'a'"), "t", [("a", "a")] * 2)
    # Here Spark finds no row, because it takes the written 'a' for z. See journal/bugs/char-beside-an-alias.md.
    check(aliased("c AS k", "GROUP BY c HAVING k = 'a' AND z = 'a'"), "t", [("a", "a  ")])

    declare("struct<y:string,renamed:char(3)>")
    check(grouped.format("t"), "t", groups)
    declare("struct<renamed:char(3),y:string>")
    refused("SELECT max(st.x) FROM t", "t", "may be a CHAR")
    check("SELECT count(DISTINCT c), max(st.y) FROM t", "t", [(3, "b")])


def a_delta_partition_may_have_a_year_with_a_sign():
    os.mkdir("t")
    pq.write_table(pa.table({"n": [1]}), "t/a.parquet")

    def write(kind, value):
        write_delta_log([("n", "long", {}), ("p", kind, {})], {"a.parquet": {"p": value}}, ["p"])

    for value, days in [("+10000-01-01", 2932897), ("+10000-03-01", 2932957), ("-0001-11-28", -719562)]:
        write("date", value)
        check("SELECT max(datediff(p, DATE '1970-01-01')) FROM t WHERE p <> DATE '2027-01-01'", "t", [(days,)])
    write("timestamp", "+10000-01-01T00:00:01.000000Z")
    check("SELECT max(unix_timestamp(p)) FROM t", "t", [(2932897 * 86400 + 1,)])
    for value in ["+10100-02-29", "+99999999-01-01"]:
        write("date", value)
        refused("SELECT max(p) FROM t", "t", "is not of type", 1)


def an_iceberg_folder_is_read_only_at_a_version_that_was_committed():
    row = pa.table({"n": [1]})
    table = create("t", row.schema)
    table.append(row)
    committed, database = Path(table.metadata_location.removeprefix("file://")), Path("catalog.db").read_bytes()
    table.append(row)
    uncommitted = Path(table.metadata_location.removeprefix("file://"))
    Path("catalog.db").write_bytes(database)
    refused(COUNT, "db/t", "newer than its last known commit")
    check(COUNT, "db.t#catalog=sqlite:catalog.db", [(1,)])
    os.remove("catalog.db")
    refused(COUNT, "db/t", "has no version-hint.text")
    check(COUNT, committed, [(1,)])

    hint = committed.with_name("version-hint.text")
    for text in uncommitted.name, uncommitted.name.split(".")[0], f"{int(uncommitted.name[:5])}\n":
        hint.write_text(text)
        check(COUNT, "db/t", [(2,)])
    for text in "", "9":
        hint.write_text(text)
        refused(COUNT, "db/t", "does not name one of its metadata files")
    # A table that is dropped and created again counts from zero, and leaves the old hint behind.
    hint.write_text(uncommitted.name)
    later = {**json.loads(uncommitted.read_text()), "table-uuid": "1571effb-facd-42a3-90e9-0af522e9b6c2"}
    later["last-updated-ms"] += 1
    for version in 0, 1:
        recreated = hint.with_name(f"{version:05}{uncommitted.name[5:]}")
        recreated.write_text(json.dumps(later))
        refused(COUNT, "db/t", "newer than its last known commit")
        recreated.write_text("")
        check(COUNT, "db/t", [(2,)])
        recreated.unlink()
    # A writer of Hadoop's catalog may die between its commit and its hint.
    committed.rename(hint.with_name("v1.metadata.json"))
    uncommitted.rename(hint.with_name("v2.metadata.json"))
    hint.write_text("1")
    check(COUNT, "db/t", [(2,)])


def iceberg_types_and_transforms_that_a_query_does_not_use_are_ignored():
    rows = pa.table({"n": [1, 2], "p": [0, 1]})
    table = create("t", rows.schema, "p")
    table.append(rows)
    metadata = json.loads(Path(table.metadata_location.removeprefix("file://")).read_text())
    kinds = {"note": "unknown", "place": "geometry(srid:4326)", "area": "geography"}
    metadata["schemas"][0]["fields"] += [{"id": 3 + at, "name": name, "required": False, "type": kinds[name]} for at, name in enumerate(kinds)]
    field = metadata["partition-specs"][-1]["fields"][0]
    field.update({"transform": "zorder", "source-ids": [field.pop("source-id"), 1]})
    Path("v3.metadata.json").write_text(json.dumps({**metadata, "format-version": 3, "next-row-id": 0, "last-column-id": 5}))
    check("SELECT sum(n), count(note) FROM t WHERE p = 1", "v3.metadata.json", [(2, 0)])
    refused("SELECT count(place) FROM t", "v3.metadata.json", "place")


def a_rest_catalog_is_retried_while_it_is_unavailable():
    table = create("t", pa.schema([("n", pa.int64())]))
    loaded = {"metadata-location": table.metadata_location, "metadata": json.loads(table.metadata.model_dump_json())}
    statuses = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if status := statuses.pop(0):
                error = {"error": {"message": "no", "type": "Busy", "code": status}}
                body = error if status != 200 else {"defaults": {}, "overrides": {}} if "/config" in self.path else loaded
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    path = f"db.t#catalog=http://127.0.0.1:{server.server_port}"
    statuses += [429, None, 200, 503, 200, 200]
    check(COUNT, path, [(0,)])
    statuses += [403, 200, 200]
    refused(COUNT, path, "403", code=2)


def a_delta_column_with_a_collation_is_read_only_under_a_stated_type():
    os.mkdir("t")
    pq.write_table(pa.table({"city": ["Oslo", "OSLO"]}), "t/a.parquet")
    write_delta_log([("city", "string", {"__COLLATIONS": {"city": "spark.UTF8_LCASE"}})], {"a.parquet": {}})
    check(COUNT, "t", [(2,)])
    refused("SELECT count(DISTINCT city) FROM t", "t", "collation UTF8_LCASE")
    check("SELECT count(DISTINCT city) FROM t", "t#types=city:VARCHAR", [(2,)])


def a_delta_table_is_refused_before_the_job_and_only_for_features_that_it_uses():
    pq.write_table(pa.table({"n": [1], "p": [1]}), "in.parquet")

    def write(features, *flags, column={}, properties={}, domain=None):
        shutil.rmtree("t", ignore_errors=True)
        os.mkdir("t")
        shutil.copy("in.parquet", "t/a.parquet")
        write_delta_log([("n", "long", column), ("p", "long", {})], {"a.parquet": {} if domain else {"p": "1"}}, [] if domain else ["p"], **properties)
        log = Path(f"t/_delta_log/{0:020}.json")
        protocol = {"minWriterVersion": features} if isinstance(features, int) else {"minWriterVersion": 7, "writerFeatures": features}
        actions = [{"protocol": {"minReaderVersion": 1, **protocol}}] + [{"domainMetadata": domain}] * bool(domain)
        log.write_text("\n".join([*map(json.dumps, actions), *log.read_text().splitlines()[1:]]))
        words = ["run", "SELECT max(n) AS n, p FROM s GROUP BY p", "--table", "s=in.parquet", "--output", "t", *flags]
        done = subprocess.run([harness.BINARY, *words], capture_output=True, text=True, timeout=harness.HANG_TIMEOUT_S)
        if done.returncode == 0:
            assert "protocol" not in log.with_name(f"{1:020}.json").read_text()
            check(COUNT, "t", [(1 if flags else 2,)])
            return "written"
        assert done.returncode == 2 and "Job " not in done.stderr, done
        return done.stderr

    for features in 3, 4, ["checkConstraints", "generatedColumns", "identityColumns", "allowColumnDefaults"]:
        assert write(features) == write(features, "--replace-partitions") == "written", features
    assert write(4, properties={"delta.enableChangeDataFeed": "true"}) == "written"
    assert "checkConstraints" in write(4, properties={"delta.constraints.small": "n < 0"})
    assert "generatedColumns" in write(4, column={"delta.generationExpression": "p + 1"})
    assert "identityColumns" in write(["identityColumns"], column={"delta.identity.start": 1})
    assert "invariants" in write(4, column={"delta.invariants": '{"expression": {"expression": "n < 0"}}'})
    clustering = {"domain": "delta.clustering", "configuration": '{"clusteringColumns": [["n"]]}', "removed": False}
    assert "CLUSTER BY" in write(["domainMetadata", "clustering"], domain=clustering)
    assert "racking" in write(["domainMetadata", "rowTracking"], "--replace-partitions", properties={"delta.enableRowTracking": "true"})
