"""Plain files that are unusual, damaged, or changed while they are read."""

import datetime
import json
import os
import struct
import threading

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from reading import case, control, expect, expect_none, main, ok, problem, run, tidewater, write


def expect_replacement_to_fail(folder, padding):
    """Replaces one row of a CSV file, between two copies of `padding`, after the file has been listed."""

    def run_and_replace(delay_ns):
        path, gate = write(folder / "a.csv", f"n\n{padding}1\n{padding}"), folder / f"list{delay_ns}.json"
        modified_ns = path.stat().st_mtime_ns + delay_ns
        os.mkfifo(gate)

        def replace():
            # The client opens the second table's list after it has listed the first table.
            with gate.open("w") as files:
                os.utime(write(folder / "new", f"n\n{padding}2\n{padding}"), ns=(modified_ns, modified_ns))
                os.replace(folder / "new", path)
                json.dump({"files": [{"path": str(write(folder / "u.parquet", {"m": [0]}))}]}, files)

        threading.Thread(target=replace, daemon=True).start()
        return run("SELECT sum(n + m) FROM t, u", path, "--table", f"u=@{gate}")

    if "changed" not in (done := run_and_replace(10**9)).stderr:
        raise RuntimeError(f"the control failed: {done}")
    expect(run_and_replace(0).returncode != 0, "the job read a file that had been replaced")


def run_and_touch(folder, change, *flags):
    """Calls `change` with an input file after it has been listed, and expects the right answer."""
    path, gate = write(folder / "a.parquet", {"n": [1]}), folder / "list.json"
    listed = json.dumps({"files": [{"path": str(write(folder / "u.parquet", {"m": [2]}))}]})
    os.mkfifo(gate)

    def touch():
        with gate.open("w") as files:
            change(path)
            os.replace(write(folder / "again.json", listed), gate)
            files.write(listed)

    threading.Thread(target=touch, daemon=True).start()
    done = run("SELECT sum(n + m) FROM t, u", path, "--table", f"u=@{gate}", *flags)
    expect(done.returncode == 0 and done.stdout.split()[-1] == "3", str(done))
    return done


@case
def a_filter_on_a_double_cast_to_decimal_keeps_its_rows(folder):
    """`WHERE CAST(weight AS DECIMAL(10, 2)) > 100` finds its rows in a DOUBLE column that has statistics.

    See journal/bugs/pruning-through-a-cast-to-decimal.md.
    """
    rows = pa.table({"weight": [number / 4 for number in range(1000)]})
    pq.write_table(rows, folder / "bare.parquet", write_statistics=False)
    pq.write_table(rows, folder / "usual.parquet")
    weight = "CAST(weight AS DECIMAL(10, 2))"
    queries = [(f"SELECT count(*) FROM t WHERE {weight} > 100", [(599,)]), (f"SELECT weight FROM t WHERE {weight} = 100.25", [(100.25,)])]
    for sql, wanted in queries:
        control(sql, folder / "bare.parquet", wanted)
    expect_none(*(problem(sql, folder / "usual.parquet", wanted) for sql, wanted in queries))


@case
def a_folder_gives_its_value_to_a_file_that_lacks_the_column(folder):
    """If only some files of a Hive-style table also hold the partition column, the others still get it from their folders.

    See journal/bugs/partition-column-in-some-files.md.
    """
    total = "SELECT sum(n) FROM t WHERE day = '2027-01-01'"
    write(folder / "p/day=2027-01-01/a.parquet", {"n": [1, 2]})
    control(total, folder / "p", [(3,)])
    write(folder / "p/day=2027-01-02/a.parquet", {"n": [10], "day": [datetime.date(2027, 1, 2)]})
    write(folder / "c/day=2027-01-01/a.csv", "n,city\n1,Oslo\n2,Oslo\n")
    write(folder / "c/day=2027-01-02/a.csv", "n,city,day\n10,Oslo,2027-01-02\n")
    by_day = "SELECT day, sum(n) FROM t GROUP BY 1", [("2027-01-01", 3), ("2027-01-02", 10)]
    expect_none(problem(total, folder / "p", [(3,)], may_refuse=True),
                *(problem(by_day[0], folder / table, by_day[1], may_refuse=True) for table in "pc"))


@case
def names_match_in_any_case_whatever_other_columns_there_are(folder):
    """Whether two spellings are one column depends only on those spellings, and a key never takes another key's value.

    See journal/bugs/one-pair-of-spellings.md.
    """
    write(folder / "j/a.json", '{"depot": "Oslo", "n": 1}\n')
    write(folder / "j/b.json", '{"Depot": "Oslo", "n": 10}\n')
    by_depot = "SELECT depot, sum(n) FROM t GROUP BY 1"
    control(by_depot, folder / "j", [("Oslo", 11)])
    write(folder / "j/c.json", '{"headers": {"Accept": "a"}, "depot": "Oslo"}\n{"headers": {"accept": "b"}, "depot": "Oslo"}\n')
    write(folder / "p/a.parquet", {"depot": ["Oslo"], "n": [1], "x": [0], "X": [0]})
    write(folder / "p/b.parquet", {"Depot": ["Oslo"], "n": [10]})
    write(folder / "late.json", '{"id": 1}\n' * 50_000 + '{"id": 1, "ID": 1000}\n')
    expect_none(*(problem(by_depot, folder / table, [("Oslo", 11)], may_refuse=True) for table in "jp"),
                problem("SELECT sum(id) FROM t", folder / "late.json", [(50_001,)], may_refuse=True))


@case
def a_field_of_a_struct_conflicts_with_a_file_where_it_is_no_struct(folder):
    """If a column is a struct in one file, and a map, a list or text in another, a query on its fields fails.

    See journal/bugs/field-of-a-conflicting-struct.md.
    """
    others = {"struct": [{"x": 10}], "map": pa.array([[("x", 10)]], pa.map_(pa.string(), pa.int64())), "list": [[{"x": 10}]], "text": ['{"x": 10}']}
    for name, other in others.items():
        write(folder / name / "a.parquet", {"k": [1], "s": [{"x": 1}]})
        write(folder / name / "b.parquet", {"k": [1], "s": other})
    control("SELECT sum(s.x) FROM t", folder / "struct", [(11,)])
    expect_none(*(problem("SELECT sum(s.x) FROM t", folder / name, [(11,)], may_refuse=True) for name in ["map", "list", "text"]))


@case
def the_csv_escape_removes_no_other_backslash(folder):
    """With `escape=\\`, a backslash in a quoted field that is followed by neither a quote nor a backslash is kept, or is refused.

    See journal/bugs/csv-escape-before-other-characters.md.
    """
    by_path = "SELECT path, sum(n) FROM t GROUP BY 1"
    write(folder / "a.csv", 'path,n\n"a\\"b",1\n')
    control(by_path, f"{folder}/a.csv#escape=\\", [('a"b', 1)])
    write(folder / "b.csv", 'path,n\n"C:\\temp",1\n"C:temp",10\n')
    expect_none(problem(by_path, f"{folder}/b.csv#escape=\\", [("C:\\temp", 1), ("C:temp", 10)], may_refuse=True))


@case
def a_declared_field_conflicts_with_a_file_where_it_is_no_struct(folder):
    """A field that an explicit list declares is not NULL in a file where its struct is something else.

    See journal/bugs/field-of-a-conflicting-struct.md.
    """
    write(folder / "a.parquet", {"s": [{"x": 1}]})
    write(folder / "b.parquet", {"s": ["text"]})
    files = [{"path": str(folder / name)} for name in ["a.parquet", "b.parquet"]]
    write(folder / "list.json", json.dumps({"columns": [{"name": "s.x", "type": "BIGINT"}], "files": files}))
    expect_none(problem('SELECT count("s.x") FROM t', f"@{folder}/list.json", None))


@case
def a_file_that_is_replaced_with_the_same_size_and_time_fails_the_job(folder):
    """A job fails if an input file is replaced after it was listed, even by one of the same size and modification time.

    Promise 1.1. If some tasks had read the file already, the answer mixes two versions of it.
    """
    expect_replacement_to_fail(folder, "")


@case
def a_file_that_is_replaced_with_the_same_size_time_and_ends_fails_the_job(folder):
    """The same holds if only the middle of a large file differs."""
    expect_replacement_to_fail(folder, "0\n" * 100_000)


@case
def a_statement_starts_again_after_chmod_of_its_input(folder):
    """A new change time that nothing accounts for costs only time.

    See journal/file-stamps.md.
    """
    done = run_and_touch(folder, lambda path: path.chmod(path.stat().st_mode))
    expect("starts again" in done.stderr, str(done))


@case
def a_job_with_a_request_id_survives_a_new_mode_or_link_of_its_input(folder):
    """Such a statement cannot start again.

    See journal/file-stamps.md.
    """
    run_and_touch(folder / "mode", lambda path: path.chmod(0o400), "--request-id", "night")
    run_and_touch(folder / "link", lambda path: os.link(path, folder / "backup"), "--request-id", "night")


@case
def a_damaged_bound_in_a_parquet_footer_loses_no_rows(folder):
    """A filter finds its rows, or fails, in a Parquet file whose recorded maximum has been damaged.

    Promise 1.1.
    """
    path, query = write(folder / "a.parquet", {"n": [1, 5000]}), "SELECT count(*) FROM t WHERE n > 4000"
    control(query, path, [(1,)])
    content = path.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    path.write_bytes(content[:start] + content[start:].replace((5000).to_bytes(8, "little"), (904).to_bytes(8, "little")))
    expect_none(problem(query, path, [(1,)], may_refuse=True))


def damage_footer(path, true, false):
    content = path.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    assert true in content[start:]
    path.write_bytes(content[:start] + content[start:].replace(true, false))


def pruned_row_groups(sql, path, wanted, report):
    expect_none(problem(sql, path, wanted, "--report", report))
    return json.loads(report.read_text())["input"]["pruned"]["row_groups"]


@case
def a_row_group_is_pruned_only_if_its_pages_agree_with_the_footer(folder):
    """Whichever statistic of a later page is false in the footer, its rows are found, and sound row groups are still pruned."""
    numbers = [*range(1000, 1299), 77777, *range(2000, 2600)]
    words = [None if n == 1298 else f"w{n}" for n in numbers]
    table = pa.table({"n": numbers, "word": words, "x": [n / 2 for n in numbers]})
    damages = [
        ("n > 70000", struct.pack("<q", 77777), struct.pack("<q", 1298)),
        ("word = 'w77777'", b"w77777", b"w12999"),
        ("n > 70000 OR x < 0", struct.pack("<q", 77777), struct.pack("<q", 1298)),
        ("x < 500.5", struct.pack("<d", 500), struct.pack("<d", 501)),
        # The count of NULLs comes just before the maximum.
        ("word IS NULL", b"\x02(\x06w77777", b"\x00(\x06w77777"),
    ]
    path = folder / "a.parquet"
    for layout in {"data_page_version": "1.0"}, {"data_page_version": "2.0"}, {"write_page_index": True}:
        for condition, true, false in damages:
            pq.write_table(table, path, row_group_size=300, data_page_size=1, write_batch_size=50, **layout)
            damage_footer(path, true, false)
            query = f"SELECT count(*) FROM t WHERE {condition}"
            expect(pruned_row_groups(query, path, [(1,)], folder / "report.json") == 2, f"{layout}, {condition}: sound row groups were read")


@case
def the_option_statistics_says_what_prunes(folder):
    """DuckDB's statistics have no second copy, so they prune only with `trust`. With `ignore`, no file's do."""
    confirmable = write(folder / "a.parquet", {"n": [1, 5000]})
    duckdb.read_parquet(str(confirmable)).write_parquet(str(single := folder / "b.parquet"))
    for path, wanted in (confirmable, [1, 1, 0]), (single, [0, 1, 0]):
        specs = [path, f"{path}#statistics=trust", f"{path}#statistics=ignore"]
        found = [pruned_row_groups("SELECT count(*) FROM t WHERE n > 6000", spec, [(0,)], folder / "report.json") for spec in specs]
        expect(found == wanted, f"{path.name}: {found} row groups were pruned")
    damage_footer(single, struct.pack("<q", 5000), struct.pack("<q", 904))
    expect_none(problem("SELECT count(*) FROM t WHERE n > 4000", single, [(1,)]))


@case
def a_damaged_bound_in_an_export_loses_no_rows(folder):
    """A filter finds its rows in a file that Tidewater wrote, although the footer's only copy of a maximum is damaged."""
    source = write(folder / "a.parquet", {"city": ["Alta", "Oslo"]})
    ok(tidewater("run", f"SELECT * FROM '{source}'", "--output", folder / "out"))
    path = next((folder / "out").glob("*.parquet"))
    content = path.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    path.write_bytes(content[:start] + content[start:].replace(b"Oslo", b"Nslo"))
    expect_none(problem("SELECT count(*) FROM t WHERE city = 'Oslo'", path, [(1,)]))


@case
def a_flipped_bit_in_a_bound_of_numbers_loses_no_rows(folder):
    """A filter finds its rows in a Parquet file whose footer has the maximum twice, whichever copy is damaged.

    Promise 1.1.
    """
    for kind, order in (pa.int64(), "little"), (pa.decimal128(18, 0), "big"):
        path = write(folder / "a.parquet", {"n": pa.array([1, 5000], kind)})
        content = path.read_bytes()
        start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        bound = (5000).to_bytes(8, order)
        for at in content.index(bound, start), content.rindex(bound):
            path.write_bytes(content[:at] + (5000 ^ 4096).to_bytes(8, order) + content[at + 8 :])
            expect_none(problem("SELECT count(*) FROM t WHERE n > 4000", path, [(1,)]))


@case
def a_csv_file_of_text_with_no_header_keeps_its_first_row(folder):
    """A CSV file with no header is read whole, or is refused.

    Promise 1.1.

    Cause: if no option says otherwise, a first line that shows no sign of being a row is the header.

    Fix: ask for `header` unless the types or the query settle it. See journal/inferring-text.md.
    """
    path = write(folder / "a.csv", "Oslo,red\nBergen,blue\nBodo,green\n")
    control("SELECT count(*) FROM t", f"{path}#header=false", [(3,)])
    expect_none(problem("SELECT count(*) FROM t", path, [(3,)], may_refuse=True))


if __name__ == "__main__":
    main()
