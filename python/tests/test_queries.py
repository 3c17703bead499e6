"""Tests results and errors, on files and on a cluster."""

import datetime
import decimal
import enum
import os
import signal
import socket
import subprocess
import sys
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tidewater_engine as tw

FARES = "-- Fares by city\nSELECT city, sum(fare)::BIGINT AS fares FROM trips GROUP BY city ORDER BY fares DESC"
EXPECTED = {"city": ["Oslo", "Bergen"], "fares": [15, 7]}


@pytest.mark.parametrize(("zone", "shown"), [("+05:30", "UTC"), ("-13:00", "UTC"), ("+05:00", "Etc/GMT-5"), ("Asia/Kolkata", "Asia/Kolkata")])
def test_polars_gets_the_instants_of_any_zone(zone, shown):
    sql = "SELECT t, [{'t': t}, NULL] AS list, map('k', t) AS map FROM (SELECT TIMESTAMPTZ '2027-01-31 10:00:00Z' AS t)"
    frame = tw.sql(sql, time_zone=zone).to_polars()
    instant = datetime.datetime(2027, 1, 31, 10, tzinfo=datetime.timezone.utc)
    assert frame.row(0)[:2] == (instant, [{"t": instant}, None])
    assert frame.schema["t"].time_zone == shown


def test_a_result_converts_to_arrow_pandas_and_polars(trips):
    result = tw.sql(FARES, tables=trips)
    assert result.to_arrow().to_pydict() == EXPECTED
    assert result.to_pandas().to_dict("list") == EXPECTED
    assert result.to_polars().to_dict(as_series=False) == EXPECTED
    assert pa.table(result).to_pydict() == EXPECTED
    assert (len(result), result.report["input"]["rows"]) == (2, 3)


def test_types_and_nulls_survive(tmp_path):
    table = pa.table({
        "id": [1, 2],
        "text": ["", None],
        "price": pa.array([decimal.Decimal("12.34"), None], pa.decimal128(12, 2)),
        "day": [datetime.date(2027, 1, 1), None],
        "moment": pa.array([1, None], pa.timestamp("us", "UTC")),
        "flag": [True, None],
    })
    pq.write_table(table, tmp_path / "t.parquet")
    for query in ["SELECT DISTINCT * FROM t ORDER BY id", "SELECT * FROM t ORDER BY id"]:
        result = tw.sql(query, {"t": tmp_path / "t.parquet"}, workers=1)
        assert result.to_arrow().to_pylist() == table.to_pylist()


@pytest.mark.parametrize("options", [{}, {"date_as_object": False}])
def test_pandas_keeps_large_integers_beside_a_null(options):
    ids = [2**60 + 1, 2**60 + 2]
    query = f"SELECT id, 1::BIGINT AS one FROM (VALUES ({ids[0]}), ({ids[1]}), (NULL)) v(id) ORDER BY id"
    frame = tw.sql(query).to_pandas(**options)
    assert frame["id"].dropna().tolist() == ids
    assert list(map(str, frame.dtypes)) == ["Int64", "int64"]


def test_a_result_of_many_batches_keeps_its_order(cluster, numbers):
    result = tw.connect(cluster.path).sql("SELECT DISTINCT n FROM numbers ORDER BY n", numbers)
    assert result.to_arrow()["n"].to_pylist() == list(range(300_000))


def test_results_that_are_kept_hold_no_descriptors(cluster, numbers):
    connection = tw.connect(cluster.path)
    before = len(os.listdir("/proc/self/fd"))
    kept = [connection.sql(query, numbers).to_arrow() for query in ["SELECT 7 AS n", "SELECT DISTINCT n FROM numbers"]]
    assert len(os.listdir("/proc/self/fd")) <= before
    assert [max(table["n"].to_pylist()) for table in kept] == [7, 299_999]


def test_an_empty_result_has_its_columns(cluster, trips):
    result = tw.connect(cluster.path).sql("SELECT DISTINCT city FROM trips WHERE fare < 0", trips)
    assert result.to_arrow().to_pydict() == {"city": []}


def test_a_script_gives_its_last_result(trips):
    explain = f"EXPLAIN {FARES}"
    assert tw.sql(f"SELECT 1; {explain}; SELECT 2 AS two", trips).to_arrow().to_pydict() == {"two": [2]}
    plan = tw.sql(f"SELECT 1; {explain}", trips)
    assert str(plan).startswith("Input: ") and plan.to_arrow()["plan"].to_pylist() == [str(plan)]


@pytest.mark.parametrize("options", [{"save": False}, {"output": False}, {"save": None}])
def test_a_destination_that_is_switched_off_leaves_the_rows(options):
    assert tw.sql("SELECT 2 AS two", **options).to_arrow().to_pydict() == {"two": [2]}


def test_a_result_can_be_written_in_partitions(trips, tmp_path):
    result = tw.sql(FARES, trips, output=tmp_path / "out", partition_by=["city"], replace_partitions=False)
    assert (len(result), result.report["output"]["rows"]) == (0, 2)
    assert pq.read_table(tmp_path / "out/city=Oslo")["fares"].to_pylist() == [15]


def test_a_script_whose_result_is_written_has_no_rows(cluster, trips, tmp_path):
    connection = tw.connect(cluster.path)
    for options in [{"save": "after_a_query"}, {"output": tmp_path / "out"}]:
        assert str(connection.sql(f"SELECT 1; EXPLAIN {FARES}", trips, **options)).startswith("Input: ")
        result = connection.sql(f"SELECT 1; {FARES}", trips, **options)
        assert (len(result), result.report["output"]["rows"]) == (0, 2)


def test_a_plan_is_that_of_the_last_result_and_is_whole(cluster, trips, tmp_path):
    connection = tw.connect(cluster.path)
    for options in [{"save": "after_a_plan"}, {"output": tmp_path / "out"}]:
        assert str(connection.sql(f"EXPLAIN {FARES}; {FARES}", trips, **options)) == "Result(rows=0, columns=[])"
    assert str(connection.sql(f"EXPLAIN {FARES}; EXPLAIN {FARES}", trips)).count("Input: ") == 1
    analyzed = str(connection.sql(f"EXPLAIN ANALYZE {FARES}", trips))
    assert analyzed.startswith("Input: ") and "succeeded in" in analyzed


def test_a_cluster_saves_a_table_once_for_each_request(cluster, trips):
    connection = tw.connect([worker["address"] for worker in cluster.workers()], credentials=cluster.path / "local-keys")
    first, second = (connection.sql(FARES, trips, save="totals", request_id="totals-1") for _ in range(2))
    assert first.report["id"] == second.report["id"]
    connection.sql("INSERT INTO totals VALUES ('Molde', 1)")
    assert connection.sql("SELECT count(*) AS n FROM totals").to_arrow().to_pydict() == {"n": [3]}


@pytest.mark.parametrize(
    "query, options, error, text",
    [
        ("SELECT town FROM trips", {}, tw.InvalidQueryError, "town"),
        (FARES, {"memory": "plenty"}, tw.InvalidQueryError, "plenty"),
        (FARES, {"colour": "red"}, tw.InvalidQueryError, "colour"),
        ("SELECT sum(CAST(city AS INT)) FROM trips", {}, tw.DataError, "Oslo|Bergen"),
    ],
)
def test_a_mistake_is_not_retryable(trips, query, options, error, text):
    with pytest.raises(error, match=text) as raised:
        tw.sql(query, trips, **options)
    assert not raised.value.retryable


@pytest.mark.parametrize("query, tables", [("SELECT '\udc80'", {}), ("SELECT 1", {"t": "a\0b"})])
def test_text_that_cannot_be_passed_to_the_command_is_invalid(query, tables):
    with pytest.raises(tw.InvalidQueryError):
        tw.sql(query, tables)


def test_a_command_that_cannot_be_started_is_refused(monkeypatch, tmp_path):
    with pytest.raises(tw.RefusedError, match="could not be started"):
        tw.sql("SELECT 1", {"t": "x" * (4 << 20)})
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "absent"))
    with pytest.raises(tw.RefusedError, match="absent"):
        tw.sql("SELECT 1")


def test_a_failure_raises_even_if_the_exit_code_is_lost(trips):
    previous = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert tw.sql(FARES, trips).to_arrow().to_pydict() == EXPECTED
        with pytest.raises(tw.DataError):
            tw.sql("SELECT sum(CAST(city AS INT)) FROM trips", trips)
        with pytest.raises(tw.InvalidQueryError, match="plenty"):
            tw.sql(FARES, trips, memory="plenty")
    finally:
        signal.signal(signal.SIGCHLD, previous)


@pytest.mark.parametrize("closed", [1, 3])
def test_a_query_ends_in_a_process_whose_standard_streams_are_closed(closed):
    program = f"import os, tidewater_engine as tw; os.closerange(0, {closed}); assert len(tw.sql('SELECT 1', progress=False)) == 1"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)


def test_a_script_that_fails_after_a_write_says_so_and_is_not_retryable(cluster, trips):
    connection = tw.connect(cluster.path)
    tables = {**trips, "unreachable": "n.t#catalog=http://127.0.0.1:1"}
    insert = "INSERT INTO halfway SELECT city, rider, max(fare) FROM trips GROUP BY 1, 2"
    for first in ["SELECT 1", "CREATE TABLE halfway AS SELECT * FROM trips", insert, "DROP TABLE halfway"]:
        with pytest.raises(tw.FaultError) as raised:
            connection.sql(f"{first}; SELECT count(*) FROM unreachable", tables)
        assert ("have changed a table" in str(raised.value)) == (first != "SELECT 1")
        assert raised.value.retryable == (first == "SELECT 1")


@pytest.mark.parametrize(
    "call",
    [
        lambda: tw.sql(None),
        lambda: tw.sql("SELECT 1", {"t": ["a.csv", "b.csv"]}),
        lambda: tw.sql("SELECT 1", {"a=b": "t.csv"}),
        lambda: tw.sql("SELECT 1", output=b"o"),
        lambda: tw.connect([7440]),
    ],
)
def test_an_argument_of_the_wrong_type_is_an_invalid_query(call, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(tw.InvalidQueryError):
        call()


def test_an_unreachable_cluster_is_retryable():
    with socket.socket() as closed, pytest.raises(tw.OutcomeUnknownError, match="no majority") as raised:
        closed.bind(("127.0.0.1", 0))
        tw.connect("%s:%d" % closed.getsockname(), leader_timeout="1s")
    assert raised.value.retryable


def test_a_cluster_of_another_version_is_refused():
    def answer(server):
        peer, _ = server.accept()
        with peer:
            peer.sendall(b"TIDEWR" + bytes([200, 200]) + bytes(1))
            while peer.recv(1024):
                pass

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=answer, args=[server], daemon=True).start()
        with pytest.raises(tw.IncompatibleClusterError, match="version 200") as raised:
            tw.connect("%s:%d" % server.getsockname())
    assert not raised.value.retryable


def test_a_query_has_its_own_priority_or_that_of_its_connection(cluster, trips):
    connection = tw.connect(cluster.path, priority="low")
    for options, priority in [({}, "low"), ({"priority": "high"}, "high")]:
        job = connection.sql(FARES, trips, **options).report["id"]
        listed = cluster.ask("job", "list")
        assert [it["priority"] for it in listed if it["id"] == job] == [priority]


def test_a_delta_table_is_changed_without_a_cluster(trips, tmp_path):
    tables = {**trips, "lake": f"{tmp_path}/lake#format=delta"}
    tw.sql("CREATE TABLE lake AS SELECT city FROM trips GROUP BY city", tables=tables)
    assert tw.sql("DELETE FROM lake WHERE city <> 'Nowhere'", tables=tables).report["output"]["rows"] == 2
    tw.sql("SELECT 'Oslo' AS city, 1 AS n", output=tmp_path / "lake", add_columns=True)
    assert tw.sql("SELECT * FROM lake", tables=tables).to_arrow().to_pydict() == {"city": ["Oslo"], "n": [1]}


def test_a_member_of_an_enumeration_gives_its_value():
    given = {"status": enum.Enum("Status", {"OPEN": "open"}, type=str).OPEN, "n": enum.Enum("Level", {"HIGH": 7}, type=int).HIGH}
    assert tw.sql("SELECT '${status}/${n}' AS v", dialect="spark", variables=given).to_arrow()["v"].to_pylist() == ["open/7"]


@pytest.mark.parametrize("value", [None, float("nan"), ["2027-01-01"], b"2027-01-01"])
def test_a_variable_without_a_plain_value_is_refused(value):
    given = {"day": datetime.date(2027, 1, 1), "n": 7}
    assert tw.sql("SELECT '${day}/${n}' AS v", dialect="spark", variables=given).to_arrow()["v"].to_pylist() == ["2027-01-01/7"]
    with pytest.raises(tw.InvalidQueryError):
        tw.sql("SELECT '${day}' AS v", dialect="spark", variables={"day": value})
