"""Wrong answers that no client can prevent, once the user has chosen what the defaults refuse."""

import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures.services import ONE_WORKER, REFUSED, TOTALS, days
from harness import expect, main, ok, open_bug, tidewater, wait
from output import S3, overtake, table


@open_bug
def another_engine_does_not_miss_a_replaced_partition_of_a_plain_folder(folder):
    """DuckDB gets the old rows, the new rows or an error if it stalls while it lists a partition that is being replaced.

    Bug: 706
    Class: WRONG
    Cause: the reader lists the old folder, and then looks each name up in the new one. No order of renames suits every reader.
        See journal/bugs/other-reader-misses-a-swapped-partition.md.
    """
    out, trace = folder / "out", folder / "trace"
    write = ("run", TOTALS, "--output", out, "--output-format=parquet", "--partition-by", "day", "--replace-partitions", *ONE_WORKER)

    def total(meanwhile, seconds):
        trace.unlink(missing_ok=True)
        query = f"SET enable_progress_bar = false; SELECT sum(n) FROM '{out}/day=*/*.parquet'"
        words = ["strace", "-f", "-o", trace, "-P", out / "day=1", "-e", "trace=getdents64", "-e", f"inject=getdents64:delay_enter={seconds}s:when=1",
                 sys.executable, "-B", "-c", f"import duckdb; print(duckdb.execute({query!r}).fetchall()[0][0])"]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as reader:
            wait(lambda: trace.exists() and "getdents64" in trace.read_text(), "the reader to open the partition")
            meanwhile()
            return (reader.communicate(timeout=120)[0].split() or [REFUSED])[-1]

    ok(tidewater(*write, *days(folder / "old.csv", (1, 100), (2, 200))))
    assert (found := total(lambda: None, 1)) == "300", found
    found = total(lambda: ok(tidewater(*write, *days(folder / "new.csv", (1, 7)))), 30)
    expect(found in ("300", "207", REFUSED), f"the sum was 300 before and is 207 after, and DuckDB got {found}")


@open_bug
def a_killed_export_adds_nothing_to_the_next_folder_with_unlisted_uploads(folder):
    """With TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS, a request that outlasts its client and the emptying of its bucket adds no file there.

    Bug: 140
    Class: WRONG
    Cause: only an abort stops a completion that has been sent, and the notes of the uploads' ids have gone with the bucket's other objects.
        See journal/bugs/slow-export-to-a-removed-folder.md.
    """
    with S3() as s3:
        old, new = (("SELECT * FROM t", *table(folder / f"{n}.csv", (1, n))) for n in [100, 7])
        listed = overtake(s3, old, new, is_killed=True)
        expect(s3.keys("out/part-") == listed, f"the folder has {s3.keys('out/part-')} for {listed}")


@open_bug
def statistics_that_are_false_in_both_copies_lose_no_row(folder):
    """A filter finds its row although the footer and the page's header have the same false maximum.

    Bug: 166
    Class: WRONG
    Cause: only reading the row group exposes a consistent falsehood, which is what `statistics=ignore` does.
        See journal/confirming-statistics.md.
    """
    path, greatest = folder / "t.parquet", 0x1234_5678_9ABC
    # This encoding keeps the value's own bytes out of the page.
    pq.write_table(pa.table({"n": [1, greatest]}), path, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED", compression="none")
    path.write_bytes(path.read_bytes().replace(greatest.to_bytes(8, "little"), (2).to_bytes(8, "little")))

    def count(options):
        return ok(tidewater("run", f"SELECT count(*) AS n FROM '{path}{options}' WHERE n > 5", "--format", "csv", *ONE_WORKER)).stdout.split()[1]

    assert count("#statistics=ignore") == "1"
    expect(count("") == "1", "the row was pruned")


if __name__ == "__main__":
    main()
