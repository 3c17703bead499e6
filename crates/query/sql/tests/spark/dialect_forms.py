"""The scalar functions and the operators of the Spark dialect, in the notation of `expressions`.

`{l}` stands for an array and `{m}` for a map. A word in `CHOICES` stands for one of its constants.
"""

from expressions import listed

CHOICES = {
    "few": ["-2", "-1", "0", "1", "2", "3", "7", "(tiny % 5)", "NULL", "'2'"],
    "word": ["'l'", "','", "' '", "''", "'1'", "'é'", "'-0'", '"o"', "NULL", "digits"],
    "regex": [r"'(\\d+)'", r"'([a-z])(\\w)'", r"r'(\s*)'", "'(,)'", r"'^(.)\\.?'", r"'(\\.)$'", "'()'"],
    "like": ["'%1%'", r"'%\_%'", r"'_\%'", r"'%\\\\%'", "'h_llo'", "''"],
    "pattern": ["'yyyy-MM-dd'", "'yyyy-MM-dd HH:mm:ss'", "'yyyy-MM'", "'yyyy/MM/dd'", r'''"yyyy-MM-dd'T'HH:mm:ss"'''],
    "printed": ["'yyyyMMdd'", "'HH:mm %d'", "'MMM d, yyyy h a'", "'EEEE'", "'yyyy-MM-dd HH:mm:ss.SSS'", "'Q'"],
    "field": "YEAR YEAROFWEEK QUARTER MONTH WEEK DAY DOW DAYOFWEEK DAYOFWEEK_ISO DOY HOUR MINUTE SECOND".split(),
    "unit": "YEAR QUARTER MONTH WEEK DAY HOUR MINUTE SECOND".split(),
    "zone": ["'Europe/Oslo'", "'America/New_York'", "'UTC'", "'+05:30'"],
    "time": ["d", "ts", "instant", "loose", "'2024-01-31'", "DATE '2024-02-29'", "TIMESTAMP '2023-11-30 10:00:00.25'"],
    "json": ["""'{"a": 1, "b": {"c": [1, "x", null]}}'""", "'[1, 2.50]'", "to_json(named_struct('a', small, 'b', s))", "s"],
    "url": ["'https://me@a.org:80/x/y%20z?q=1&r=a+b#top'", "concat('http://a.org/', s, '?q=', kg)", "concat(s, '://', digits)", "s",
            "concat('http://', kg, '.Org:', digits, '#', b)", "concat('//', kg, '@[::1]/é', s)", "concat('ftp://1.2.3.', u8, '?', d)",
            "concat('a://', s)", "concat('mailto:', s)", "concat('http://a_b/', s, '%', digits)"],
    "part": ["'HOST'", "'PATH'", "'QUERY'", "'REF'", "'PROTOCOL'", "'FILE'", "'AUTHORITY'", "'USERINFO'", "'host'"],
}

COLLECTIONS = """
array(small, tiny, 2); array(1, NULL, tiny, 1); split(s, ','); array(s, digits, NULL); array(x, price); array(d, ts)
if(b, array(n, m), NULL); map('a', small, 'l', tiny); map(1, s, 2, NULL); if(b, map(coalesce(s, ''), x), NULL)
"""

LITERALS = listed(r"""
'a\tb\\c\'d\"\q\u00e9\101\0\%'; "it's" ' and ' "\"so\""; r'\d\'; 'it''s'; "a""b"; '\ud83d\ude00\U0001F600'; X'4142'
1.5D; 2F; 3S; 4Y; 5L; 1.50BD; 0.05BD; 1e2; .5; 7 DIV 2 * 3; small div tiny; 6 ^ 3 & 5 | 8; ~small; !b; small == 1; b <=> NULL
d + INTERVAL 1 YEAR 2 MONTHS; ts - INTERVAL 1 DAY 2 HOURS; d - INTERVAL 3 DAYS; ts + INTERVAL '2' HOURS; pi(); e()
struct(small, s AS t, 1).t; array(struct(small))[0].small; array(struct(small)).small; map('k', array(1, 2))['k'][1]
current_date() = curdate(); now() = current_timestamp(); unix_timestamp() > 0
""")

FUNCTIONS = listed(r"""
ifnull({a}, {a}); if({b}, {a}, {a}); nvl2({a}, {n}, {n}); isnull({a}); isnotnull({a}); nullifzero({n}); zeroifnull({n})
equal_null({n}, {n}); (assert_true({b}) IS NULL); negative({n}); positive({n}); signum({n}); mod({n}, {n}); pmod({n}, {n})
ceiling({n}); rint({n}); factorial({few}); width_bucket(price, 0, 100, {few}); hash({a}); hash({a}, {a}); try_divide({n}, {n})
try_add({i}, {i}); try_subtract({n}, {n}); try_multiply({n}, {n}); ({i} DIV {i}); ({i} ^ {i}); (~ {i}); shiftleft(n, {few})
shiftright(short, {few}); boolean({a}); tinyint({n}); smallint({n}); int({a}); bigint({a}); float({a}); double({a}); decimal({n})
string({a}); timestamp({a}); date({s}); ({i} / {i}); ({s} {op} {a}); ({s} + {n}); ({s} IN ({n}, {n})); coalesce({s}, {n})
character_length({s}); char_length({s}); len({s}); octet_length({s}); bit_length({s}); lower({s}); lcase({s}); ucase({s})
initcap({s}); ascii({s}); concat({a}, {a}); concat({s}, {s}, {s}); concat({l}, {l}); concat_ws({word}, {l}, {s}); repeat({s}, {few})
substring({s}, {few}, {few}); left({s}, {few}); right({s}, {few}); chr({i}); char({few}); space({few}); lpad({a}, {few}, {word})
rpad({s}, {few}, {word}); lpad({s}, {few}); btrim({s}, {word}); trim({word}, {s}); ltrim({s}); rtrim({s}); ltrim({word}, {s})
rtrim({word}, {s}); trim(LEADING {word} FROM {s}); replace({s}, {word}); translate({s}, 'l1,', {word}); overlay({s} PLACING {word} FROM 2)
split_part({s}, {word}, {few}); substring_index({s}, {word}, {few}); startswith({s}, {word}); endswith({s}, {word})
locate({word}, {s}); locate({word}, {s}, {few}); position({word} IN {s}); find_in_set({word}, {s}); levenshtein({s}, {s}); soundex({s})
md5({s}); sha1({s}); sha({s}); crc32({s}); sha2({s}, 256); hex({s}); hex({i}); ({s} LIKE {like}); ({s} NOT ILIKE {like})
regexp_like({s}, {regex}); ({s} RLIKE {regex}); ({s} NOT REGEXP {regex}); regexp({s}, {regex}); rlike({s}, {regex})
regexp_extract({s}, {regex}); regexp_extract({s}, {regex}, 0); regexp_extract_all({s}, {regex}, 1); split({s}, {regex})
split({s}, ',', {few}); regexp_count({s}, {regex}); regexp_instr({s}, {regex}); regexp_replace({s}, {regex}, '<$1\\$\\\\>')
regexp_replace({s}, {regex}, {word}); regexp_substr({s}, {regex}); str_to_map(concat('a:1:2,b,', digits))
str_to_map(concat('k-v ', n), ' ', '-')
quarter({time}); month({time}); weekofyear({time}); dayofmonth({time}); dayofyear({time}); dayofweek({time}); weekday({time})
minute({time}); second({time}); dayname({time}); monthname({time}); extract({field} FROM {t}); date_part('{field}', {t})
datepart('{field}', {time}); date_add({time}, {few}); dateadd({time}, {few}); date_sub({time}, {few}); add_months({time}, {few})
timestampadd({unit}, {few}, {time}); datediff({time}, {time}); date_diff({time}, {time}); timestampdiff({unit}, {time}, {time})
last_day({time}); next_day({time}, 'Mon'); date_trunc('{unit}', {time}); trunc({time}, 'MM'); trunc({time}, 'week')
make_date(2024, {few}, tiny); make_timestamp(2024, {few}, 1, tiny, {few}, {few}); make_timestamp(2024, 2, 29, 23, 59, price)
date_format({time}, {printed}); to_date({time}, {pattern}); to_timestamp({time}, {pattern}); try_to_timestamp({s})
try_to_timestamp({time}, {pattern}); try_to_date({time}); unix_timestamp({time}); unix_timestamp({time}, {pattern})
to_unix_timestamp({time}); from_unixtime(small); from_unixtime(ms / 1000, {printed}); unix_seconds(instant); unix_millis(instant)
unix_micros(instant); unix_date(d); date_from_unix_date(short); timestamp_seconds(small); timestamp_millis(ms); timestamp_micros(ms)
from_utc_timestamp({time}, {zone}); to_utc_timestamp({time}, {zone}); months_between({t}, {t})
months_between({time}, '2024-02-29 01:00:00', false); array({a}, {a}); size({l}); cardinality({m}); array_size({l}); {l}[{few}]; {m}[{word}]
element_at({l}, {few}); element_at({m}, {word}); try_element_at({l}, {few}); get({l}, {few}); slice({l}, {few}, {few})
array_contains({l}, {a}); array_contains({l}, {few}); array_position({l}, {few}); array_remove({l}, {few}); array_append({l}, {few})
array_prepend({l}, {few}); array_compact({l}); array_distinct({l}); array_min({l}); array_max({l}); array_sort({l}); reverse({l})
sort_array({l}); sort_array({l}, false); flatten(array({l}, {l})); array_union({l}, {l}); array_intersect({l}, {l})
array_except({l}, {l}); arrays_overlap({l}, {l}); array_repeat({a}, {few}); array_join({l}, '-'); array_join({l}, '', '?')
sequence(1, {few}); transform({l}, (e, p) -> concat(e, p)); transform({l}, (e, p) -> p); filter({l}, e -> e IS NOT NULL)
exists(array(small, tiny), e -> e > {few}); forall({l}, e -> e IS NULL); map({s}, {a}, 'hello', NULL); map_from_arrays(array(1, 2, 3), {l})
map_from_entries(array(struct(small, s))); map_concat({m}, {m}); map_keys({m}); map_values({m}); map_entries({m})
map_contains_key({m}, {word}); map_filter({m}, (k, v) -> v IS NOT NULL); transform_keys({m}, (k, v) -> concat(k, '!'))
transform_values({m}, (k, v) -> concat(k, v)); named_struct('a', {a}, 'b', 1); string({l}); string({m})
get_json_object({json}, '$.b.c[1]'); get_json_object({json}, '$.a'); from_json({json}, 'a INT, b STRING')
to_json(named_struct('a', {a}, 'b', {l})); to_json({m}); json_array_length({json}); json_object_keys({json})
xxhash64({a}); xxhash64({a}, {a}); xxhash64({l}); xxhash64(struct(s, price, rate), fine); unhex({s}); url_encode({s}); bin({i})
parse_url({url}, {part}); parse_url({url}, {part}); try_parse_url({url}, {part}); try_parse_url({url}, 'QUERY', 'q')
format_string('%s|%5s|%-5s|%%', s, digits, n); printf('%d %05d %4d %x %x', n, small, tiny, small, m); format_string('%s %s', b, price)
xxhash64(tiny, short, small, n, single, x, s, b, d, ts, instant); xxhash64(struct(s, rate), array(price), u8, u32); hash(fine, whole)
(kg = whole); (kg < u64); (kg >= decimal(tiny)); date_sub(d, '2')
format_string('%.2f %8.1f %f', double(price), float(rate), double(rate)); format_string('%07.2f|%.0f', double(price), float(price))
""") + listed("""
pow({n}, {few}); cbrt({n}); hypot({n}, {n}); expm1({n}); log({n}); log(2, {n}); log2({n}); sin({n}); cos({n}); tan({n}); cot({n})
asin({n}); acos({n}); atan2({n}, {n}); sinh({n}); cosh({n}); tanh({n}); acosh(price); atanh(rate); degrees({n}); radians({n})
""", is_approximate=True)
