"""Compares a result with DuckDB's, as multisets of rows."""

import machine
import peers

FLOATS = ("FLOAT", "DOUBLE")


def same(expected, actual, scratch):
    if not machine.parquet_files(actual):
        return False
    with peers.connect(scratch, len(machine.CORES)) as db:
        want, got = (f"FROM '{folder}/**/*.parquet'" for folder in (expected, actual))
        if columns(db, want) != columns(db, got):
            return False
        select = "SELECT " + ", ".join(comparable(*column) for column in columns(db, want))
        counts = [db.execute(f"SELECT count(*) {rows}").fetchone() for rows in (want, got)]
        missing = db.execute(f"SELECT count(*) FROM ({select} {want} EXCEPT ALL {select} {got})").fetchone()
        return counts[0] == counts[1] and missing == (0,)


def columns(db, rows):
    """Returns each column's name, and whether it is a float. An exact sum must not match a float that is close to
    it.
    """
    return [(name, kind in FLOATS) for name, kind, *_ in db.execute(f"DESCRIBE {rows}").fetchall()]


def comparable(name, is_float):
    """Tidewater rounds an average once and DuckDB twice, so their last bits may differ."""
    return f"printf('%.11e', {name})" if is_float else name
