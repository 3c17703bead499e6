"""A request id is bound to how it writes."""

from fixtures.retrying import BY_DAY, last_line, rows, run
from harness import case, expect, local_cluster, main, ok, released, tidewater

OLD = "SELECT 1 AS day, 100 AS scans"
NEW = "SELECT 1 AS day, 101 AS scans"
REPLACE = "--replace-partitions"


def new_table(folder, name):
    ok(run(folder, OLD, "--output", name, "--output-format", "delta", *BY_DAY))
    return "--output", name, "--request-id", name


def expect_refusal(done, difference):
    expect(done.returncode == 2 and difference in done.stderr, f"expected a refusal, and got {done.returncode}: {last_line(done)}")


@case
def an_output_refuses_a_retry_that_writes_in_another_way(folder):
    """Without any cluster, a retry that adds or drops `--replace-partitions`, or changes `--partition-by`, does not exit with 0.

    Bug: 1513
    """
    appended, replaced = new_table(folder, "appended"), new_table(folder, "replaced")
    ok(run(folder, NEW, *appended))
    expect_refusal(run(folder, NEW, *appended, REPLACE), "did not have --replace-partitions")
    expect_refusal(run(folder, NEW, *appended, "--partition-by", "scans"), "is partitioned by (day)")
    ok(run(folder, NEW, *appended, "--partition-by", "day"))
    assert rows(folder, "SELECT scans FROM 'appended'") == ["100", "101"]

    ok(run(folder, NEW, *replaced, REPLACE))
    expect_refusal(run(folder, NEW, *replaced), "had --replace-partitions")
    ok(run(folder, NEW, *replaced, REPLACE))
    assert rows(folder, "SELECT scans FROM 'replaced'") == ["101"]

    plain = "--output", "plain", "--request-id", "plain"
    ok(run(folder, NEW, *plain, "--partition-by", "day"))
    expect_refusal(run(folder, NEW, *plain, "--partition-by", "scans"), "a different --partition-by")
    expect_refusal(run(folder, NEW, *plain), "a different --partition-by")
    expect_refusal(run(folder, NEW, *plain, *BY_DAY), "did not have --replace-partitions")
    ok(run(folder, NEW, *plain, "--partition-by", "DAY"))


@case
def a_cluster_refuses_a_retry_that_writes_in_another_way(folder):
    """The cluster binds the id although the output has no record of it. `job wait` may omit the flag, and may not add it.

    Bug: 1513
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:

        def job_wait(name, *flags):
            return tidewater("job", "wait", "--request-id", name, "--output", name, *flags, *cluster, cwd=folder)

        for name, first, second in [("appended", [], [REPLACE]), ("replaced", [REPLACE], [])]:
            flags = *new_table(folder, name), *cluster
            ok(run(folder, NEW, *flags, *first))
            ok(job_wait(name))
            (folder / name).rename(folder / f"{name}-moved")
            new_table(folder, name)
            expect_refusal(run(folder, NEW, *flags, *second), REPLACE)
            assert rows(folder, f"SELECT scans FROM '{name}'") == ["100"]
            ok(run(folder, NEW, "--request-id", name, "--output", f"{name}-copy", *cluster))
        expect_refusal(job_wait("appended", REPLACE), "did not have --replace-partitions")

        new_table(folder, "unnamed")
        words = "job", "wait", ok(run(folder, NEW, "--detach", *cluster)).stdout.strip(), "--output", "unnamed", *cluster
        ok(tidewater(*words, cwd=folder))
        expect_refusal(tidewater(*words, REPLACE, cwd=folder), "did not have --replace-partitions")
        ok(tidewater(*words, cwd=folder))


@case
def the_records_of_0_3_1_still_stop_a_second_write(folder):
    """A request that 0.3.1 has written is not written again, and neither does 0.3.1 repeat one of this release.

    Bug: 1513
    """
    (folder / "day.csv").write_text("day,scans\n1,101\n")
    for name, first, second, code in [("older", released("0.3.1"), None, 0), ("newer", None, released("0.3.1"), 2)]:
        words = "run", "SELECT * FROM 'day.csv'", *new_table(folder, name)
        ok(tidewater(*words, binary=first, cwd=folder))
        assert tidewater(*words, binary=second, cwd=folder).returncode == code
        assert rows(folder, f"SELECT scans FROM '{name}'") == ["100", "101"]


if __name__ == "__main__":
    main()
