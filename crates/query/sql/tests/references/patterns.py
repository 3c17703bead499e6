"""Cases of regular expressions, LIKE, delimiters, and casts of text to numbers."""

import re

from case import Case, joined, mutated, words

CHARACTERS = [*"aaabbbABz015 -+,.&~_[]{}$^:/\\\t\n\r\x0b", "\r\n", *"éÉſK٣σςΣıİ\x85\u2028\xa0"]
ESCAPES = words(r"""\d \D \w \W \s \S \d \w \s \. \- \[ \] \\ \$ \^ \< \> \_ \& \/ \t \n \r \v \V \h \H \e \a \x41 \x{e9} \u0061 \U00000061
\0141 \141 \1 \q \é \pL \PL \p{L} \p{Lu} \P{Ll} \p{^N} \p{Nd} \p{Sc} \p{Greek} \p{IsGreek} \p{greek} \p{Latn} \p{Letter} \p{Alpha}
\p{Upper} \P{Punct} \p{Space}""")
MEMBERS = [*"abAz0 -+&~^:.|é]", "a-c", "A-Z", "0-9", "+--", "--", "&&", "~~", "||", "&&[^a]", "[b]", "[^b]", "à-ÿ", "Z-a"]
MEMBERS += ["[:alpha:]", "[:^digit:]", "[:upper:]", "[:space:]", r"\d", r"\w", r"\S", r"\W"]
ANCHORS = ["^", "$", "^", "$", "$", r"\b", r"\B", r"\A", r"\z", r"\Z", r"\Qa.\E", r"\Q+"]
QUANTIFIERS = ["*", "+", "?"] * 6 + ["*?", "+?", "??", "{2}", "{0,2}", "{1,}", "{1,2}?", "{0}", "{,2}", "{ 1}", "{01}", "*+", "**", "{1001}"]
OPENINGS = ["("] * 9 + ["(?:"] * 4 + ["(?i:", "(?s:", "(?-i:", "(?<n>", "(?P<n>", "(?="]
FLAGS = [""] * 16 + ["(?i)", "(?i)", "(?s)", "(?m)", "(?m)^", "(?iu)", "(?U)", "(?x)", "(?R)", "(?is-m)"]
REPLACEMENTS = [*"xx-$0 ", r"\0", r"\1", r"\1", r"\2", "\\\\", "\\", "$1", "$5", "${n}", "$x", r"\n"]


def regex(random, depth=0):
    def atom():
        kind = random.random()
        if kind < 0.15 and depth < 2:
            return random.choice(OPENINGS) + regex(random, depth + 1) + ")"
        if kind < 0.3:
            members = "".join(random.choice(random.choice([MEMBERS] * 5 + [ESCAPES])) for _ in range(random.randint(1, 3)))
            return random.choice(["[", "[", "[^"]) + members + "]"
        return random.choice(random.choice(["ab.", "ab.", "ab.", CHARACTERS, ESCAPES, ANCHORS]))

    def sequence():
        return "".join(atom() + random.choice(["", "", random.choice(QUANTIFIERS)]) for _ in range(random.choice([1, 1, 1, 2, 2, 3])))

    return "|".join(sequence() for _ in range(random.choice([1, 1, 1, 2])))


def searches(random, count):
    for _ in range(count):
        pattern = random.choice(FLAGS) + regex(random)
        if random.random() < 0.1:
            pattern = mutated(random, pattern, "()[]{}|\\?*^-")
        # Java knows only ASCII's words from release 19 on. RE2 finds `\B` inside a character.
        characters = [it for it in CHARACTERS if it.isascii() or not re.search(r"\\[bB]", pattern)]
        likely = [it for it in characters if it.lower() in pattern.lower()] + ["a", "b", "\n"]
        for pieces in [characters, likely, likely]:
            yield {"s": joined(random, pieces, 7), "p": pattern}


def duckdb_regexes(random):
    for operands in searches(random, 1500):
        options = random.choice(["i", "i", "s", "s", "c", "l", "il", "sn", "ic", "x", "m", "g"])
        yield Case(random.choice(["regexp_matches(s, p)", "s ~ p", "s !~ p", "s ~* p"]), operands)
        yield Case("regexp_like(s, p, r)", operands | {"r": options}, "regexp_matches(s, p, r)", is_constant=True)
        yield Case(r"regexp_replace(s, p, '<\0>', 'g')", operands)
        # Only Tidewater has `\$`.
        replacement = joined(random, REPLACEMENTS, 3).replace("\\$", "\\x$")
        yield Case(f"regexp_replace(s, p, r, '{random.choice(['', 'g', 'gi'])}')", operands | {"r": replacement})


def spark_regexes(random):
    for operands in searches(random, 2000):
        for form in ["regexp_like(s, p)", "regexp_count(s, p)", "regexp_extract(s, p, 0)"]:
            yield Case(form, operands)
        # Spark's gives NULL for a pattern that is not valid.
        yield Case("regexp_instr(s, p)", operands, "regexp_instr(s, p) + 0 * regexp_count(s, p)")
        # Spark notices that a group is missing only in a row that matches.
        yield Case("regexp_extract(s, p)", operands | {"p": operands["p"] + "(b)?"}, may_fail=re.search(r"\\Q|\\$", operands["p"]))
        if random.random() < 0.2:
            # Spark notices a bad replacement only in a row that matches, too.
            mistake = random.choice([""] * 20 + ["$", "$9", "$x", "${n}", "\\"])
            replacement = "$1" + joined(random, [*"x0-", "$0", "$1", r"\$", "\\\\", r"\n"], 3) + mistake
            anchored = {"p": f"^({operands['p']})", "r": replacement}
            yield Case("regexp_replace(s, p, r)", operands | anchored, is_constant=True, may_fail=mistake)


def like(random):
    for _ in range(3000):
        pattern = joined(random, "aabB%%%__\\!.éσſİ\n", 5) + random.choice([""] * 9 + ["%" * 70])
        text = "".join(random.choice([it, it, it, it, it.upper(), "", random.choice("ab\\ςsi%")]) for it in pattern[:5])
        escape = random.choice(["", "", "\\", "!"])
        operator = random.choice(["LIKE", "ILIKE", "NOT LIKE", *([] if escape else ["~~", "!~~*"])])
        form = f"s {operator} p" + (escape and f" ESCAPE '{escape}'")
        # DuckDB notices an escape at the end only if it gets that far.
        yield Case(form, {"s": text, "p": pattern}, may_fail=escape and pattern.endswith(escape))


def delimiters(random):
    forms = ["split_part(s, p, 2)", "split_part(s, p, -1)", "substring_index(s, p, 2)", "substring_index(s, p, -1)"]
    forms += ["replace(s, p, r)", "translate(s, p, r)", "find_in_set(p, s)", "instr(s, p)", "btrim(s, p)"]
    for form in forms * 200:
        yield Case(form, {"s": joined(random, "aab,,é.\\", 6), "p": joined(random, "aab,é.", 2), "r": joined(random, "x$1\\", 2)})


def numbers(random):
    texts = ["0", "12", "-7", "+3", "1.5", ".5", "5.", "1e3", "1.5E-2", "127", "2147483648", "99.995", "1,000", "1_000", "NaN", "-nan"]
    texts += ["inf", "-Infinity", "1.5d", "1L", "", "true", "No", "t", "on", "off", "tr", "1"]
    for name in ["TINYINT", "INT", "BIGINT", "DECIMAL(4, 2)", "FLOAT", "DOUBLE", "BOOLEAN"] * 300:
        text = mutated(random, random.choice(texts), "0159 \t\n.+-e\xa0")
        cast = f"{random.choice(['CAST', 'TRY_CAST'])}(s AS {name})"
        # Before release 19, Java prints some large floats with too many digits.
        yield Case(f"TRY_CAST({cast} AS DECIMAL(12, 3))" if name in ("FLOAT", "DOUBLE") else cast, {"s": text})


GENERATORS = {"DuckDB": [duckdb_regexes, like], "Spark": [spark_regexes, delimiters, numbers]}
