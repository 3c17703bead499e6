"""Random tables, and the files that hold them."""

import datetime
import math
import struct
from dataclasses import dataclass
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

INTEGERS = [pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.uint8(), pa.uint16(), pa.uint32(), pa.uint64()]
DECIMALS = [pa.decimal128(*size) for size in [(4, 1), (9, 0), (12, 2), (18, 6), (19, 2), (30, 10), (38, 0), (38, 37)]]
TIMES = [pa.date32(), pa.time64("us"), pa.timestamp("us", "UTC"), *map(pa.timestamp, ["ms", "us", "ns"])]
FAMILIES = [INTEGERS, [pa.int32(), pa.int64()], DECIMALS, TIMES, [pa.float32(), pa.float64(), pa.float64()],
            [pa.string()], [pa.string(), pa.binary(), pa.bool_()]]
# The types that can be inferred from the text of a CSV file.
CSV_TYPES = [pa.int64(), pa.float64(), pa.string(), pa.string(), pa.bool_(), pa.date32(), pa.timestamp("us")]
SKEWS = ["constant", "few", "few", "some", "some", "hot", "hot", "late hot", "sorted", "near-unique", "near-unique"]

NEGATIVE_NAN = struct.unpack("<d", struct.pack("<Q", 0xFFF8_0000_0000_0001))[0]
ODD_FLOATS = [0.0, -0.0, math.nan, NEGATIVE_NAN, math.inf, -math.inf, 5e-324, 1.7e308, -1.7e308]
LETTERS = "abcXYZ019 ,\"'\n%_éü日🚚"
EPOCH = datetime.datetime(1970, 1, 1)
PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


@dataclass
class Column:
    name: str
    type: pa.DataType
    skew: str
    # Dates and times are whole numbers of their unit.
    values: list

    def __str__(self):
        return f"{self.name} {self.type} ({self.skew})"


def whole_numbers(random, least, most):
    """Draws integers that are narrow, wide, far from zero, or narrow with outliers. Each kind packs differently."""
    centre = random.randint(least, most)
    low, high = random.choice([(least, most), (-100, 10**6), (0, 10**9), (centre, centre + 10**5)])
    low, high, extremes = max(low, least), min(high, most), random.choice([0, 0, 0.001, 0.2])
    return lambda: random.choice([least, most, 0, least + 1]) if random.random() < extremes else random.randint(low, high)


def floats(random, kind):
    exponent = random.choice([0, 30, 120 if kind == pa.float32() else 1000])
    odd = random.choice([0, 0, 0.001, 0.2])

    def draw():
        if random.random() < odd:
            return random.choice(ODD_FLOATS if kind == pa.float64() else ODD_FLOATS[:6])
        value = math.ldexp(random.uniform(-1, 1), random.randint(-exponent, exponent))
        return value if kind == pa.float64() else struct.unpack("f", struct.pack("f", value))[0]

    return draw


def source_of_values(random, kind):
    if pa.types.is_integer(kind):
        least = -(2 ** (kind.bit_width - 1)) if pa.types.is_signed_integer(kind) else 0
        return whole_numbers(random, least, least + 2**kind.bit_width - 1)
    if pa.types.is_decimal(kind):
        most = 10 ** min(kind.precision, random.choice([31, 31, 38])) - 1
        digits = whole_numbers(random, -most, most)
        return lambda: Decimal(f"{digits()}e-{kind.scale}")
    if pa.types.is_floating(kind):
        return floats(random, kind)
    if pa.types.is_boolean(kind):
        return lambda: random.random() < 0.5
    if pa.types.is_date(kind):
        return whole_numbers(random, -300_000, 2_900_000)
    if pa.types.is_time(kind):
        return whole_numbers(random, 0, 86_400 * 10**6 - 1)
    if pa.types.is_timestamp(kind):
        return whole_numbers(random, -9 * 10**9 * PER_SECOND[kind.unit], 9 * 10**9 * PER_SECOND[kind.unit])
    prefix, longest = random.choice(["", "", "a shared prefix, longer than a word: "]), random.choice([3, 8, 17, 70])
    if pa.types.is_binary(kind):
        return lambda: prefix.encode() + random.randbytes(random.randint(0, longest))
    return lambda: prefix + "".join(random.choices(LETTERS, k=random.randint(0, longest)))


def random_column(random, name, kind, rows, longest_value):
    skew, draw = random.choice(SKEWS), source_of_values(random, kind)
    if skew == "near-unique":
        values = [draw() for _ in range(rows)]
    else:
        count = {"constant": 1, "few": 6}.get(skew) or random.choice([100, 3000, rows // 3 + 1])
        pool = [draw() for _ in range(count)]
        picks = random.choices(range(count), k=rows)
        values = [pool[pick] for pick in (sorted(picks) if skew == "sorted" else picks)]

    def scatter(value, share, first=0):
        for row in random.sample(range(first, rows), int((rows - first) * share)):
            values[row] = value

    if skew in ("hot", "late hot"):
        scatter(draw(), random.choice([0.2, 0.6, 0.95]), rows * 2 // 3 if skew == "late hot" else 0)
    scatter(None, random.choice([0, 0, 0, 0, 0.001, 0.05, 0.05, 0.4, 0.4, 1]))
    if kind in (pa.string(), pa.binary()) and rows and random.random() < 0.25:
        for _ in range(12):
            text = "x" * random.choice([255, 256, 4096, longest_value]) + random.choice("ab")
            values[random.randrange(rows)] = text if kind == pa.string() else text.encode()
    return Column(name, kind, skew, values)


def random_table(random, is_csv, longest_value):
    rows = random.choice([0, 1, 7, 300, 5_000, 5_000, 30_000, 30_000, 30_000, 150_000, 150_000])
    kinds = [random.choice(CSV_TYPES if is_csv else random.choice(FAMILIES)) for _ in range(random.randint(2, 7))]
    columns = [random_column(random, f"c{n}", kind, rows, longest_value) for n, kind in enumerate(kinds)]
    if is_csv:
        for column in columns:
            # CSV has no empty string, and a first row shows the column's type.
            column.values = [None if value == "" else value for value in column.values]
            column.values.insert(0, {pa.string(): "text", pa.float64(): 1e-30, pa.bool_(): True}.get(column.type, 1))
    return columns


def to_arrow(columns):
    return pa.table({column.name: pa.array(column.values, column.type) for column in columns})


def text_of(kind, value):
    if pa.types.is_date(kind):
        return (EPOCH + datetime.timedelta(days=value)).date().isoformat()
    if pa.types.is_time(kind) or pa.types.is_timestamp(kind):
        moment = EPOCH + datetime.timedelta(microseconds=value * 10**6 // PER_SECOND[kind.unit])
        return moment.time().isoformat("microseconds") if pa.types.is_time(kind) else moment.isoformat(" ", "microseconds")
    if pa.types.is_decimal(kind):
        return f"{value:f}"
    return str(value).lower() if pa.types.is_boolean(kind) else str(value)


def cuts(random, rows, least):
    """Chooses the rows at which files start and end. Some files are empty."""
    inner = sorted(random.randint(least, rows) for _ in range(random.choice([0, 0, 2, 7, 60])))
    return list(zip([0, *inner], [*inner, rows]))


def write_csv(random, columns, folder):
    def field(kind, value):
        if value is None:
            return ""
        return '"' + value.replace('"', '""') + '"' if kind == pa.string() else text_of(kind, value)

    fields = [[field(column.type, value) for value in column.values] for column in columns]
    lines, ending = [",".join(row) for row in zip(*fields)], random.choice(["\n", "\r\n"])
    header = ",".join(column.name for column in columns)
    for number, (start, end) in enumerate(cuts(random, len(lines), 1)):
        text = ending.join([header, *lines[start:end]]) + random.choice([ending, ""])
        (folder / f"{number:03}.csv").write_bytes(text.encode())


def csv_options(columns):
    """Random rows may be all NULL, and random strings may look like numbers. The other types are inferred."""
    strings = ",".join(f"{column.name}:VARCHAR" for column in columns if column.type == pa.string())
    return "#empty_rows=keep&null=" + (f"&types={strings}" if strings else "")


def write_parquet(random, columns, folder):
    table = to_arrow(columns)
    as_integers = random.random() < 0.5
    for number, (start, end) in enumerate(cuts(random, len(table), 0)):
        pq.write_table(
            table.slice(start, end - start),
            folder / f"{number:03}.parquet",
            compression=random.choice(["none", "snappy", "zstd", "gzip", "lz4"]),
            use_dictionary=random.random() < 0.6,
            dictionary_pagesize_limit=random.choice([2_000, 1 << 20]),
            data_page_version=random.choice(["1.0", "2.0"]),
            data_page_size=random.choice([1_000, 64_000, 1 << 20]),
            row_group_size=random.choice([997, 20_000, 1 << 20]),
            store_decimal_as_integer=as_integers,
        )
