"""Writes sample scans with DuckDB, so that the data owes nothing to the engine."""

from pathlib import Path

import duckdb

ROLLUP = (Path(__file__).resolve().parents[1] / "datagen/src/rollup.sql").read_text()
SCANS_PER_SHIPMENT = 8
MOST_CUSTOMERS = 50_000_000


def write_file(path, first, last, rows, seed, hub):
    """Rows are in time order. A shipment's scans lie an eighth of the day apart, in different files."""

    def uniform(*key):
        return f"((hash(hash({', '.join(map(str, key))}, {seed})) >> 11) / 9007199254740992.0)"

    shipments = max(rows // SCANS_PER_SHIPMENT, 1)
    customers = min(max(rows // 50, 2), MOST_CUSTOMERS)
    db = duckdb.connect(config={"threads": 1})
    db.execute("SET enable_progress_bar = false")
    db.execute(f"""
        COPY (
            SELECT
                (hash(s + {seed} * 1000000000000) >> 1)::BIGINT AS shipment_id,
                TIMESTAMP '2027-01-01'
                    + to_milliseconds((i * 86400000.0 / {rows} + 60000 * {uniform('i', 1)})::BIGINT) AS scanned_at,
                CASE WHEN {uniform('s', 'leg // 2', 2)} < {hub} THEN 'HUB-MEM'
                     ELSE 'DEP-' || lpad(floor(2000 * pow({uniform('s', 'leg // 2', 3)}, 2))::INT::VARCHAR, 4, '0')
                END AS depot,
                CASE WHEN {uniform('s', 'leg // 4', 4)} >= 0.02
                     THEN (hash(floor(pow(200000, {uniform('s', 'leg // 4', 5)}))::INT) >> 34)::INT
                END AS route_id,
                (hash(floor(pow({customers}, {uniform('s', 6)}))::BIGINT) >> 24)::BIGINT AS customer_id,
                (50 + pow(30000, {uniform('s', 7)}))::INT AS weight_g,
                (floor(5000 * {uniform('i', 8)}) / 100)::DECIMAL(12, 2) AS charge
            FROM (
                SELECT i, i // {shipments} AS leg,
                       (((i % {shipments})::HUGEINT * 2654435761 + leg * 982451653) % {shipments})::BIGINT AS s
                FROM range({first}, {last}) AS t(i)
            )
        ) TO '{path}' (FORMAT parquet, COMPRESSION snappy)""")
