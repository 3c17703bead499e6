"""A retry that undoes a deletion which has left no trace, and one that is refused needlessly."""

import shutil

from fixtures.changing import parquet, said
from fixtures.retrying import PLAIN_BY_DAY, killed_at, rows, run
from harness import expect, local_cluster, main, ok, open_bug, options, released, sh


def days(value, *numbers):
    return " UNION ALL ".join(f"SELECT {day} AS day, '{value}' AS v" for day in numbers)


@open_bug
def a_new_client_finishes_a_replacement_that_0_4_0_began(folder):
    """Nothing has touched the output, but the old client has recorded no baseline that would show it.

    Bug: 2722
    """
    old, new = released("0.4.0"), options.binary
    with local_cluster(folder, workers=1, binary=old) as cluster:
        flags = "--output", folder / "out", *PLAIN_BY_DAY, *cluster
        ok(run(folder, days("old", 1), *flags))
        night = days("night", 1), *flags, "--request-id", "night"
        options.binary = old
        try:
            assert killed_at(folder, "fsync", 1, *night)
        finally:
            options.binary = new
        done = run(folder, *night)
        expect(done.returncode == 0, said(done))


@open_bug
def a_retry_does_not_refill_a_partition_that_another_program_added_and_deleted(folder):
    """Such a partition leaves no trace in a plain folder.

    Bug: 2726
    """
    with local_cluster(folder, workers=1) as cluster:
        out = folder / "out"
        ok(run(folder, days("old", 1), "--output", out, *PLAIN_BY_DAY, *cluster))
        night = days("night", 2), "--output", out, *PLAIN_BY_DAY, *cluster, "--request-id", "night"
        assert killed_at(folder, "fsync", 1, *night)
        parquet(out / "day=2/fix.parquet", v=["fix"])
        shutil.rmtree(out / "day=2")
        done = run(folder, *night)
        expect(rows(folder, f"SELECT day, v FROM '{out}'") == ["1,old"], said(done))


@open_bug
def a_retry_without_a_cluster_spares_a_correction_after_empty_folders_are_deleted(folder):
    """Without a cluster only the receipts show that a request has published, and they are empty folders.

    Bug: 3901
    Cause: See journal/bugs/3901-a-clean-up-deletes-the-receipts.md.
    """
    def retried(out, cleans_up):
        flags = "--output", out, *PLAIN_BY_DAY, "--workers", 1, "--request-id"
        ok(run(folder, days("night", 1), *flags, "night"))
        ok(run(folder, days("fix", 1), *flags, "fix"))
        if cleans_up:
            sh(f"find {out} -type d -empty -delete")
        run(folder, days("night", 1), *flags, "night")
        return rows(folder, f"SELECT day, v FROM '{out}'")

    assert (found := retried(folder / "control", False)) == ["1,fix"], found
    expect((found := retried(folder / "out", True)) == ["1,fix"], f"the retry left {found}")


@open_bug
def a_request_that_was_refused_for_an_unknown_column_never_publishes(folder):
    """Exit code 2 is only for what every attempt would meet.

    Bug: 3200
    Cause: A misspelt name cannot be told from one that a table gains later.
    Fix: Exit with 4 for bad SQL, or let it spend its id. See journal/bugs/1919-exit-code-2-leaves-the-id-open.md.
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(run(folder, "CREATE TABLE t (a INT)", *cluster))
        request = "INSERT INTO t (a, b) SELECT 1, 2", "--request-id", "night", *cluster
        first = run(folder, *request).returncode
        ok(run(folder, "ALTER TABLE t ADD COLUMN b INT", *cluster))
        expect((codes := (first, run(folder, *request).returncode)) != (2, 0), f"the two attempts exited with {codes}")


if __name__ == "__main__":
    main()
