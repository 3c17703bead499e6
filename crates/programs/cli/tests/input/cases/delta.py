"""Delta tables with an unusual schema or log."""

import json
import uuid

import deltalake
import pyarrow as pa
from reading import case, control, expect, expect_none, main, problem, run, write


def delta_log(root, fields, files, partition_by=(), **settings):
    """Writes the first commit of a Delta table. `files` maps each file's name to its partition values."""
    schema = {"type": "struct", "fields": [{"name": name, "type": kind, "nullable": True, "metadata": more} for name, kind, more in fields]}
    actions = [{"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
               {"metaData": {"id": str(uuid.uuid4()), "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(schema),
                             "partitionColumns": list(partition_by), "configuration": settings}}]
    actions += [{"add": {"path": name, "partitionValues": values, "size": (root / name).stat().st_size, "modificationTime": 0, "dataChange": True}}
                for name, values in files.items()]
    write(root / f"_delta_log/{0:020}.json", "".join(json.dumps(action) + "\n" for action in actions))


@case
def a_delta_log_that_lacks_its_first_commits_is_refused(folder):
    """A version of a Delta table that can be rebuilt neither from a checkpoint nor from version 0 is refused.

    See journal/bugs/truncated-delta-log.md.
    """
    root = folder / "t"
    for version in range(7):
        if version == 3:
            deltalake.DeltaTable(root).alter.set_table_properties({"delta.enableChangeDataFeed": "true"})
        else:
            deltalake.write_deltalake(root, pa.table({"n": [1]}), mode="append")
        if version == 5:
            deltalake.DeltaTable(root).create_checkpoint()
    control("SELECT count(*) FROM t", f"{root}#version=4", [(4,)])
    for version in range(2):
        (root / f"_delta_log/{version:020}.json").unlink()
    control("SELECT count(*) FROM t", root, [(6,)])
    earlier = problem("SELECT count(*) FROM t", f"{root}#version=4", [(4,)], may_refuse=True)
    for checkpoint in (root / "_delta_log").glob("*checkpoint*"):
        checkpoint.unlink()
    expect_none(earlier and f"at version 4, {earlier}", problem("SELECT count(*) FROM t", root, [(6,)], may_refuse=True))


@case
def delta_column_mapping_finds_a_column_in_any_case(folder):
    """Turning on column mapping does not change the answer of a Delta table whose files spell a column in different cases.

    See journal/bugs/delta-physical-names-in-any-case.md.
    """
    for mode in ["none", "name"]:
        write(folder / mode / "a.parquet", {"depot": ["Oslo"], "n": [1]})
        write(folder / mode / "b.parquet", {"Depot": ["Oslo"], "N": [10]})
        def mapping(id, name):
            return {"delta.columnMapping.id": id, "delta.columnMapping.physicalName": name} if mode == "name" else {}  # noqa: B023
        delta_log(folder / mode, [("depot", "string", mapping(1, "depot")), ("n", "long", mapping(2, "n"))], {"a.parquet": {}, "b.parquet": {}},
                  **{"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "2"})
    control("SELECT depot, sum(n) FROM t GROUP BY 1", folder / "none", [("Oslo", 11)])
    expect_none(problem("SELECT depot, sum(n) FROM t GROUP BY 1", folder / "name", [("Oslo", 11)]))


@case
def a_delta_timestamp_partition_without_an_offset_follows_the_time_zone(folder):
    """With `--time-zone`, a Delta TIMESTAMP partition value that has no offset is the instant that Spark reads in that zone.

    See journal/bugs/delta-partition-time-without-offset.md.
    """
    for name, value in [("offset", "2027-01-15T22:00:00.000000Z"), ("local", "2027-01-15 23:00:00")]:
        write(folder / name / "a.parquet", {"n": [1]})
        delta_log(folder / name, [("n", "long", {}), ("at", "timestamp", {})], {"a.parquet": {"at": value}}, ["at"])
    by_day = 'SELECT CAST("at" AS DATE), sum(n) FROM t GROUP BY 1'
    control(by_day, folder / "offset", [("2027-01-15", 1)], "--time-zone", "Europe/Oslo")
    expect_none(problem(by_day, folder / "local", [("2027-01-15", 1)], "--time-zone", "Europe/Oslo", may_refuse=True))


@case
def a_delta_partition_time_that_two_writers_could_mean_is_refused(folder):
    """A Delta TIMESTAMP partition value with no offset is refused unless its zone is stated, because no answer is right for every writer.

    See journal/bugs/delta-partition-time-without-offset.md.
    """
    # A session in UTC logs this for 23:00 in Oslo, and a session in Oslo for 22:00 there.
    write(folder / "t/a.parquet", {"n": [1]})
    delta_log(folder / "t", [("n", "long", {}), ("at", "timestamp", {})], {"a.parquet": {"at": "2027-01-15 22:00:00"}}, ["at"])
    by_hour, in_oslo = 'SELECT hour("at"), sum(n) FROM t GROUP BY 1', ("--time-zone", "Europe/Oslo")
    done = run(by_hour, folder / "t", *in_oslo)
    expect(done.returncode == 2 and '"at" has timestamps with no offset' in done.stderr and not done.stdout, str(done))
    expect_none(problem(by_hour, f"{folder}/t#writer_zone=UTC", [(22, 1)], "--time-zone", "UTC"), problem("SELECT sum(n) FROM t", folder / "t", [(1,)], *in_oslo))


@case
def a_char_of_a_delta_table_is_one_group_with_and_without_padding(folder):
    """The rows of a `CHAR(3)` that Spark has stored as `a` and as `a  ` are one group, as they are in Spark.

    Promise 1.1.

    Cause: Spark pads such a column when it reads it, and Tidewater read it as it is stored.

    Fix: pad the column, and whatever it is compared with. See journal/bugs/delta-char-padding.md.
    """
    schema = pa.schema([pa.field("code", pa.string(), metadata={"__CHAR_VARCHAR_TYPE_STRING": "char(3)"})])
    deltalake.write_deltalake(root := folder / "t", pa.table({"code": ["a", "a  "]}, schema))
    if "char(3)" not in (root / f"_delta_log/{0:020}.json").read_text():
        raise RuntimeError("the table does not declare a CHAR")
    control("SELECT count(*) FROM t GROUP BY rtrim(code)", root, [(2,)])
    expect_none(problem("SELECT count(*) FROM t GROUP BY code", root, [(2,)]))


@case
def a_renamed_char_field_of_a_delta_table_is_read(folder):
    """A field that was declared as `x CHAR(3)`, and has been renamed to `z`, is still padded, as it is in Spark.

    Promise 1.1.

    Cause: the struct's declared type keeps the old name, so the field is refused.

    Fix: see journal/bugs/renamed-char-field.md.
    """
    declared = {"__CHAR_VARCHAR_TYPE_STRING": "struct<x:char(3)>"}
    schema = pa.schema([pa.field("st", pa.struct({"z": pa.string()}), metadata=declared)])
    deltalake.write_deltalake(root := folder / "t", pa.table({"st": [{"z": "a"}, {"z": "a  "}]}, schema))
    control("SELECT count(*) FROM t", root, [(2,)])
    expect_none(problem("SELECT count(*) FROM t GROUP BY st.z", root, [(2,)]))


@case
def the_alias_of_a_constant_is_not_padded_beside_a_char(folder):
    """To Spark, an alias in the select list is a `STRING` column, which is compared with the padded `CHAR` as it is.

    Promise 1.1.

    Cause: the binder replaces an alias by its expression before it pads the comparison.

    Fix: see journal/bugs/char-beside-an-alias.md.
    """
    schema = pa.schema([pa.field("code", pa.string(), metadata={"__CHAR_VARCHAR_TYPE_STRING": "char(3)"})])
    deltalake.write_deltalake(root := folder / "t", pa.table({"code": ["a"]}, schema))
    control("SELECT 'a' AS z, code = 'a' FROM t", root, [("a", "true")])
    expect_none(problem("SELECT 'a' AS z, code = z FROM t", root, [("a", "false")]))


if __name__ == "__main__":
    main()
