"""Open bugs of the choice of a compact shuffle."""


from harness import expect, main, ok, open_bug, tidewater


@open_bug
def the_default_plan_of_800_small_workers_merges_no_compact_shuffle(folder):
    """Hundreds of small workers get no compact shuffle with merges, unless a slow link or disk is stated.

    Bug: 2005
    Class: PROMISE
    Promise: 33.10
    Trigger: The rollup of 200 to 300 GB on 800 workers of 64 MiB, with no option. That is plain use.
    Symptom: EXPLAIN shows a compact shuffle and a stage `distinct merge 1`. The default was made plain because such merges are slower and run out of memory (bug 1922). Only the plan was checked here.
    Cause: `CompactPlanner::apply` in crates/query/planner/src/compact.rs asks whether the plain plan would be merged, with a guess at its tasks. The compact plan has other splits and rows, and gets a topology of its own afterwards.
    Fix: Choose the topology of the finished compact plan, and fall back to the plain plan if it has merges.
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))
    sql = "EXPLAIN " + ok(tidewater("scans", "sql")).stdout

    def merges_compact_rows(size):
        flags = f"--table=scans={folder / 'scans'}", "--workers=800", "--memory=64MiB", "--cores=1", f"--input-size={size}"
        plan = ok(tidewater("run", sql, *flags)).stdout
        return "The shuffle is compact" in plan and "Stage distinct merge" in plan

    assert not merges_compact_rows("1100GB"), "the control"
    sizes = [size for size in ["100GB", "200GB", "300GB", "500GB"] if merges_compact_rows(size)]
    expect(not sizes, f"the default plan merges a compact shuffle for {', '.join(sizes)}")


if __name__ == "__main__":
    main()
