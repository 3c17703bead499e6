"""A retry that undoes a deletion which has left no trace, and one that is refused needlessly."""

import shutil

from fixtures.changing import parquet, said
from fixtures.retrying import PLAIN_BY_DAY, killed_at, rows, run
from harness import expect, local_cluster, main, ok, open_bug, options, released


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


if __name__ == "__main__":
    main()
