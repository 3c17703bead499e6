"""Cases of date patterns, of units and zones by name, and of casts of text to times and intervals."""

import datetime
import re

from case import Case, mutated, words

ZONES = ["UTC", "Europe/Oslo", "Asia/Kolkata", "America/Sao_Paulo"]
SECOND = 10**6
DAY = 86_400 * SECOND
# The clocks changed at these instants, in Oslo and in São Paulo.
CHANGES = [1_806_195_600 * SECOND, 1_824_944_400 * SECOND, 1_541_300_400 * SECOND, 1_550_368_800 * SECOND]
NOISE = "0012369 -:+.TZa"
SEPARATORS = [*"--//::.,    ", "", "", "  ", "é"]
OTHER_UNITS = words("y yr years yyyy qtr mon mm months w weeks d dd days h hours m min minutes yearofweek dow_iso")
OFFSETS = ["+02", "-0530", "+05:30", "+0200", "-03:00", "Z", "+00:00", "+19:00", "+01:02:03"]

# Each field, with a pattern of Python's that writes a text for it. The fields of one line exclude each other.
SPARK_FIELDS = [
    {"yyyy": "%Y", "y": "%Y", "yy": "%y"},
    {"MM": "%m", "M": "%-m", "MMM": "%b", "MMMM": "%B"},
    {"dd": "%d", "d": "%-d", "DDD": "%j"},
    {"HH": "%H", "H": "%-H", "hh a": "%I %p", "ah": "%p%-I", "HH:mm": "%H:%M", "H:m": "%-H:%-M", "HHmm": "%H%M", "a": "%p"},
    {"ss": "%S", "s": "%-S"},
    {"SSS": "123", "SSSSSS": "%f", "SSSSSSSSS": "%f789"},
    {"X": "+02", "XX": "Z", "XXX": "-05:30", "x": "+0530", "xx": "-0100", "xxx": "+00:00", "Z": "+0200", "'T'": "T", "''": "'"},
]
RARE_SPARK_FIELDS = {"E": "%a", "EEEE": "%A", "Q": "1", "YYYY": "%Y", "mm": "%M", "hh": "%I", "dd": "%d", "yyyy": "%y", "'": "", "b": ""}
DUCKDB_FIELDS = [
    ["%Y", "%Y", "%y", "%-y"],
    ["%m", "%-m", "%b", "%B", "%h"],
    ["%d", "%-d"],
    ["%H", "%-H", "%I %p", "%p%-I", "%I", "%H%p", "%p"],
    ["%M", "%-M"],
    ["%S", "%-S"],
    ["%f", "%g", "%%"],
    ["%z", "%Z ", "%a", "%A"],
]
DUCKDB_PATTERNS = ["%c", "%x %X", "%x %T.%n", "%G-%V-%u", "%Y %U %w", "%Y %W %w", "%Y %j", "%y %-j", "%c %Z", "%c.%f%z"]
RARE_DUCKDB_FIELDS = words("%j %U %W %V %G %u %w %Y %d %H %F %R %e %s %-Y %:z %.f %3f %E %")


def instant(random):
    if random.random() < 0.4:
        return random.choice(CHANGES) + random.randint(-8, 8) * 1800 * SECOND
    return random.randint(0, 25_000 * DAY) // (unit := random.choice([1, 500, SECOND // 2])) * unit


def any_time(random):
    """The engines' zones differ before 1970, so this is for times without one."""
    return instant(random) + random.choice([0, 0, -25_000, -720_000, -750_000, 3_000_000]) * DAY


def local_time(random):
    return datetime.datetime.min.replace(year=1970) + datetime.timedelta(microseconds=instant(random))


def spoiled(random, text):
    return random.choice([text, text, text.upper(), mutated(random, text, NOISE), mutated(random, text, NOISE)])


def fields_in_order(random, choices, rare):
    fields = [random.choice(line) for line in choices if random.random() < 0.55]
    if has_rare := random.random() < 0.15:
        fields += random.sample(rare, random.randint(1, 2))
    if random.random() < 0.3:
        random.shuffle(fields)
    return fields, has_rare


def spark_patterns(random):
    for _ in range(2500):
        fields, _ = fields_in_order(random, [list(it.items()) for it in SPARK_FIELDS], list(RARE_SPARK_FIELDS.items()))
        gaps = random.choices(SEPARATORS, k=len(fields))
        pattern, writer = ("".join(field[side] + gap for field, gap in zip(fields, gaps, strict=True)) for side in (0, 1))
        zone = random.choice(ZONES)
        for form in ["unix_micros(to_timestamp(s, p))", "CAST(to_date(s, p) AS STRING)", "unix_timestamp(s, p)"]:
            text = spoiled(random, local_time(random).strftime(writer))
            # A spoiled year may be one for which the engines' zones differ.
            yield Case(form, {"s": text, "p": pattern}, zone=zone if "y" not in pattern or "to_date" in form else "UTC")
        yield Case("unix_timestamp(s, p)", {"s": f"{local_time(random):%F %R}", "p": "yyyy-MM-dd HH:mm"}, zone=zone)
        yield Case("date_format(a, p)", {"a": instant(random), "p": pattern}, zone=zone)
        yield Case("date_format(d, p)", {"d": instant(random) // DAY, "p": pattern}, zone=zone)
        yield Case("date_format(t, p)", {"t": any_time(random), "p": pattern})


def duckdb_patterns(random):
    for _ in range(1500):
        fields, has_rare = fields_in_order(random, DUCKDB_FIELDS, RARE_DUCKDB_FIELDS)
        pattern = "".join(field + random.choice(SEPARATORS) for field in fields)
        if not pattern or random.random() < 0.2:
            pattern = random.choice(DUCKDB_PATTERNS)
        own = {"%c": "%F %T", "%x": "%F", "%g": "12", "%n": "%f789", "%z": random.choice(OFFSETS), "%Z": "UTC"}
        zone = random.choice(ZONES)
        text = local_time(random).strftime(re.sub("%.", lambda field, own=own: own.get(field[0], field[0]), pattern))
        # Fields that contradict each other do not fit here, and nor do other spellings of a zone.
        for form, zone_of_form in [("strptime", "UTC" if "z" in pattern.lower() else zone), ("to_timestamp", "UTC")]:
            operands = {"s": spoiled(random, text), "p": pattern}
            may_fail = has_rare or ("%Z" in pattern and operands["s"] != text)
            if form == "strptime" or not (has_rare or "%n" in pattern):
                shown = "strftime({}(s, p), '%c.%f')"
                yield Case(shown.format(form), operands, shown.format("strptime"), zone_of_form, may_fail, form == "strptime")
        zoned = {"s": f"{local_time(random):%F %T} {random.choice(ZONES)}", "p": "%c %Z"}
        yield Case("unix_micros(to_timestamp(s, p))", zoned, "epoch_us(strptime(s, p))", zone)
        yield Case("strftime(a, p)", {"a": instant(random), "p": pattern}, zone=zone)
        yield Case("strftime(d, p)", {"d": any_time(random) // DAY, "p": pattern}, zone=zone)
        yield Case("strftime(t, p)", {"t": any_time(random), "p": pattern}, zone=zone)


def spark_casts(random):
    writers = ["%F", "%Y-%-m-%-d", "%Y", "%Y%m%d", "%F %T", "%FT%T.%f", "%F %R", "%F %H", "%FT%H%M%S", "%F %R:60", "%d/%m/%Y"]
    timestamp = "CAST(s AS TIMESTAMP)"
    for _ in range(1500):
        zone = random.choice(["", "", "", " UTC", " GMT+1", " Etc/GMT-2", *random.sample(OFFSETS, 2)])
        operands = {"s": spoiled(random, local_time(random).strftime(random.choice(writers))) + zone}
        # Spark puts a time of day alone on today.
        if re.match(r"\s*(T|\d\d?:)", operands["s"]):
            continue
        for name in ["DATE", "TIMESTAMP", "TIMESTAMP_NTZ"]:
            yield Case(f"CAST({random.choice(['CAST', 'TRY_CAST'])}(s AS {name}) AS STRING)", operands)
        yield Case("to_unixtime(s)", operands, f"unix_seconds({timestamp})")
        yield Case("unix_millis(to_timestamp_millis(s))", operands, f"unix_millis({timestamp})")


def spark_names(random):
    units = words("year quarter month week day hour minute second millisecond microsecond")
    for _ in range(500):
        unit = random.choice([str.lower, str.upper])(random.choice(units))
        yield Case("unix_micros(date_trunc(p, a))", {"p": unit, "a": instant(random)}, zone=random.choice(ZONES), is_constant=True)
        field = random.choice(units[:6] + ["doy"] + random.sample(OTHER_UNITS, 2))
        operands = {"p": field, "a": instant(random)}
        yield Case("date_part(p, a)", operands, f"date_part('{field}', a)", random.choice(ZONES), field not in units, is_constant=True)
        day = spoiled(random, random.choice(["MO", "tue", "Wednesday", "Thur", "sunday"]))
        yield Case("CAST(next_day(d, p) AS STRING)", {"p": day, "d": instant(random) // DAY})
        yield Case("unix_micros(to_utc_timestamp(a, p))", {"p": random.choice(ZONES), "a": instant(random)})
        zone = random.choice(ZONES + OFFSETS + ["GMT+2"])
        operands = {"p": (name := spoiled(random, zone)), "a": instant(random)}
        for function in ["from_utc_timestamp", "to_utc_timestamp"]:
            yield Case(f"unix_micros({function}(a, p))", operands, may_fail=name != zone, is_constant=True)


def duckdb_casts(random):
    units = words("years quarter months mon weeks day d hours h minute m seconds s ms us decades centuries c nanoseconds mins yrs")
    for _ in range(1200):
        writer = random.choice(["%T", "%R", "%-H:%-M", "%T.%f", "%T.%f789", "%F %T", "%FT%TZ", "%T+02", "%H%M", "%H", "%I:%M %p"])
        clean = local_time(random).strftime(writer)
        operands = {"s": (text := spoiled(random, clean))}
        yield Case("CAST(CAST(s AS TIME) AS STRING)", operands, may_fail=text != clean)
        yield Case("CAST(CAST(to_time(s) AS TIME) AS STRING)", operands, "CAST(s AS TIME)", may_fail=text != clean)
        numbers = [round(random.uniform(-20, 50), random.choice([None, None, 1, 2, 7])) for _ in range(random.randint(1, 2))]
        clean = " ".join(f"{number}{random.choice(['', ' ', ' '])}{random.choice(units)}" for number in numbers)
        operands = {"p": (text := spoiled(random, clean)), "t": instant(random)}
        for interval in ["CAST(p AS INTERVAL)", "INTERVAL p"]:
            reference = f"epoch_us(t + {interval})"
            yield Case(f"unix_micros(t + {interval})", operands, reference, may_fail=text != clean, is_constant="(" not in interval)
        truncated = {"p": random.choice(words("y yr years mon months w weeks d days h hours m min s ms us")), "t": instant(random)}
        yield Case("unix_micros(date_trunc(p, t))", truncated, "epoch_us(date_trunc(p, t))", may_fail=True, is_constant=True)
        zoned = {"p": random.choice(ZONES), "t": instant(random), "a": instant(random)}
        for time in "ta":
            yield Case(f"unix_micros({time} AT TIME ZONE p)", zoned, f"epoch_us({time} AT TIME ZONE p)", is_constant=True)
        cast = f"CAST(t AS TIMESTAMP({random.choice('03')}))"
        yield Case(f"unix_micros({cast})", {"t": any_time(random)}, f"epoch_us({cast}::TIMESTAMP)")


def duckdb_differences(random):
    for unit in words("year quarter month week day hour hour minute second millisecond microsecond") * 120:
        start = instant(random)
        end = start + random.randint(-99, 99) * random.choice([7001, 600 * SECOND, DAY // 9, 9 * DAY])
        operands = {"p": unit, "a": start, "b": end, "t": end, "d": start // DAY}
        # docs/reference/functions.md lists the days that have no midnight, and the local times that the clocks repeat.
        if unit == "hour" and any(0 < change - time <= 3600 * SECOND for change in CHANGES[1::2] for time in (start, end)):
            continue
        with_midnights = ZONES[:3]
        instants = ZONES if unit in ("hour", "minute") else with_midnights
        for pair, zones in {"a, b": instants, "a, t": ["Asia/Kolkata"], "d, b": with_midnights, "d, t": ZONES}.items():
            yield Case(f"date_diff(p, {pair})", operands, zone=random.choice(zones), is_constant=True)


GENERATORS = {
    "DuckDB": [duckdb_patterns, duckdb_casts, duckdb_differences],
    "Spark": [spark_patterns, spark_casts, spark_names],
}
