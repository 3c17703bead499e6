"""Every scalar function and operator on ordinary arguments, grouped by the engines that must agree on them.

Arithmetic, casts, coercions and comparisons have a test of their own, in `crates/query/sql/tests/spark`.
The columns are in `scalars.ROWS`. A pair is our expression and its equivalent in the other engine.
"""

SPARK_AND_DUCKDB = r"""
n + m; n - m; n * m; n / m; n % m; mod(n, m); -n; n / 2; 1 / m; NULL / m; small / small; big / m; x / m; x / 0.5; x % 2
price + n; price * price; price % 2; n * 0.5; n & m; n | m; m >> 1; abs(m) << 2
n = m; n <> m; n < price; price >= x; n BETWEEN -7 AND m; n IN (7, NULL); n IS DISTINCT FROM m; n > 0 AND m > 0
digits = n; digits IN (7, 10); s < 'b'; s = 'hello'; s IS NULL
CASE WHEN n > 0 THEN n / m ELSE price END; CASE n WHEN 7 THEN s END
coalesce(n, m); ifnull(n, 0); nullif(n, 7); greatest(n, m); least(n, m, price); greatest(s, 'c')
abs(n); abs(price); sign(x); ceil(price); ceil(x); ceil(n); floor(price); floor(x); floor(n)
round(price); round(price, 1); round(x); round(n, -1); round(big); round(x, -1); round(single, 2); round(x * 1e300, 20)
sqrt(abs(n)); sqrt(abs(single)); cbrt(x); exp(m); exp(single); ln(abs(m)); log10(abs(m)); log2(abs(m)); log(2, abs(m))
power(n, 2); power(m, -1); power(abs(price), 0.5); pow(single, 2); factorial(abs(small)); pi(); degrees(x); radians(x)
sin(x); cos(single); tan(x); cot(m); asin(1 / m); acos(1 / m); atan(x); atan2(x, m)
sinh(m); cosh(m); tanh(x); asinh(x); acosh(abs(m)); atanh(1 / (m * 2))
CAST(digits AS INT); TRY_CAST(s AS INT); CAST(n AS DOUBLE); CAST(price AS DECIMAL(9, 1)); CAST(n AS BOOLEAN)
CAST(n AS STRING); CAST(price AS STRING); CAST(d AS STRING); CAST(ts AS STRING); TRY_CAST(ts AS STRING)
CAST(ts AS DATE); CAST(d AS TIMESTAMP); CAST(loose AS DATE); TRY_CAST(loose AS DATE); TRY_CAST(s AS DATE)
CAST('2024-03-05T23:02:03-05:00' AS DATE); TRY_CAST(' 2024-3-5 1:02:03 ' AS TIMESTAMP)
s || '!'; s || n; 'at ' || ts; concat(coalesce(s, ''), coalesce(ts, TIMESTAMP '2000-01-01 00:00:00')); concat_ws('-', s, n, ts)
substr(s, 2); substr(s, 2, 2); substr(s, -3); substr(s, -3, 2); substr(s, -7, 4); substr(s, m); substr(s, m, 2)
substring(s FROM -2 FOR 1); substr(CAST(ts AS STRING), 1, 13); substr(substr(s, -4), -3, 2)
left(s, 2); right(s, 2); lpad(s, 7, 'xy'); rpad(s, 3, 'x'); length(s); char_length(s); bit_length(s); ascii(s); chr(65 + small)
upper(s); lower(s); reverse(s); repeat(s, 2); replace(s, 'l', 'L'); translate(s, 'el', 'i'); levenshtein(s, 'hallo')
trim(s); ltrim(s); rtrim(s); trim(BOTH 'ho' FROM s); trim(LEADING 'h' FROM s); trim(TRAILING 'o' FROM s)
split_part(s, 'l', 1); split_part(s, ',', -1); instr(s, 'l'); position('l' IN s); contains(s, 'll')
overlay(s PLACING 'XY' FROM 2); s LIKE 'h_l%'; s NOT LIKE '%o'; s ILIKE 'H%'; regexp_replace(s, '^(?:h|a)', 'X')
d + 1; d - 1; d + INTERVAL 1 MONTH; d - INTERVAL 1 DAY; d + INTERVAL 1 HOUR; d - INTERVAL 90 MINUTE; INTERVAL 36 HOUR + d
ts + INTERVAL 90 MINUTE; ts - INTERVAL 1 YEAR; d < ts; d = '2024-03-03'; ts >= '2024-03-03 12:00:00'
ts - start; ts - start > INTERVAL 1 DAY; ts - start BETWEEN INTERVAL 1 HOUR AND INTERVAL 100 HOUR; d + (ts - start)
INTERVAL 1 DAY = INTERVAL 24 HOUR; INTERVAL 1 DAY > INTERVAL 25 HOUR; greatest(ts - start, INTERVAL 1 DAY)
extract(day FROM ts - start); extract(hour FROM ts - start); extract(minute FROM ts - start)
year(d); quarter(d); month(d); day(ts); hour(ts); minute(ts); extract(week FROM d); extract(doy FROM d)
date_part('year', ts); date_trunc('week', ts); date_trunc('month', d); date_trunc('hour', ts); make_date(2024, 2, 10 + small)
to_timestamp(n * 1000000); current_date = CAST(now() AS DATE)
if(n > 0, s, 'no'); md5(s); sha1(s); len(s); lcase(s); ucase(s); regexp_extract(s, '(l+)(.)', 2); regexp_extract(s, 'l+', 0)
last_day(d); dayofmonth(d); dayofyear(d); weekofyear(d); second(ts); hex(s); date_add(d, 3)
"""

DUCKDB = r"""
n // m; big // m; n // 2 * 2; NULL // m
CAST(big AS HUGEINT) * 1000 // m; xor(n, m); xor(n, 1) + 1; trunc(price); trunc(x); trunc(big); trunc(price, 1); trunc(n, -1)
gcd(n, m); lcm(n, m); ln(n * n); concat(s, n); left(s, -2); right(s, -2); chr(300); strpos(s, 'l'); to_hex(n)
starts_with(s, 'he'); ends_with(s, 'lo'); s ~ '\w+$'; regexp_matches(s, '^\w+$'); regexp_matches(s, '\d'); regexp_matches(s, 'H', 'i')
regexp_replace(s, 'l', 'L', 'g'); regexp_replace(s, 'l', 'L', ''); regexp_replace(s, '(h)(.)', '\2x\1', 'g')
regexp_replace(s, '[^\w\s]', '_', 'g'); regexp_replace(s, '\W', '$x', 'g'); regexp_replace(s, '\b', '|', 'g')
regexp_matches(s, '\<a'); regexp_replace(s, 'l', '\\', 'g')
week(d); extract(isodow FROM d); extract(second FROM ts); extract(second FROM ts - start)
extract(millisecond FROM ts); extract(epoch FROM ts); extract(epoch FROM ts - start); make_time(1, 2, 3)
CAST(CAST(ts AS TIME) AS STRING); ts AT TIME ZONE 'America/New_York'
hour(ts AT TIME ZONE 'America/New_York'); timezone('Asia/Tokyo', CAST(ts AS TIMESTAMPTZ))
strlen(s); sha256(s); isodow(d); epoch(ts); date_add(ts, INTERVAL 2 HOUR); strptime('05/03/2024 13:04', '%d/%m/%Y %H:%M')
strftime(ts, '%Y-%m-%d %H:%M:%S.%f %%f'); strftime(d, '%a %-d %b'); strftime(ts, '%g')
date_diff('day', start, ts); datediff('hour', start, ts); date_diff('month', ts, DATE '2023-01-31'); date_diff('year', start, ts)
date_diff('quarter', d, DATE '2025-01-01'); date_diff('second', start, ts)
"""

SPARK = r"""
negative(n); positive(n); div(n, m); CAST(price AS INT); CAST(x AS INT); round(x, 2); round(x, 1); ceil(big); floor(big); nvl(n, m); signum(x); isnan(x); nanvl(x, 1)
substr(s, 0, 2); initcap(s); btrim(s, 'ho'); lpad(s, 7); octet_length(s); position('l', s); find_in_set('b', s)
substring_index(s, 'l', 1); regexp_like(s, 'l+'); regexp_count(s, 'l'); regexp_instr(s, 'l'); regexp_replace(s, '^(.)(.)', '$2x$1')
date_format(d, 'yyyy-MM-dd'); date_format(ts, 'yyyyMMdd HH:mm:ss.SSS'); date_format(ts, 'd/M/yy h:mm a'); date_format(d, 'HH')
date_format(d, 'E, MMM d'); date_format(d, 'EEEE MMMM DDD Q'); date_format(d, pattern); to_char(ts, 'yyyy-MM-dd HH:00:00')
to_date(loose); to_date(ts); to_date(date_format(d, 'dd/MM/yyyy'), 'dd/MM/yyyy'); to_date('20240305', 'yyyyMMdd')
to_timestamp('5 Mar 2024 1:02 PM', 'd MMM yyyy h:mm a'); to_timestamp('2024-03-05 01:02:03.500', 'yyyy-MM-dd HH:mm:ss.SSS')
to_timestamp('2024-03-05 01:02:03+02:00', 'yyyy-MM-dd HH:mm:ssXXX'); to_timestamp('05/03/2024', 'dd/MM/yyyy')
digits > 9; CAST(loose AS TIMESTAMP); to_date('2024030513', 'yyyyMMddHH'); CAST(from_unixtime(n * 1000000) AS STRING)
nvl2(n, s, 'none'); isnull(s); isnotnull(n); nullifzero(n - 7); zeroifnull(n); try_divide(m, n - 7); pmod(n, 3); pmod(x, m); pmod(price, 2)
expm1(x / 100); hypot(x, m); rint(x); width_bucket(x, -10, 10, 4); hex(n); soundex(s); crc32(s); sha(s); sha2(s, 512)
startswith(s, 'he'); endswith(s, 'lo'); locate('l', s); rlike(s, 'l+'); regexp_extract(s, '(l+)(x)?'); regexp_extract(s, '(l+)(x)?', 2)
dayofweek(d); weekday(ts); dayname(d); monthname(ts); next_day(d, 'TU'); last_day(ts); add_months(d, small); add_months('2024-01-31', 1)
date(ts); date_diff(ts, start); datediff(d, '2024-01-01'); date_add(ts, small); date_sub(d, 40); dateadd(loose, 1)
date_add(MONTH, m, ts); timestampadd(HOUR, 30, d); dateadd(WEEK, -1, ts); date_diff(DAY, start, ts); timestampdiff(MINUTE, ts, start)
timestampdiff(MONTH, TIMESTAMP '2023-01-05 06:00:00', ts); timestampdiff(MONTH, ts, TIMESTAMP '2023-01-05 06:00:00'); datediff(YEAR, d, DATE '2030-03-04')
unix_timestamp(ts); unix_timestamp('05/03/2024', 'dd/MM/yyyy'); unix_seconds(CAST(ts AS TIMESTAMP)); unix_millis(CAST(ts AS TIMESTAMP))
unix_micros(CAST(ts AS TIMESTAMP)); timestamp_seconds(n); timestamp_millis(n); timestamp_micros(n)
from_utc_timestamp(CAST(ts AS TIMESTAMP), 'Asia/Tokyo'); to_utc_timestamp(CAST(ts AS TIMESTAMP), 'America/New_York')
"""

# These run in `ZONE`, where the clocks changed on 10 March and 3 November 2024. `seen` is an instant near those times.
ZONE = "America/New_York"
SPARK_IN_ZONE = """
seen; CAST(seen AS DATE); CAST(seen AS STRING); CAST(seen AS TIMESTAMP_NTZ); hour(seen); day(seen); date_trunc('day', seen)
date_format(seen, 'yyyy-MM-dd HH:mm xxx'); seen >= '2024-03-10 03:00:00'; seen < DATE '2024-03-10'; seen > ts
seen + INTERVAL 1 MONTH; date_add(HOUR, 5, seen); timestampdiff(HOUR, ts, seen); datediff(seen, d); unix_timestamp(seen)
CAST(ts AS TIMESTAMP); CAST(d AS TIMESTAMP); unix_timestamp(d); CAST(loose AS TIMESTAMP); TIMESTAMP '2024-03-10 02:30:00'
TIMESTAMP '2024-11-03 01:30:00'; CAST('2024-07-01 12:00:00+02:00' AS TIMESTAMP); CAST(from_unixtime(n * 1000000) AS STRING)
to_timestamp('05/07/2024 13:00', 'dd/MM/yyyy HH:mm'); to_timestamp('2024-03-05 01:02:03+02:00', 'yyyy-MM-dd HH:mm:ssXXX')
unix_timestamp('05/03/2024', 'dd/MM/yyyy'); timestamp_seconds(n); hour(ts); coalesce(seen, d); from_utc_timestamp(seen, 'Asia/Tokyo')
current_date = CAST(now() AS DATE); date_trunc('month', d)
"""

# Each is computed for each group of `id % 2`. Sums are held in wider types than Spark's, which must not show.
SPARK_AGGREGATES = """
sum(n) / sum(m); sum(price) / count(*); sum(price) / sum(m); sum(price) / 3; sum(n) / 3.0; sum(price) * 1.2345678 / sum(small)
sum(price * price) / sum(price); max(price) / max(small + 1); 100.0 * count(n) / count(*); div(sum(n), sum(m)); sum(n) % 7 + 0.5
round(sum(price) / sum(n), 3); coalesce(sum(n), 0) / 7; max(d - DATE '2024-01-01'); sum(m) > 0.5; CAST(sum(n) / 4 AS STRING)
"""

DUCKDB_EQUIVALENTS = [
    ("date_format(ts, '%Y-%m-%d %H:%M')", "strftime(ts, '%Y-%m-%d %H:%M')"),
    ("date_format(ts, 'yyyy''T''HH '''' ''o''''clock''')", "strftime(ts, '%YT%H '' o''clock')"),
    ("to_date('05/03/2024', '%d/%m/%Y')", "DATE '2024-03-05'"),
    ("to_time('01:02', 'HH:mm')", "TIME '01:02:00'"),
    ("to_unixtime(d)", "epoch(d)"),
    ("to_local_time(ts)", "ts"),
    ("to_timestamp_seconds(n)", "to_timestamp(n)"),
    ("to_timestamp_millis(n)", "epoch_ms(n)"),
    ("to_timestamp_micros(n)", "make_timestamp(n)"),
    ("to_timestamp_nanos(n * 1000)", "make_timestamp(n)"),
    ("date_bin(INTERVAL 15 MINUTE, ts)", "time_bucket(INTERVAL 15 MINUTE, ts)"),
    ("current_time IS NULL", "false"),
    ("iszero(x)", "x = 0"),
    ("encode(s, 'hex')", "lower(hex(s))"),
    ("decode(encode(s, 'base64'), 'base64')", "encode(s)"),
]

# Each must end with exit code 2, and with these words in its message.
REFUSED = {
    "n ^ 3": "xor(a, b) or power(a, b)",
    "div(x, 2)": "whole numbers",
    "price & 1": "whole numbers",
    "extract(day FROM ts - start + INTERVAL 1 MONTH)": "only epoch",
    "log(x)": "ln(x) or log10(x)",
    "extract(dow FROM d)": "isodow",
    "date_part('DAYOFWEEK', d)": "isodow",
    "extract(millisecond FROM ts - start)": "of a duration",
    "ltrim(s, 'h')": "LEADING",
    "rtrim(s, 'h')": "TRAILING",
    "trim(s, 'h')": "BOTH",
    "regexp_replace(s, 'l', 'L')": "fourth argument",
    "regexp_replace(s, '^h|l', 'L')": "fourth argument",
    "regexp_replace(s, '(l)', '$1', 'g')": "group in Spark",
    "regexp_replace(s, '^h', 'US$5')": "not before a group",
    r"s LIKE 'a\_%'": "ESCAPE",
    "price // 2": "div(a, b)",
    r"regexp_like(s, '\\d')": "doubled backslash",
    "regexp_instr(s, 'l', 1)": "group",
    "date_format(d, 'YYYY-MM-dd')": "'YYYY'",
    "date_format(d, 'yyyy-mm-dd')": "months are MM",
    "to_char(d, 'yyyy-MM-DD')": "'DD'",
    "to_char(ts, 'HH24')": "HH24",
    "to_date(s, 'E dd/MM/yyyy')": "'E'",
    "to_timestamp(s, 'yyyy-MM-dd hh:mm')": "part of a time",
    "strptime(s, '%F')": "strftime lacks",
    "date_format(ts - start, 'HH')": "duration",
    "from_unixtime(n, 'yyyy-MM-dd')": "date_format",
    "to_date(n)": "yyyyMMdd",
    "CAST(ts AS BIGINT)": "epoch",
    "TRY_CAST(ts - start AS DOUBLE)": "epoch",
    "CAST(n AS TIMESTAMP_NTZ)": "to_timestamp",
    "CAST(n AS DATE)": "cannot be cast",
    "CAST(n AS BINARY)": "binary",
    "CAST(ts - start AS STRING)": "duration",
    "d > 20240101": "DATE '",
    "d IN (19787)": "DATE '",
    "coalesce(d, 0)": "DATE '",
    "length(CAST(s AS BINARY))": "binary",
    "date_diff(s, d, d)": "unit of time",
    "date_diff(d)": "1 arguments",
    "strftime(ts, 'yyyy')": "date_format",
    "random()": "volatile",
    "uuid()": "volatile",
}


def listed(text):
    return [case.strip() for line in text.strip().splitlines() for case in line.split(";")]
