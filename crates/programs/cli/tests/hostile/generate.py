"""Makes a hostile but legal query, and a table for it, from a seed.

Each case is extreme in one or two ways and ordinary in the others, so that it ends in a few seconds and so
that most cases run to the end.
"""

import random

from case import Case, listed, noise, repetitive

MAX_SQL_BYTES = 250_000
EXTREME_INTEGERS = [-(2**63), -(2**63) + 1, -(2**32), -(2**31), -1, 0, 2**31 - 1, 2**31, 2**32, 2**62, 2**63 - 1]
EXTREME_FLOATS = ["nan", "inf", "-inf", "1e308", "-1e308", "5e-324", "-0.0", "9.3e18"]
REGEXES = [r"\pL{9}", r"(a|b)*c", r"[0-7].{14}[a-f]$", r"(?i)\pL+\d", r"(.)(.)(.)", r"^", r"\b\w+\b", r"(\w{30}){30}"]
LIKE_PATTERNS = ["%a%", "a_%", "%a_____________b%", "%", "_", "%1%2%3%"]

# For each type of result, the expressions that give it. A letter in braces is an operand: an Integer, a small
# Number, a Float, a String, a Timestamp, a Boolean, a Regular expression or a LIKE pattern.
FORMS = {
    "I": """({I} + {N}); ({I} % 97); ({I} // {N}); xor({I}, {I}); ({I} * {N}); ({I} & {I}); ({I} << {N}); ({I} >> {N}); (-{I}); abs({I}); gcd({I}, {I});
        lcm({N}, {N}); factorial({N}); ascii({S}); bit_length({S}); octet_length({S}); character_length({S});
        strpos({S}, {S}); find_in_set({S}, {S}); levenshtein({S}, left({S}, 9)); regexp_count({S}, {R});
        regexp_count({S}, {R}, {N}); regexp_instr({S}, {R}); to_unixtime({T}); date_part('year', {T});
        greatest({I}, {I}); least({I}, {I}); nullif({I}, {I}); nvl({I}, {I}); TRY_CAST({F} AS BIGINT);
        TRY_CAST({S} AS BIGINT); CASE WHEN {B} THEN {I} ELSE {I} END""",
    "F": """acos({F}); acosh({F}); asin({F}); asinh({F}); atan({F}); atan2({F}, {F}); atanh({F}); cbrt({F}); ceil({F});
        cos({F}); cosh({F}); cot({F}); degrees({F}); exp({F}); floor({F}); ln({F}); log({F}, {F}); log10({F}); log2({F});
        nanvl({F}, {F}); pi(); power({F}, {N}); radians({F}); round({F}, {N}); signum({F}); sin({F}); sinh({F});
        sqrt(abs({F})); tan({F}); tanh({F}); trunc({F}, {N}); ({F} * {F}); ({F} / {F}); CAST({I} AS DOUBLE);
        CAST(round(CAST({N} AS DECIMAL(38, 9)), {N}) AS DOUBLE)""",
    "S": """TRIM(BOTH 'a1' FROM {S}); ltrim({S}); TRIM(TRAILING left({S}, 9) FROM {S}); chr({N}); concat({S}, {S}); concat_ws({S}, {S}, 'x');
        lower({S}); upper({S}); initcap({S}); repeat({S}, {N}); replace({S}, 'a', {S}); split_part({S}, 'a', {N});
        to_hex({I}); left({S}, {N}); right({S}, {N}); lpad({S}, {N}, {S}); rpad({S}, {N}); reverse({S});
        substr({S}, {N}); substr({S}, {N}, {N}); substr_index({S}, 'b', {N}); translate({S}, {S}, 'äb');
        overlay({S} PLACING {S} FROM {N} FOR {N}); regexp_replace({S}, {R}, 'x', ''); regexp_replace({S}, '(' || {R} || ')', '\\1', 'g');
        encode({S}, 'hex'); encode(decode(encode({S}, 'base64'), 'base64'), 'hex'); to_char({T}, '%Y-%j');
        ({S} || {S}); CAST({I} AS VARCHAR); CAST({F} AS VARCHAR); CAST({T} AS VARCHAR); coalesce({S}, {S});
        greatest({S}, {S}); CAST(make_time({N}, {N}, {N}) AS VARCHAR); CAST(to_time('01:02:03') AS VARCHAR);
        CASE WHEN {B} THEN {S} ELSE {S} END""",
    "T": """date_trunc('week', {T}); date_bin(INTERVAL '7 minutes', {T}); from_unixtime({N}); to_timestamp({N});
        to_timestamp_micros({I}); to_timestamp_millis({N}); to_timestamp_nanos({I}); to_timestamp_seconds({N});
        CAST(make_date({N}, {N}, {N}) AS TIMESTAMP); CAST(to_date({T}) AS TIMESTAMP); to_local_time({T});
        ({T} + INTERVAL '1 month'); CAST(current_date() AS TIMESTAMP)""",
    "B": """({I} < {I}); ({S} = {S}); ({F} > {F}); ({B} AND {B}); ({B} OR {B}); (NOT {B}); ({S} LIKE {L}); ({S} ILIKE {L});
        ({S} ~ {R}); ({S} !~* {R}); regexp_like({S}, {R}); contains({S}, {S}); starts_with({S}, {S});
        ends_with({S}, {S}); isnan({F}); iszero({F}); ({I} IN ({I}, {I}, 3)); ({S} IS NULL);
        ({I} BETWEEN {I} AND {I})""",
}
FORMS = {kind: [form.strip() for form in forms.split(";")] for kind, forms in FORMS.items()}


def log_uniform(rng, least, most):
    return round(least * (most / least) ** rng.random())


def pick_by_row(values, salt):
    """Returns DuckDB's SQL that picks one of these constants in each row."""
    return f"[{', '.join(values)}][(hash(i, {salt}) % {len(values)})::INT + 1]"


def quoted(texts):
    return [f"'{text}'" for text in texts]


class Generator:
    def __init__(self, rng, rows, string_bytes, columns=2, is_extreme=False, long_rows=None):
        self.rng = rng
        self.rows = max(rows, 3)
        self.string_bytes = string_bytes
        # How many columns of integers, of floats and of strings the table has.
        self.columns = columns
        self.is_extreme = is_extreme
        # The number of rows with long strings, if only the last rows have them.
        self.long_rows = long_rows

    def table(self):
        rng = self.rng
        # A rare row is unlikely to be in the planner's sample.
        is_rare = f"i % {rng.choice([7, self.rows])} = {rng.choice([2, self.rows * 2 // 3])}"
        text = rng.choice([noise, repetitive]) if self.columns < 10 else repetitive
        length = self.string_bytes
        length = rng.choice([length, length, f"(hash(i) % {length + 1})::INT", f"if(i > {self.rows // 2}, {length}, 9)"])
        distinct = rng.choice([5, self.rows // 2 + 1, self.rows])
        if self.long_rows:
            text = repetitive
            length = f"if(i < {self.rows - self.long_rows}, 24, {self.string_bytes})"
        prefix = rng.choice(["''", "''", "'ßİ😀'", "if(i % 5 = 0, NULL, '')"])

        def extreme(values, type_name, ordinary):
            value = pick_by_row(quoted(values), rng.randrange(99)) + f"::{type_name}"
            return f"if({is_rare}, {value}, {ordinary})" if self.is_extreme else ordinary

        def columns(at):
            integer = extreme(EXTREME_INTEGERS, "BIGINT", f"(hash(i, {at}) % {distinct})::BIGINT")
            double = extreme(EXTREME_FLOATS, "DOUBLE", f"hash(i, {at}) % 9999 / 7")
            string = text(length if at == 0 or self.columns > 2 else 20, f"i % {distinct} + {at}")
            return f"{integer} AS i{at}, {double} AS f{at}, {prefix} || {string} AS s{at}"

        regex = pick_by_row(quoted(rng.sample(REGEXES, 2)), 1) + rng.choice(["", " || i % 9"])
        like = f"repeat({pick_by_row(quoted(LIKE_PATTERNS), 2)}, {rng.choice([1, 1, 12, 60])})"
        small = extreme(EXTREME_INTEGERS, "BIGINT", "i % 12 + 1")
        micros = extreme([-(2**62), 2**62, 2**58], "BIGINT", "i * 99999999")
        return (
            f"SELECT i, {small} AS n, make_timestamp({micros}) AS ts, {regex} AS r, {like} AS l, "
            f"{listed(self.columns, columns)} FROM range({self.rows}) t(i)"
        )

    def leaf(self, kind):
        rng = self.rng
        at = rng.randrange(self.columns)
        number = rng.choice(EXTREME_INTEGERS) if self.is_extreme and rng.random() < 0.3 else rng.randint(1, 12)
        # A pattern from the data is compiled again for each batch, which is slow.
        is_small = self.rows <= 3000
        return rng.choice(
            {
                "I": ["i", f"i{at}", f"i{at}", f"({number})"],
                "N": ["n", f"({number})"],
                "F": [f"f{at}", f"f{at}", "2.5e0"],
                "S": [f"s{at}", f"s{at}", f"s{at}", "'a,b'"],
                "T": ["ts"],
                "B": [f"(i % {rng.randint(2, 40)} > 0)"],
                "R": quoted(rng.sample(REGEXES[:-1], 2)) + ["r"] * is_small,
                "L": quoted(rng.sample(LIKE_PATTERNS, 2)) + ["l"] * is_small,
            }[kind]
        )

    def expression(self, kind, depth):
        """One operand gets all the remaining depth and the others are shallow, so the size grows slowly."""
        if depth <= 0 or kind not in FORMS:
            return self.leaf(kind)
        first, *pieces = self.rng.choice(FORMS[kind]).split("{")
        deep = self.rng.choice([at for at, piece in enumerate(pieces) if piece[0] in FORMS] or [None])
        for at, piece in enumerate(pieces):
            left = depth - 1 if at == deep else min(depth - 1, self.rng.randrange(2))
            first += self.expression(piece[0], left) + piece[2:]
        return first

    def aggregate(self, kinds, depth, distinct_share):
        rng = self.rng
        kind = rng.choice(kinds)
        function = rng.choice(["min", "max", "count"] + ["sum", "avg"] * (kind in "IF"))
        distinct = "DISTINCT " if rng.random() < distinct_share else ""
        condition = f" FILTER (WHERE i % 1000 > {rng.randrange(1000)})" if rng.random() < 0.4 else ""
        return f"{function}({distinct}{self.expression(kind, depth)}){condition}"

    def query(self, keys, outputs, max_cube=3, where=None):
        rng = self.rng
        keys = list(dict.fromkeys(keys))
        some = ", ".join(f"k{at}" for at in range(min(len(keys), max_cube)))
        rest = [f"k{at}" for at in range(max_cube, len(keys))]
        grouping = rng.choice([some, some, f"CUBE ({some})", f"ROLLUP ({some})", f"GROUPING SETS (({some}), (k0), ())"])
        select = [f"{key} AS k{at}" for at, key in enumerate(keys)]
        size = sum(map(len, select)) * 2
        for at, output in enumerate(outputs):
            size += len(output) + 12
            if at == 0 or size < MAX_SQL_BYTES:
                select.append(f"{output} AS c{at}")
        sql = f"SELECT {', '.join(select)} FROM t"
        sql += f" WHERE {where}" if where else ""
        sql += f" GROUP BY {', '.join([grouping, *rest])}"
        order = rng.sample(range(1, len(select) + 1), min(len(select), rng.choice([1, 2, 200])))
        sql += rng.choice(["", f" ORDER BY {', '.join(map(str, order))} DESC"])
        return sql + rng.choice(["", "", "", f" LIMIT {log_uniform(rng, 1, 100_000)}"])

    def plain_keys(self):
        return self.rng.sample(["i", "i % 2", "i % 3", "i % 101", "i0", "s1"], self.rng.randint(1, 3))


def many_aggregates(rng):
    count = log_uniform(rng, 100, 5000)
    made = Generator(rng, log_uniform(rng, 300_000, 3_000_000) // count, rng.choice([8, 40, 200]), columns=3)
    kinds = rng.choice(["I", "S", "IS", "IFST"])
    depth = rng.randrange(2)
    distinct_share = rng.choice([0, 0, 0.05, 1])
    return made, made.query(made.plain_keys(), [made.aggregate(kinds, depth, distinct_share) for _ in range(count)], 2)


def many_results(rng):
    count = log_uniform(rng, 30, 7000)
    made = Generator(rng, log_uniform(rng, 300_000, 3_000_000) // count, rng.choice([8, 40, 200]))
    forms = ["max(i0) + #", "max(s0) || '#'", "sum(f0) * #", "sum(i0) + #", "count(*) > #", "lpad(min(s1), # % 90)", "#"]
    forms = rng.sample(forms, rng.randint(1, 3))
    return made, made.query(["i"], [rng.choice(forms).replace("#", str(at)) for at in range(count)])


def many_columns(rng):
    count = log_uniform(rng, 10, 600)
    made = Generator(rng, log_uniform(rng, 30_000, 300_000) // count, log_uniform(rng, 8, 400), columns=count)
    columns = [f"{kind}{at}" for kind in rng.sample("ifs", rng.randint(1, 3)) for at in range(count)]
    split = rng.choice([0, len(columns) // 2, len(columns)])
    function = rng.choice(["max({})", "count({})", "count(DISTINCT {})"])
    return made, made.query(["i % 999", *columns[:split]], ["count(*)", *map(function.format, columns[split:])], 2)


def long_strings(rng):
    length = log_uniform(rng, 20_000, 3_000_000)
    made = Generator(rng, log_uniform(rng, 20_000_000, 70_000_000) // length, length)
    depth = rng.choice([0, 0, 1, 2])
    keys = made.plain_keys() + rng.choice([[], ["s0"], [made.expression("S", depth) + " || s1"]])
    outputs = [made.aggregate("S", depth, 0.3) for _ in range(rng.randint(1, 3))]
    outputs += rng.sample(["min(s0)", "max(s0)", "count(DISTINCT s0)", "upper(max(s0))"], rng.randint(1, 2))
    return made, made.query(rng.sample(keys, len(keys)), outputs)


def many_sets(rng):
    count = rng.randint(4, 12)
    length = log_uniform(rng, 8, 20_000)
    made = Generator(rng, min(300_000, 200_000_000 // length) >> count, length)
    keys = [f"i % {at + 2}" for at in range(count - 1)] + [rng.choice(["s0", "s1", "i"])]
    outputs = [made.aggregate("IISF", 0, 0.2) for _ in range(log_uniform(rng, 1, 12))]
    return made, made.query(keys, outputs, count)


def deep_expressions(rng):
    made = Generator(rng, log_uniform(rng, 500, 20_000), log_uniform(rng, 8, 600))
    outputs = [made.aggregate("IFSTB", log_uniform(rng, 3, 22), 0.1) for _ in range(rng.randint(1, 4))]
    return made, made.query(made.plain_keys(), outputs, where=rng.choice([None, made.expression("B", 4)]))


def many_operands(rng):
    count = log_uniform(rng, 100, 9000)
    made = Generator(rng, 20_000_000 // count // rng.choice([4, 20]), log_uniform(rng, 8, 200))

    def operands(form, separator=", ", most=count):
        return separator.join(form.replace("#", str(at)) for at in range(min(count, most)))

    value = rng.choice(
        [
            f"greatest({operands('i0+#')})",
            f"least({operands('sin(f0+#)')})",
            f"concat({operands('left(s0,#)')})",
            f"coalesce({operands('nullif(i0,#)')})",
            f"i IN ({operands('i0+#')})",
            "s0 IN (" + operands("'#'") + ")",
            "CASE " + operands("WHEN i=# THEN s0||'#'", " ") + " END",
            operands("i0*#", "+", 390),
            operands("s0 LIKE '%#_a%'", " OR ", 390),
            operands(r"s0 ~ '\w#'", " OR ", 60),
        ]
    )
    if rng.random() < 0.3:
        return made, made.query(made.plain_keys(), ["count(*)"], where=f"({value}) IS NOT NULL")
    return made, made.query(made.plain_keys(), [f"max({value})"])


def large_patterns(rng):
    made = Generator(rng, log_uniform(rng, 10, 100), log_uniform(rng, 30, 20_000))
    times = log_uniform(rng, 1, 300_000)
    count = rng.choice([times, f"{times} + i % 3"])
    if rng.random() < 0.5:
        value = f"s0 {rng.choice(['LIKE', 'ILIKE'])} repeat('{rng.choice(LIKE_PATTERNS)}', {count})"
    else:
        count = rng.choice([count, log_uniform(rng, 1, 300), f"{log_uniform(rng, 1, 300)} + i % 3"])
        pattern = f"repeat('{rng.choice(REGEXES + ['a', '(a?)', '[^a]'])}', {count})"
        forms = ["s0 ~ #", "s0 ~* #", "regexp_count(s0, #)", "regexp_replace(s0, '(' || # || ')', '\\1', '')", "regexp_like(s0, #, 'i')"]
        value = rng.choice(forms).replace("#", pattern)
    return made, made.query(made.plain_keys(), [f"max({value})"])


def extreme_arguments(rng):
    made = Generator(rng, log_uniform(rng, 100, 200_000), 12, is_extreme=True)
    outputs = [made.aggregate("IFSST", rng.randint(1, 2), 0.1) for _ in range(rng.randint(1, 2))]
    return made, made.query(made.plain_keys(), outputs)


def many_groups(rng):
    """Fills every buffer, so that any memory outside the budgets exceeds the cap."""
    length = log_uniform(rng, 8, 3000)
    made = Generator(rng, min(500_000, 60_000_000 // length), length)
    outputs = [made.aggregate("IFS", rng.randrange(3), 0.25) for _ in range(log_uniform(rng, 1, 10))]
    return made, made.query(["i", rng.choice(["s0", "i0"])], outputs)


def late_long_strings(rng):
    """The buffers fill with short strings, and then come long ones that the planner's sample has missed."""
    length = log_uniform(rng, 20_000, 1_200_000)
    made = Generator(rng, 500_000, length, long_rows=log_uniform(rng, 1_000_000, 30_000_000) // length + 1)
    outputs = rng.sample(["min(s0)", "max(s0)", "count(DISTINCT s0)", "max(upper(s0))"], rng.randint(1, 2))
    return made, made.query(["i", rng.choice(["s0", "i0", "i % 3"])], outputs)


SHAPES = [
    many_aggregates,
    many_results,
    many_columns,
    long_strings,
    many_sets,
    deep_expressions,
    many_operands,
    large_patterns,
    extreme_arguments,
    many_groups,
    late_long_strings,
]


def case(seed):
    rng = random.Random(seed)
    shape = SHAPES[seed % len(SHAPES)]
    made, sql = shape(rng)
    parquet = [f"FORMAT parquet, COMPRESSION {codec}" for codec in ("snappy", "snappy", "zstd")]
    return Case(
        f"seed {seed} ({shape.__name__}, {made.rows} rows, strings of {made.string_bytes} bytes)",
        made.table(),
        sql,
        may_retry=shape is late_long_strings,
        workers=rng.choice([1, 1, 3]),
        file_options=rng.choice(parquet + ["FORMAT csv"] * (not made.is_extreme)),
    )
