"""The benchmark's queries, each in the form that is fastest on each engine."""

from dataclasses import dataclass

from wide import EVENT_TYPES

MEASURES = """count(*) AS scans, sum(weight_g) AS weight_g, sum(charge) AS charge,
    min(scanned_at) AS first_scan, max(scanned_at) AS last_scan"""
MEASURES_OF_PARTIALS = """sum(scans) AS scans, sum(weight_g) AS weight_g, sum(charge) AS charge,
    min(first_scan) AS first_scan, max(last_scan) AS last_scan"""
# The rollup's keys with their types. Each is a grouping set.
ROLLUP_KEYS = {"route_id": "INT", "depot": "STRING", "customer_id": "BIGINT"}
# This reads and decodes every column once. No engine that reads the input can be much faster.
SCAN_ONLY = """SELECT sum(shipment_id % 7), sum(epoch_us(scanned_at) % 7), sum(strlen(depot)),
    sum(route_id), sum(customer_id), sum(weight_g), sum(charge) FROM scans"""


@dataclass(frozen=True)
class Query:
    sql: str
    table: str = "scans"
    # This form has one query for each grouping set. DuckDB is faster that way, and needs less memory.
    sets: tuple[str, ...] = ()
    # This form also groups by the distinct value first. DataFusion otherwise makes a set for every group, and with
    # strings needs over 100 GB.
    two_level_sets: tuple[str, ...] = ()

    @property
    def parts(self):
        return self.sets or (self.sql,)


def rollup(counted="shipment_id", key_types=ROLLUP_KEYS):
    measures = f"{MEASURES}, count(DISTINCT {counted}) AS shipments"
    keys = ", ".join(key_types)
    sets = ", ".join(f"({key})" for key in key_types)

    def key_columns(key):
        """These columns give one grouping set's rows the schema of the whole result."""
        columns = [other if other == key else f"CAST(NULL AS {kind}) AS {other}" for other, kind in key_types.items()]
        level = int("".join("0" if other == key else "1" for other in key_types), 2)
        return f"{', '.join(columns)}, {level} AS level"

    def in_two_levels(key):
        partials = f"SELECT {key}, {counted}, {MEASURES} FROM scans GROUP BY {key}, {counted}"
        totals = f"{MEASURES_OF_PARTIALS}, count({counted}) AS shipments"
        return f"SELECT {key_columns(key)}, {totals} FROM ({partials}) GROUP BY {key}"

    return Query(
        f"SELECT {keys}, GROUPING({keys}) AS level, {measures}\nFROM scans GROUP BY GROUPING SETS ({sets})",
        sets=tuple(f"SELECT {key_columns(key)}, {measures} FROM scans GROUP BY {key}" for key in key_types),
        two_level_sets=tuple(map(in_two_levels, key_types)),
    )


ROLLUP = rollup()

# Once rows are partitioned by shipment, Spark finds distinct ones where they are. Every branch names every key, in a
# HAVING that is always true, so that none is pruned and all three can share one scan and one shuffle.
SPARK_ROLLUP = " UNION ALL ".join(
    part.replace("FROM scans", "FROM (SELECT /*+ REPARTITION(shipment_id) */ * FROM scans)")
    + f" HAVING {' + '.join(f'count({other})' for other in ROLLUP_KEYS if other != key)} >= 0"
    for key, part in zip(ROLLUP_KEYS, ROLLUP.sets)
)

SEVERAL_DISTINCT = Query(f"""SELECT depot, {MEASURES},
    count(DISTINCT shipment_id) AS shipments, count(DISTINCT customer_id) AS customers,
    count(DISTINCT route_id) AS routes
FROM scans GROUP BY depot""")

NEAR_UNIQUE = Query("""SELECT shipment_id, charge,
    count(*) AS scans, sum(weight_g) AS weight_g, max(scanned_at) AS last_scan
FROM scans GROUP BY shipment_id, charge""")

# This reads every column, so that the scan-only time is a fair comparison.
FEW_GROUPS = Query(f"""SELECT depot, {MEASURES},
    max(shipment_id) AS last_shipment, count(route_id) AS routed, min(customer_id) AS first_customer
FROM scans GROUP BY depot""")

TPCH_Q1 = Query(
    """SELECT l_returnflag, l_linestatus,
    sum(l_quantity) AS sum_qty, sum(l_extendedprice) AS sum_base_price,
    sum(l_extendedprice * (1 - l_discount)) AS sum_disc_price,
    sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS sum_charge,
    avg(l_quantity) AS avg_qty, avg(l_extendedprice) AS avg_price, avg(l_discount) AS avg_disc,
    count(*) AS count_order
FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '90' DAY
GROUP BY l_returnflag, l_linestatus ORDER BY l_returnflag, l_linestatus""",
    table="lineitem",
)

# ---- Queries over the wide scans that Spark writes

UUID_ROLLUP = rollup(key_types=dict.fromkeys(ROLLUP_KEYS, "STRING"))

DOUBLE_SUMS = Query("""SELECT order_number, count(*) AS scans, sum(charge) AS charge,
    sum(fuel_surcharge) AS fuel_surcharge, sum(tax) AS tax, sum(discount) AS discount
FROM scans GROUP BY order_number""")

PIVOT = Query(
    "SELECT depot, "
    + ", ".join(f"sum(CASE WHEN event_type = '{it}' THEN charge ELSE 0 END) AS {it.lower()}" for it in EVENT_TYPES)
    + " FROM scans GROUP BY depot"
)

SMALL_PARTITIONS = Query("""SELECT batch, service, count(*) AS scans, sum(weight_g) AS weight_g, sum(charge) AS charge
FROM scans GROUP BY batch, service""")

# A quarter of an hour is about 1% of the rows.
TIME_FILTER = Query("""SELECT depot, count(*) AS scans, sum(charge) AS charge, count(DISTINCT shipment_id) AS shipments
FROM scans WHERE scanned_at >= TIMESTAMP '2027-01-01 14:00:00' AND scanned_at < TIMESTAMP '2027-01-01 14:15:00'
GROUP BY depot""")

PER_SHIPMENT = Query("""SELECT shipment_id, count(*) AS scans, min(scanned_at) AS first_scan,
    max(scanned_at) AS last_scan, min(depot) AS min_depot, max(depot) AS max_depot, max(event_type) AS max_event_type
FROM scans GROUP BY shipment_id""")

TOP_STRINGS = Query("""SELECT recipient, count(*) AS scans
FROM scans GROUP BY recipient ORDER BY scans DESC, recipient LIMIT 1000""")
