"""examples/pipeline/night.sh, on nights that differ from the sample's."""

import json
import shutil
import subprocess
import sys

from fixtures.connecting import rows
from fixtures.operating import script_environment
from harness import case, expect, local_cluster, main, options

DAY = "2027-01-03"


def sample(*words):
    done = subprocess.run([sys.executable, "-B", options.project / "examples/pipeline/sample_lake.py", *words], capture_output=True, text=True)
    expect(done.returncode == 0, done.stdout + done.stderr)


def sample_lake(lake, evening=DAY):
    sample("create", lake)
    sample("evening", lake, evening)
    return lake


def night(folder, cluster, lake, day=DAY, code=0, **variables):
    done = subprocess.run([options.project / "examples/pipeline/night.sh", lake, day], env=script_environment(folder, cluster) | variables,
                          cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    expect(done.returncode == code, f"expected exit code {code}, and got {done.returncode}: {done.stderr[-600:]}")
    return done.stderr


def totals(cluster, lake):
    return rows(cluster, f"SELECT count(*), sum(charge) FROM '{lake}/scans'")


def erased_rows(cluster, lake, table):
    return rows(cluster, f"SELECT count(*) FROM '{lake}/{table}' t WHERE t.shipment_id IN (SELECT e.shipment_id FROM '{lake}/erasures/*.csv' e)")


@case
def a_list_of_erasures_with_another_header_changes_nothing(folder):
    """Such a list fails the night, alone or beside another list. Its step alone does not erase every scan either.

    Bug: 2450
    """
    lake = sample_lake(folder / "lake")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        before = totals(cluster, lake)
        (listed := lake / f"erasures/{DAY}.csv").write_text("Shipment ID,customer\n7,Ann\n")
        night(folder, cluster, lake, code=2)
        step = options.project / "examples/pipeline/night/3-erase-shipments.sql"
        words = [options.binary, "run", *cluster, "--file", step, f"--table=scans={lake}/scans", f"--table=erasures={listed}"]
        expect(subprocess.run(words, capture_output=True).returncode == 2, "the step was not refused")
        (lake / "erasures/other.csv").write_text("shipment_id,customer\n8,Bob\n")
        expect(listed.name in night(folder, cluster, lake, code=2), "the message does not name the list")
        expect(totals(cluster, lake) == before, "the scans have changed")


@case
def an_erased_shipment_leaves_the_journeys_of_earlier_nights(folder):
    """After two nights, no table has a shipment that the second has erased.

    Bug: 2454
    """
    lake = sample_lake(folder / "lake", "2027-01-02")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        night(folder, cluster, lake, "2027-01-02")
        sample("evening", lake, DAY)
        assert erased_rows(cluster, lake, "journeys") != ["0"]
        night(folder, cluster, lake)
        expect(erased_rows(cluster, lake, "journeys") == erased_rows(cluster, lake, "scans") == ["0"], "erased shipments are left")
        sample("morning", lake)


@case
def no_version_of_the_scans_gains_an_erased_shipment(folder):
    """The merge adds no scan of an erased shipment, so a night that fails after it leaves none."""
    lake = sample_lake(folder / "lake")
    uploads = lake / f"uploads/{DAY}.jsonl"
    late = json.loads(uploads.read_text().splitlines()[0])
    late["batch"] = [late["batch"][0] | {"id": f"late{n}", "shipment_id": n, "is_withdrawn": False} for n in (900001, 900002)]
    uploads.write_text(uploads.read_text() + json.dumps(late) + "\n")
    (lake / "erasures/late.csv").write_text("shipment_id\n900001\n")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        night(folder, cluster, lake)
        [merge] = [line.split(",")[0] for line in rows(cluster, f"DESCRIBE HISTORY '{lake}/scans'") if ",MERGE," in line]
        found = rows(cluster, f"SELECT shipment_id FROM '{lake}/scans' VERSION AS OF {merge} WHERE shipment_id > 900000")
        expect(found == ["900002"], f"the merge has added {found}")


@case
def a_quiet_night_gets_its_totals(folder):
    """A night ends although it has no uploads or no erasures, and takes them when they come.

    Bug: 2455
    """
    lake = sample_lake(folder / "lake")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        for name in "uploads", "erasures":
            shutil.move(lake / name, folder / name)
        night(folder, cluster, lake)
        sample("check", lake)
        (lake / "uploads").mkdir()
        (lake / f"uploads/{DAY}.jsonl").touch()
        (lake / f"erasures/{DAY}.csv").write_text("shipment_id\n")
        night(folder, cluster, lake)
        for name in "uploads", "erasures":
            shutil.copytree(folder / name, lake / name, dirs_exist_ok=True)
        night(folder, cluster, lake)
        sample("morning", lake)


@case
def a_lake_in_s3_is_refused_before_its_night_begins(folder):
    """The script could not keep its notes there.

    Bug: 2458
    """
    (folder / "bin").mkdir()
    (stand_in := folder / "bin/tidewater").write_text("#!/bin/sh\nexit 9\n")
    stand_in.chmod(0o700)
    expect("cannot be in S3" in night(folder, (None, "none"), "s3://lake/freight", code=2), "the message does not say why")


@case
def a_night_that_a_restore_has_undone_is_not_skipped(folder):
    """After a RESTORE, the night is refused until it is told which steps to repeat, and repeats each of those once."""
    lake = sample_lake(folder / "lake")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        def restore(version):
            rows([*cluster, f"--table=scans={lake}/scans"], f"RESTORE scans VERSION AS OF {version}")

        night(folder, cluster, lake)
        right = totals(cluster, lake)
        # The sample has three versions, and the refund is the next.
        for version, undone in (2, "refund merge"), (3, "merge"), (5, "none"):
            restore(version)
            restored = totals(cluster, lake)
            assert "UNDONE_STEPS" in night(folder, cluster, lake, code=2) and totals(cluster, lake) == restored
            for variables in {"UNDONE_STEPS": undone}, {"UNDONE_STEPS": undone}, {}:
                night(folder, cluster, lake, **variables)
                expect(totals(cluster, lake) == right, f"after the restore of version {version}, the scans are not those of the first run")


@case
def a_night_passes_over_no_list_of_erasures(folder):
    """A file in `erasures/` that the night would not read refuses it.

    Bug: 2756
    """
    lake = sample_lake(folder / "lake")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        before = totals(cluster, lake)
        for name in "LEGAL.CSV", "legal.csv.gz", "_legal.csv", "2027/legal.csv":
            (listed := lake / "erasures" / name).parent.mkdir(exist_ok=True)
            listed.write_text("shipment_id\n11\n")
            expect(name.split("/")[0] in night(folder, cluster, lake, code=2), f"the refusal does not name {name}")
            listed.unlink()
        expect(totals(cluster, lake) == before, "a night that was refused changed the scans")


@case
def a_night_refuses_undone_steps_that_it_does_not_know(folder):
    """A misspelled UNDONE_STEPS is not taken for `none`.

    Bug: 2757
    """
    lake = sample_lake(folder / "lake")
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        for steps in "refund,merge", "all", "Merge", "refund":
            expect("UNDONE_STEPS" in night(folder, cluster, lake, code=2, UNDONE_STEPS=steps), f"the refusal of {steps} does not name it")


@case
def a_night_counts_a_late_scan_without_a_flag_and_a_depot_that_is_listed_twice_once(folder):
    """An upload leaves out `is_withdrawn` where it is false.

    Bug: 3234
    """
    plain, odd = sample_lake(folder / "plain"), sample_lake(folder / "odd")
    path = odd / f"uploads/{DAY}.jsonl"
    uploads = [json.loads(line) for line in path.read_text().splitlines()]
    for scan in (scan for upload in uploads for scan in upload["batch"] if not scan["is_withdrawn"]):
        del scan["is_withdrawn"]
    path.write_text("".join(json.dumps(upload) + "\n" for upload in uploads))
    depots = (odd / "depots.csv").read_text()
    (odd / "depots.csv").write_text(depots + depots.splitlines(keepends=True)[1])
    with local_cluster(folder, workers=1, memory="512MiB") as cluster:
        found = []
        for lake in plain, odd:
            night(folder, cluster, lake)
            found.append((totals(cluster, lake), rows(cluster, f"SELECT area, scans FROM '{lake}/totals' WHERE day = '{DAY}'")))
        expect(found[0] == found[1], f"the nights differ: {found}")


if __name__ == "__main__":
    main()
