"""Retries that still write twice or undo a correction, because nothing has recorded what happened, and one that is refused needlessly."""

import shutil

from fixtures.changing import database, parquet, said
from fixtures.retrying import PLAIN_BY_DAY, killed_at, rows, run
from harness import expect, local_cluster, main, ok, open_bug, options, released, wait
from output import stopped_at
from records import commit_of, held_after_commit


def days(value, *numbers):
    return " UNION ALL ".join(f"SELECT {day} AS day, '{value}' AS v" for day in numbers)


@open_bug
def a_retry_without_a_cluster_spares_the_correction_of_a_swapped_partition(folder):
    """The first attempt was killed between its swaps.

    Bug: 2720
    """
    out = folder / "out"
    ok(run(folder, days("old", 1, 2), "--output", out, *PLAIN_BY_DAY))
    night = days("night", 1, 2), "--output", out, *PLAIN_BY_DAY, "--request-id", "night"
    assert killed_at(folder, "renameat2", 1, *night, path=out / "day=2")
    shutil.rmtree(out / "day=1")
    parquet(out / "day=1/fix.parquet", v=["fix"])
    done = run(folder, *night)
    expect((out / "day=1/fix.parquet").exists(), said(done))


@open_bug
def a_retry_does_not_create_its_removed_empty_table_again(folder):
    """A creation without rows has no data folder whose absence would show the removal.

    Bug: 2721
    """
    with database(folder) as plain:
        db, request = plain.having(t=f"{folder}/t#format=delta"), ("CREATE TABLE t (n INT)", "--request-id", "night")
        with held_after_commit(db, commit := commit_of(folder / "t", 0), *request):
            pass
        shutil.rmtree(folder / "t")
        done = db.attempt(*request)
        expect(not commit.exists(), said(done))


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
def a_copy_that_is_removed_before_any_retry_is_not_written_again(folder):
    """Its client dies between publishing it and telling the cluster.

    Bug: 2724
    """
    with local_cluster(folder, workers=1) as cluster:
        request, copy = ("SELECT 1 AS n", *cluster, "--request-id", "night", "--output"), folder / "copies/second"
        ok(run(folder, *request, folder / "first"))
        copy.parent.mkdir()
        assert killed_at(folder, "fsync", 1, *request, copy, path=copy.parent) and copy.exists()
        shutil.rmtree(copy)
        done = run(folder, *request, copy)
        expect(not copy.exists(), said(done))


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
def a_first_commit_whose_table_is_moved_just_after_it_is_not_called_unmade(folder):
    """It has no UUID that the client could miss.

    Bug: 2727
    """
    out = folder / "out"
    words = "run", "SELECT 1 AS n", "--output", out, "--output-format", "delta"
    with stopped_at(folder / "trace", commit_of(out, 0), "linkat", *words) as client:
        wait(commit_of(out, 0).exists, "the commit")
        out.rename(folder / "archived")
    expect(client.returncode in (0, 4), f"the exit code was {client.returncode}")


if __name__ == "__main__":
    main()
