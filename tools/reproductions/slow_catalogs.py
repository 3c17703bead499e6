"""Small workers with as many tables and files as the manual allows."""

import json

from fixtures.services import said, tmpfs
from harness import case, expect, local_cluster, main, ok, tidewater
from steps import rollup


@case
def a_cluster_holds_thousands_of_tables_of_many_columns(folder):
    """Workers of 64 MiB hold 1,000 empty tables of 100 columns beside 1,000 narrow ones.

    Bug: 2342
    """
    with local_cluster(folder) as cluster:
        for name, width in (("narrow", 1), ("wide", 100)):
            columns = ", ".join(f"column_number_{n} BIGINT" for n in range(width))
            for first in range(0, 1000, 50):
                (script := folder / "statement.sql").write_text(";".join(f"CREATE TABLE {name}{first + n} ({columns})" for n in range(50)))
                done = tidewater("run", "--file", script, *cluster, timeout=240)
                expect(done.returncode == 0, f"expected 1,000 {name} tables, but after {first} a script gave {said(done)}")
        header = ok(tidewater("run", "--format", "csv", "SELECT * FROM wide999", *cluster)).stdout.strip()
        expect(header.split(",") == [f"column_number_{n}" for n in range(100)], f"the last table has the columns {header}")


@case
def a_rollup_after_a_save_of_many_files_stays_within_the_cap(folder):
    """Workers of 64 MiB stay within that for a rollup, after they have saved a table of 68,000 files.

    Bug: 2343
    """
    with tmpfs(folder / "memory", "3g") as place:
        ok(tidewater("scans", "write", place / "scans", "--rows", 16_000_000, "--rows-per-file", 2_000_000, timeout=300))
        with local_cluster(place) as cluster:

            def peak_mib():
                for _ in range(3):
                    ok(tidewater("run", rollup(), "--table", f"scans={place / 'scans'}", "--save", "totals", *cluster, timeout=300))
                workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
                return max(worker["peak_rss_bytes"] for worker in workers) / 2**20

            usual = peak_mib()
            assert usual <= 64, usual
            ok(tidewater("scans", "save", "many", "--rows", 68_000, "--rows-per-file", 1, *cluster, timeout=900))
            peak = peak_mib()
    print(f"{usual:.1f} MiB before the save, and {peak:.1f} after it")
    expect(peak <= 64, f"expected a peak of at most 64 MiB, as before the save ({usual:.0f} MiB), but a worker took {peak:.1f} MiB")


if __name__ == "__main__":
    main()
