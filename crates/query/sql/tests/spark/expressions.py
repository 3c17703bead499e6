"""The forms that random expressions take, and the fixed cases that run with every seed.

In a form, `{n}` stands for a number, `{i}` for an integer, `{s}` for a string, `{b}` for a Boolean, `{t}` for a date
or a timestamp, `{v}` for a length of time and `{a}` for anything. Now and then an operand of another kind is put
there, which tests the implicit casts. `{type}` is a type, and `{op}` a comparison.
"""

from dataclasses import dataclass

from table import INTEGER_TEXTS, NUMBER_TEXTS, TIME_TEXTS


@dataclass(frozen=True)
class Form:
    text: str
    # Whether it must not compute an operand for a row that does not need it.
    is_lazy: bool = False
    # Whether libraries may differ in the last bits of its result.
    is_approximate: bool = False


def listed(text, **properties):
    return [Form(form.strip(), **properties) for line in text.strip().splitlines() for form in line.split(";")]


ARITHMETIC = listed("""
({n} + {n}); ({n} - {n}); ({n} * {n}); ({n} / {n}); ({n} / {n}); ({n} % {n}); div({n}, {n}); (- {n}); (+ {n}); abs({n})
({i} & {i}); ({i} | {i}); ({i} << {i}); ({i} >> {i}); round({n}); round({n}, {places}); floor({n}); ceil({n})
({t} + {i}); ({t} - {i}); ({t} - {t}); ({t} + {v}); ({t} - {v}); ({v} + {v}); ({v} - {v}); ({v} * {n}); ({v} / {n})
""")
CASTS = listed("CAST({a} AS {type}); TRY_CAST({a} AS {type}); CAST({n} AS {type}); CAST({a} AS STRING)")
COMPARISONS = listed("""
({n} {op} {n}); ({a} {op} {a}); ({s} {op} {n}); ({t} {op} {t}); ({v} {op} {v}); ({n} BETWEEN {n} AND {n})
({t} NOT BETWEEN {t} AND {t}); ({n} IN ({n}, {n})); ({t} NOT IN ({t}, {t})); ({a} IN ({a})); (NOT {b}); ({a} IS NULL)
({b} IS NOT TRUE); greatest({n}, {n}); least({n}, {n}, {n}); greatest({t}, {t}); nullif({n}, {n}); nullif({a}, {a})
""")
CHOICES = listed("""
CASE WHEN {b} THEN {n} ELSE {n} END; CASE WHEN {b} THEN {a} WHEN {b} THEN {a} END; CASE {n} WHEN {n} THEN {t} ELSE {t} END
coalesce({n}, {n}); coalesce({a}, {a}); nvl({t}, {t}); ({b} AND {b}); ({b} OR {b})
""", is_lazy=True)
FUNCTIONS = listed("""
substr({s}, {i}); substr({s}, {i}, {i}); ({s} || {s}); ({a} || {a}); concat_ws('-', {a}, {a}); length({s}); upper({s}); reverse({s})
replace({s}, {s}, {s}); ({s} LIKE '%1%'); instr({s}, {s}); trim({s}); lpad({s}, 9, {s}); contains({s}, {s}); sign({n}); isnan({n})
to_timestamp({n}); to_timestamp({s}); to_date({s}); to_date({t}); CAST(from_unixtime({i}) AS STRING); year({t}); day({t}); hour({t})
nanvl({n}, {n}); sqrt({n})
""") + listed("power({n}, {n}); exp({n}); ln({n}); log10({n}); atan({n})", is_approximate=True)
FAMILIES = [ARITHMETIC] * 5 + [CASTS] * 4 + [COMPARISONS] * 3 + [CHOICES] + [FUNCTIONS] * 2

TYPES = ["BOOLEAN", "TINYINT", "SMALLINT", "INT", "BIGINT", "FLOAT", "DOUBLE", "STRING", "DATE", "TIMESTAMP", "TIMESTAMP_NTZ", "DECIMAL"]
OPERATORS = ["=", "<>", "<", "<=", ">", ">=", "<=>", "IS DISTINCT FROM"]
CONSTANTS = """
0; 1; 2; 3; -1; 7; 100; 1000; -128; 1000000; 2147483647; -2147483648; 2147483648; 9223372036854775807; 9223372036854775808
0.0; 0.01; 0.1; 0.5; 1.5; -2.50; 1000.0; 3.14159; 0.0000001; 123456789012345678.9; 0.33333333333333333333333333333333333333
1L; 1e0; 0e0; -1.5e0; 1e-1; 1e10; CAST(0.1 AS FLOAT); NULL; true; false; DATE '2024-03-05'; DATE '1970-01-01'
TIMESTAMP '2024-03-05 01:02:03.5'; INTERVAL 1 DAY; INTERVAL 90 MINUTE; INTERVAL 36 HOUR; INTERVAL 1 MONTH; INTERVAL '-1' YEAR
"""


def constants(random):
    texts = random.sample(INTEGER_TEXTS, 3) + random.sample(NUMBER_TEXTS, 3) + random.sample(TIME_TEXTS, 3)
    return [form.text for form in listed(CONSTANTS)] + [f"'{text}'" for text in texts]


def type_name(random):
    precision = random.choice([random.randint(1, 38), 18, 38])
    decimal = f"DECIMAL({precision}, {random.randint(0, min(precision, random.choice([3, 38])))})"
    return decimal if random.random() < 0.25 else random.choice(TYPES)


# Each of these once gave a wrong answer, or was refused.
REGRESSIONS = listed("""
CAST(price / 0.01 AS INT); CAST(0.29 / 0.01 AS INT); to_timestamp(ms / 1000.0); kg > 1.5; '1.54' > 1.5; kg IN (1.5, 2)
CAST(from_unixtime(ms / 1000) AS STRING); substr(s, 1, length(s) / 2); NOT (substr(s, 1, length(s) / 2) = 'he'); -(kg + 0.5)
s < NULL; s IN (NULL, 'hello'); m <> 0 AND n % m = 0; m = 0 OR price / m > 1
'1' || 2 * 3; 1 + 2 || 3; 7 - 2 || 1 * 2 || 5 - 1; small & 6 << 1; 1 << 2 & 12 | 1 + 2 * 3 >> 1; -2 * -3 || 1; 8 / 2 / 2 || 1
(ts - NULL) * 2; price % '0'; 9223372036854775807 << 2.5; (d - DATE '2024-01-01') * '1.5'; '2024-03-05' - (d - DATE '2024-01-01')
""")
# These were compared with DuckDB, or were refused, before Spark's rules were adopted.
FORMERLY_OTHERWISE = listed("""
price / m; price / 3.0; price / 3; price / 0.25; n / 0.3; single / 3; single * 3; single * 0.5; single = 0.1; d - DATE '2024-01-01'
CAST(instant AS STRING); div(price, 2); CAST(ceil(x) AS STRING); CAST(ms AS TIMESTAMP); CAST(price AS DECIMAL); to_timestamp(ms / 1000)
extract(day FROM ts - start + INTERVAL 1 HOUR); 2.00 / 3; CAST(1.005e0 AS DECIMAL(3, 2))
""")
# So were these. Each has its operands, since Spark would round them.
ROUNDED_BY_SPARK = [("({n} > {n})", ["whole", "1.5"]), ("({n} IN ({n}, {n}))", ["whole", "1", "2.5"])]
