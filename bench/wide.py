"""Scan events as teams usually have them: 40 columns, written by Spark with zstd and INT96 timestamps.

Ids are UUID strings, keys are strings, and money is in doubles. The rows are in time order, and have the skew of the
sample scans: a hub makes 30% of the scans, customers and routes are log-uniform, and a shipment has eight scans, which
lie in different files. Every value is a function of the seed and the row's number.
"""

import math
import subprocess
import sys
import tempfile
from dataclasses import dataclass

import machine

SPARK_CORES = min(8, len(machine.CORES))
ROWS_PER_FILE = 1_000_000
SCANS_PER_SHIPMENT = 8
MIDNIGHT_US = 1_798_761_600_000_000  # 2027-01-01
DAY_US = 86_400_000_000
EVENT_TYPES = ["PICKED_UP", "ARRIVED", "SORTED", "DEPARTED", "CUSTOMS", "HELD", "OUT_FOR_DELIVERY", "DELIVERED"]


@dataclass(frozen=True)
class WideScans:
    # The number of Hive partitions (`batch=N` folders), each of one file. With None, the folder is flat.
    partitions: int | None = None

    def write(self, folder, rows, seed, _binary):
        """Spark runs in a process of its own, so that its JVM has ended before anything is timed."""
        with machine.pinned(SPARK_CORES):
            subprocess.run(map(str, [sys.executable, __file__, folder, rows, seed, self.partitions or 0]), check=True)


def columns(rows, seed):
    """The select list, over a range with the columns `id` (the row's number), `leg` and `shipment`."""

    def random_bits(name, of):
        return f"xxhash64({seed}, '{name}', {of})"

    def below(limit, name, of="id"):
        return f"pmod({random_bits(name, of)}, {limit})"

    def uniform(name, of):
        return f"({below(2**40, name, of)} / {2**40}D)"

    def log_uniform(limit, name, of):
        return f"CAST(pow({limit}, {uniform(name, of)}) AS BIGINT)"

    def code(prefix, digits, number):
        return f"concat('{prefix}', lpad(CAST({number} AS STRING), {digits}, '0'))"

    def one_of(words, name, of="id"):
        return f"elt(1 + CAST({below(len(words), name, of)} AS INT), {', '.join(map(repr, words))})"

    def money(max_cents, name, of="id"):
        return f"{below(max_cents, name, of)} / 100D"

    def uuid(name, of):
        def digits(count, part):
            return f"right(hex({random_bits(name + part, of)} | {1 << 60}), {count})"

        variant = one_of(list("89ab"), name, of)
        groups = [digits(8, "a"), digits(4, "b"), f"'4' || {digits(3, 'c')}", f"{variant} || {digits(3, 'd')}"]
        return f"lower(concat_ws('-', {', '.join(groups)}, {digits(12, 'e')}))"

    stay = "shipment, leg div 2"
    haul = "shipment, leg div 4"
    time_us = f"{MIDNIGHT_US} + CAST(id * {DAY_US / rows / 1000}D + {below(60_000, 'delay')} AS BIGINT) * 1000"
    depot = code("DEP-", 4, f"CAST(2000 * pow({uniform('depot', stay)}, 2) AS INT)")
    route = code("R-", 6, f"{log_uniform(200_000, 'route', haul)} * 7919 % 1000000")
    customer = log_uniform(max(2, rows // 50), "customer", "shipment")
    # There is one recipient for every five rows. A tenth of the rows name a frequent one, so the top counts differ.
    recipients = max(2, rows // 5)
    recipient = f"IF({below(10, 'often')} = 0, {log_uniform(recipients, 'to', 'id')}, {below(recipients, 'to')})"
    # Names and domains differ in length, so that these strings follow no fixed pattern.
    name = one_of(["al", "bea", "chen", "dmitri", "eleonora", "f.okafor", "h_tanaka-smith"], "name", recipient)
    domain = one_of(["example.com", "mail.example.org", "example.net", "post.example"], "domain", recipient)
    return {
        "event_id": uuid("event", "id"),
        "shipment_id": uuid("shipment", "shipment"),
        "order_number": f"1000000000 + shipment * 7919 % {2**31 - 1}",
        "customer_id": code("C-", 9, f"{customer} * 982451653 % 1000000000"),
        "route_id": f"IF({below(50, 'unrouted', haul)} = 0, NULL, {route})",
        "depot": f"IF({below(10, 'hub', stay)} < 3, 'HUB-MEM', {depot})",
        "recipient": f"concat({name}, {recipient}, '@', {domain})",
        "event_type": one_of(EVENT_TYPES, "event_type"),
        "service": one_of(["GROUND", "EXPRESS", "OVERNIGHT", "FREIGHT", "ECONOMY", "SAME_DAY"], "service", "shipment"),
        "scanned_at": f"timestamp_micros({time_us})",
        "ingested_at": f"timestamp_seconds(({time_us}) div 1000000 + 60)",
        "promised_on": f"date_add(DATE '2027-01-02', CAST({below(7, 'promised', 'shipment')} AS INT))",
        "weight_g": f"50 + CAST({log_uniform(30_000, 'weight', 'shipment')} AS INT)",
        "length_cm": f"CAST(5 + {below(120, 'length', 'shipment')} AS INT)",
        "width_cm": f"CAST(5 + {below(80, 'width', 'shipment')} AS INT)",
        "height_cm": f"CAST(1 + {below(60, 'height', 'shipment')} AS INT)",
        "pieces": f"CAST({log_uniform(8, 'pieces', 'shipment')} AS INT)",
        "charge": money(5_000, "charge"),
        "fuel_surcharge": money(800, "fuel"),
        "tax": money(1_200, "tax"),
        "discount": f"IF({below(4, 'discounted')} = 0, {money(1_000, 'discount')}, 0D)",
        "declared_value": f"IF({below(5, 'declared', 'shipment')} = 0, {money(100_000, 'value', 'shipment')}, NULL)",
        "currency": one_of(["USD", "USD", "USD", "EUR", "GBP", "CAD"], "currency", "shipment"),
        "origin_country": one_of(["US", "US", "CA", "GB", "DE", "FR", "CN", "MX"], "origin", "shipment"),
        "destination_country": one_of(["US", "US", "US", "CA", "GB", "DE"], "destination", "shipment"),
        "destination_postcode": code("", 5, below(40_000, "postcode", "shipment")),
        "latitude": f"25 + {below(2_400, 'latitude', stay)} / 100D",
        "longitude": f"-125 + {below(5_800, 'longitude', stay)} / 100D",
        "scanner_id": code("SCN-", 5, below(20_000, "scanner")),
        "operator_id": f"CAST({below(30_000, 'operator')} AS INT)",
        "vehicle_id": f"IF({below(2, 'loaded', stay)} = 0, {code('V', 5, below(9_000, 'vehicle', stay))}, NULL)",
        "dock_door": f"CAST({below(64, 'door')} AS SMALLINT)",
        "attempt": f"CAST({log_uniform(3, 'attempt', 'id')} AS TINYINT)",
        "is_fragile": f"{below(20, 'fragile', 'shipment')} = 0",
        "is_signed_for": f"{below(3, 'signed', 'shipment')} = 0",
        "exception_code": f"IF({below(50, 'exception')} = 0, {code('EX', 2, below(40, 'exception_code'))}, NULL)",
        "note": f"IF({below(100, 'noted')} = 0, concat('Left at door ', {below(500, 'note')}), NULL)",
        "app_version": one_of(["7.2.0", "7.2.1", "7.3.0", "8.0.0-beta"], "version"),
        "source_system": one_of(["handheld", "tunnel", "partner-api"], "source"),
        "schema_version": "3",
    }


def write_with_spark(folder, rows, seed, partitions, scratch):
    from pyspark.sql import SparkSession  # A top-level import would count as each peer's memory.

    settings = {
        "spark.driver.memory": "6g",
        # The code that Spark generates for 40 columns is one method, which the JVM would otherwise only interpret.
        "spark.driver.extraJavaOptions": "-XX:-DontCompileHugeMethods -XX:+UseParallelGC",
        "spark.local.dir": scratch,
        "spark.sql.parquet.compression.codec": "zstd",
        "spark.sql.parquet.outputTimestampType": "INT96",
        "spark.sql.session.timeZone": "UTC",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    spark = SparkSession.builder.master(f"local[{SPARK_CORES}]").config(map=settings).getOrCreate()
    shipments = max(1, rows // SCANS_PER_SHIPMENT)
    # A stride that is coprime to the number of shipments visits each of them once in a leg.
    stride = next(stride for stride in range(2_654_435_761, 2**32) if math.gcd(stride, shipments) == 1) % shipments
    numbered = spark.range(0, rows, 1, partitions or math.ceil(rows / ROWS_PER_FILE)).selectExpr(
        "id",
        f"id div {shipments} AS leg",
        f"(id % {shipments} * {stride} + id div {shipments} * 982451653) % {shipments} AS shipment",
    )
    select = [f"{expression} AS {name}" for name, expression in columns(rows, seed).items()]
    if partitions:
        numbered.selectExpr(*select, "spark_partition_id() AS batch").write.partitionBy("batch").parquet(folder)
    else:
        numbered.selectExpr(*select).write.parquet(folder)
    spark.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as spill_folder:
        write_with_spark(sys.argv[1], *map(int, sys.argv[2:]), spill_folder)
