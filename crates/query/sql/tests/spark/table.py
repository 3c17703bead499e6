"""A random table with a column of each type. Its values are partly ordinary and partly at the type's edges."""

import math
from decimal import Context, Decimal

import pyarrow as pa

ROWS = 48
EXACT = Context(prec=80)

WORDS = ["hello", " héllo wORLD-x ", "a,b,c", "", " ", "true", "No", " T", "y", "12abc", "1 2", "--1", "e", "."]
INTEGER_TEXTS = ["007", "10", " 9 ", "-1", "+3", "0", "-0", "1", "2", "128", "2147483648", "\t12\n", "9007199254740993"]
INTEGER_TEXTS += ["9223372036854775807", "-9223372036854775808", "9223372036854775808"]
NUMBER_TEXTS = ["1.54", "1.5", "1.45", "-2.5", ".5", "5.", "0.29", "1e3", "1.5E-2", "0E-15", " 2.675 ", "1.5d", "2f", "NaN", "nan"]
NUMBER_TEXTS += ["-Infinity", "inf", "1e400", "1e-400", "99.995", "0.000000000000000000000000000000000000005", "1" * 40, "1e"]
TIME_TEXTS = ["2024-03-05", "2024-3-5", " 2024-03-05 ", "2024-03-05 1:02:03", "2024-03-05T23:00:00", "2024", "2024-11"]
TIME_TEXTS += ["2024-02-30", "2024-03-05T23:02:03-05:00", "2024-03-05 01:02:03.1234567Z", "2024-03-05 01", "2024-03-05 01:02"]
TIME_TEXTS += ["1969-12-31 23:59:59.5", "0001-01-01", "+12024-03-05", "-0044-03-15", "2024-03-05 24:00:00", "2024-03-05 x"]
TIME_TEXTS += ["2024-03-10 02:30:00 America/New_York", "2024-11-03 01:30:00 America/New_York", "2024-03-05 01:02:03 UTC+1"]
TIME_TEXTS += ["2024-03-05 01:02:03+0530", "2024-03-05 01:02:03.", "2024-03-05T", "24-03-05", "2024/03/05", "1582-10-10"]
# Spark cannot cast these, and Arrow can to some type.
LENIENT_TEXTS = ["20270101", "on", "of", "tr", "-nan", "2024-03-05T010203"]
FLOATS = [0.0, -0.0, 0.1, 0.29, 0.5, 1.005, 2.675, -2.5, 1e7, 9999999.0, 1e-3, 9e-4, 1e15, 2.0**31, -(2.0**63), 2.0**63, 1e-30, 1e30]
FLOATS += [math.nan, math.inf, -math.inf]


def integers(bits, is_signed=True):
    low, high = (-(2 ** (bits - 1)), 2 ** (bits - 1) - 1) if is_signed else (0, 2**bits - 1)

    def draw(random):
        edges = [low, high, low + 1, high - 1, 0, 1, -1, random.randint(low, high)]
        value = random.choice(edges) if random.random() < 0.3 else random.randint(-20, 20) * random.choice([1, 1, 1, 7, 1001])
        return min(max(value if is_signed else abs(value), low), high)

    return pa.type_for_alias(f"{'' if is_signed else 'u'}int{bits}"), draw


def decimals(precision, scale):
    limit = 10**precision - 1

    def draw(random):
        digits = random.choice([random.randint(0, precision), min(precision, scale + 1), min(precision, scale + 2)])
        value = random.randrange(10**digits)
        # Values that end in zeros, or in a 5 and zeros, make ties.
        unit = 10 ** random.randint(0, digits)
        value = random.choice([value, value, value // unit * unit, value // unit * unit + unit // 2])
        value = random.choice([0, 1, 29, limit, 10**scale]) if random.random() < 0.2 else value
        return Decimal(min(value, limit) * random.choice([1, 1, -1])).scaleb(-scale, EXACT)

    return pa.decimal128(precision, scale), draw


def floats(kind, edges):
    def draw(random):
        if random.random() < 0.35:
            return random.choice(FLOATS + edges)
        return random.choice([round(random.uniform(-100, 100), random.randint(0, 3)), random.gauss(0, 1) * 10 ** random.randint(-8, 14)])

    return kind, draw


def times(kind, per_day):
    def draw(random):
        days = random.choice([0, -1, 19782, 19753, -719162, 2932896]) if random.random() < 0.2 else random.randint(19000, 20000)
        return days * per_day + random.choice([0, random.randrange(per_day), random.randrange(24) * (per_day // 24)])

    return kind, draw


def texts(*lists):
    return pa.string(), lambda random: random.choice(random.choice(lists))


def columns(random):
    precision = random.randint(1, 38)
    return {
        "tiny": integers(8),
        "short": integers(16),
        "small": integers(32),
        "n": integers(64),
        "m": integers(64),
        "ms": (pa.int64(), lambda random: random.randint(-(10**11), 18 * 10**11)),
        "u8": integers(8, False),
        "u32": integers(32, False),
        "u64": integers(64, False),
        "price": decimals(9, 2),
        "rate": decimals(18, 9),
        "whole": decimals(38, 0),
        "fine": decimals(38, 18),
        "other": decimals(precision, random.randint(0, precision)),
        "single": floats(pa.float32(), [3.4028234663852886e38, 16777216.0]),
        "x": floats(pa.float64(), [1e300, 5e-324, 1.7976931348623157e308, 2.0**53]),
        "s": texts(WORDS, WORDS, INTEGER_TEXTS, NUMBER_TEXTS, TIME_TEXTS, LENIENT_TEXTS),
        "digits": texts(INTEGER_TEXTS),
        "kg": texts(NUMBER_TEXTS, NUMBER_TEXTS, INTEGER_TEXTS),
        "loose": texts(TIME_TEXTS),
        "b": (pa.bool_(), lambda random: random.random() < 0.5),
        "d": times(pa.date32(), 1),
        "ts": times(pa.timestamp("us"), 86_400_000_000),
        "start": times(pa.timestamp("ms"), 86_400_000),
        "instant": times(pa.timestamp("us", "UTC"), 86_400_000_000),
    }


def table(random):
    def array(kind, draw):
        return pa.array([None if random.random() < 0.06 else draw(random) for _ in range(ROWS)], kind)

    return pa.table({name: array(*column) for name, column in columns(random).items()})
