"""What a scheduler gives to `run` and to the Python package."""

import re
import subprocess
import sys
import time

from fixtures.changing import database, said
from fixtures.connecting import package_variables
from harness import case, expect, local_cluster, main, ok


@case
def a_write_after_a_setting_takes_a_request_id(folder):
    """SET and USE may come before the one statement that has a request id, and are a part of its request. Nothing else may.

    Bug: 2459
    """
    insert = "INSERT INTO t SELECT hour(TIMESTAMPTZ '2027-01-01 12:00:00Z')"
    with database(folder) as db:
        def attempt(sql, request_id, *flags):
            return db.attempt(sql, "--request-id", request_id, *flags)

        expect((done := attempt(f"USE night; {insert}", "late")).returncode == 4, f"before its schema exists, it gave {said(done)}")
        db.run("CREATE SCHEMA night; CREATE TABLE night.t (n BIGINT); CREATE TABLE t (n BIGINT)")
        for dialect in "tidewater", "spark":
            sql = f"SET TIME ZONE 'Europe/Oslo'; USE night; {insert if dialect == 'tidewater' else insert.replace('TZ', '')};"
            for _ in range(2):
                expect((done := attempt(sql, dialect, "--dialect", dialect)).returncode == 0, said(done))
            for other in sql.replace("Oslo", "London"), sql.replace("USE night;", ""), f"DELETE FROM night.t; {sql}":
                expect((done := attempt(other, dialect, "--dialect", dialect)).returncode == 2, f"{other} gave {said(done)}")
        expect((found := (db.rows("SELECT n FROM night.t"), db.rows("SELECT n FROM t"))) == (["13", "13"], []), f"the tables have {found}")
        expect((done := attempt("SET TIME ZONE 'Europe/Oslo'; SELECT 1 AS n", "save", "--save", "saved")).returncode == 0, f"--save gave {said(done)}")
        expect(re.fullmatch("[0-9a-f]{16}\n", (done := db.attempt(f"USE night; {insert}", "--detach")).stdout), f"--detach gave {said(done)}")


@case
def a_deadline_that_is_a_timedelta_is_not_a_time_of_day(folder):
    """In Python, `deadline=timedelta(minutes=90)` means in 90 minutes.

    Bug: 2460
    """
    program = """
import datetime, logging, sys, tidewater_engine as tw
logging.basicConfig(level="INFO", format="%(message)s", stream=sys.stdout)
try:
    tw.connect(sys.argv[1]).sql("SELECT sum(n) AS n FROM s", {"s": sys.argv[3]}, save="t", deadline=eval(sys.argv[2]))
except (tw.InvalidQueryError, TypeError):
    print("refused")
"""
    (source := folder / "s.csv").write_text("n\n1\n2\n")
    # It is about noon in this zone.
    zone = f"LOCAL{time.gmtime().tm_hour - 12:+d}"
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        def spare(deadline):
            done = subprocess.run([sys.executable, "-c", program, cluster[1], deadline, source],
                                  env=package_variables(folder) | {"TZ": zone}, capture_output=True, text=True)
            return re.search(r"refused|\d+ h", ok(done).stdout)[0]

        assert spare("'90m'") == "1 h"
        found = spare("datetime.timedelta(minutes=90)")
        expect(found == "1 h", f"expected about 90 minutes to spare, and got over {found}")


if __name__ == "__main__":
    main()
