"""Makes a sample lake for pipeline.sh, and checks the pipeline's totals against DuckDB.

sample_lake.py create LAKE         three days of scans as a Delta table, and a list of depots
sample_lake.py late LAKE DAY       add late scans to one day, and delete those of a faulty scanner
sample_lake.py withdraw LAKE DAY   delete all of one day's scans
sample_lake.py check LAKE          print the days whose totals are missing or wrong, and exit with 1 if there are any
sample_lake.py evening LAKE DAY    leave the uploads and the erasures for night.sh, and work out with DuckDB what it should make
sample_lake.py morning LAKE        compare the scans and the journeys with that, and check the totals
"""

import sys
import uuid
from pathlib import Path

import duckdb
import pyarrow
from deltalake import DeltaTable, write_deltalake

DAYS = ["2027-01-01", "2027-01-02", "2027-01-03"]
SCANS_PER_DAY = 200_000
DEPOTS = 200


def scans(day, first, count, delay_minutes):
    """One hub makes 30% of the scans, and one scan in 20 arrives twice."""
    return pyarrow.table(duckdb.sql(f"""
        SELECT DATE '{day}' AS day,
               md5('{day}' || i) AS scan_id,
               CASE WHEN hash(i, 1) % 10 < 3 THEN 'HUB-MEM' ELSE 'DEP-' || hash(i, 2) % {DEPOTS} END AS depot,
               (hash(i, 3) % {SCANS_PER_DAY // 4})::BIGINT AS shipment_id,
               (hash(i, '{day}') % 5000 / 100)::DECIMAL(9, 2) AS charge,
               nullif(hash(i, 4) % 90 * (hash(i, '{day}', 5) % 9), 0)::INTEGER AS dwell_minutes,
               TIMESTAMP '{day}' + to_seconds(hash(i, 6) % 86400) + to_minutes({delay_minutes} + copy) AS received_at
        FROM range({first}, {first + count}) t(i), range(2) c(copy)
        WHERE copy = 0 OR i % 20 = 0"""))


def create(lake):
    for day in DAYS:
        write_deltalake(lake / "scans", scans(day, 0, SCANS_PER_DAY, 0), partition_by=["day"], mode="append")
    (lake / "id").write_text(uuid.uuid4().hex)
    # The last few depots are too new to be listed.
    depots = [f"DEP-{number},{['north', 'east', 'south', 'west'][number % 4]}" for number in range(DEPOTS - 5)]
    (lake / "depots.csv").write_text("\n".join(["depot,region", "HUB-MEM,south", *depots, ""]))


def late(lake, day):
    # Half of these scans had arrived already.
    write_deltalake(lake / "scans", scans(day, SCANS_PER_DAY - 5000, 10_000, 24 * 60), mode="append")
    DeltaTable(lake / "scans").delete(f"day = '{day}' AND depot = 'DEP-7'")


def withdraw(lake, day):
    DeltaTable(lake / "scans").delete(f"day = '{day}'")


def check(lake):
    db = duckdb.connect()
    for name in ["scans", "totals"]:
        db.register(name, DeltaTable(lake / name).to_pyarrow_table())
    db.read_csv(str(lake / "depots.csv")).create_view("depots")
    days = ", ".join(f"(DATE '{day}')" for day in DAYS)
    expected = Path(__file__).with_name("totals.sql").read_text().format(first_day=DAYS[0], last_day=DAYS[-1], days=days)
    actual = f"SELECT {', '.join(db.sql(expected).columns)} FROM totals"
    differences = f"(({expected}) EXCEPT ALL {actual}) UNION ALL ({actual} EXCEPT ALL ({expected}))"
    wrong = [str(day) for (day,) in db.sql(f"SELECT DISTINCT day FROM ({differences}) ORDER BY day").fetchall()]
    print(f"The totals differ from DuckDB's on {', '.join(wrong)}." if wrong else "The totals equal DuckDB's.")
    return 1 if wrong else 0


def evening(lake: Path, day: str) -> None:
    db = duckdb.connect(lake / "expected.duckdb")
    db.register("stored", DeltaTable(lake / "scans").to_pyarrow_table())
    db.register("delayed", scans(day, SCANS_PER_DAY - 5000, 10_000, 24 * 60))
    for folder in ["uploads", "erasures"]:
        (lake / folder).mkdir(exist_ok=True)
    scan = "{'id': scan_id, 'shipment_id': shipment_id, 'charge': charge + 1, 'dwell_minutes': dwell_minutes, 'is_withdrawn': hash(scan_id) % 9 = 0}"
    db.execute(f"""
        CREATE OR REPLACE TABLE scans AS FROM stored;
        CREATE OR REPLACE TABLE uploads AS SELECT {{'depot': depot}} AS scanner, received_at, list({scan}) AS batch FROM delayed GROUP BY ALL;
        CREATE OR REPLACE TABLE erasures AS SELECT range * 1000 + day(DATE '{day}') AS shipment_id FROM range(20);
        COPY uploads TO '{lake}/uploads/{day}.jsonl';
        COPY erasures TO '{lake}/erasures/{day}.csv';
        CREATE OR REPLACE TABLE erasures AS FROM '{lake}/erasures/*.csv'""")
    steps = (step.read_text().format(day=day) for step in sorted(Path(__file__).parent.glob("night/*.sql")))
    refund, merge, erase, _, _, journeys, erase_journeys = steps
    db.execute(f"{refund}; {merge}; {erase}")
    db.execute(f"CREATE OR REPLACE TABLE journeys AS SELECT *, DATE '{day}' AS day FROM ({journeys.splitlines()[-1]})")
    if (lake / "journeys").exists():
        db.register("earlier", DeltaTable(lake / "journeys").to_pyarrow_table())
        db.execute(f"INSERT INTO journeys FROM earlier WHERE day <> DATE '{day}'; {erase_journeys}")


def morning(lake: Path) -> int:
    db = duckdb.connect(lake / "expected.duckdb")
    for name in ["scans", "journeys"]:
        db.register("stored", DeltaTable(lake / name).to_pyarrow_table())
        if db.sql(f"(FROM stored EXCEPT ALL FROM {name}) UNION ALL (FROM {name} EXCEPT ALL FROM stored)").fetchall():
            print(f"The {name} differ from DuckDB's.")
            return 1
    return check(lake)


if __name__ == "__main__":
    commands = {"create": create, "late": late, "withdraw": withdraw, "check": check, "evening": evening, "morning": morning}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    sys.exit(commands[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:]))
