"""Usage: ask_spark.py FOLDER FIRST_SEED SEEDS [dialect]

For each seed, makes a table and random expressions over it, and records what Spark gives for each row.

Expressions are built in rounds, each from the results of those before, so every operand's type and failures are
known. FOLDER gets SEED.table and SEED.answers, as Arrow files. The answers have a column for each expression, named
by its text. The column's `demands` have a letter for each row: see `Demand`.

With `dialect`, the expressions are for the Spark dialect. They use all its functions, and odd seeds have ANSI mode off.
"""

import logging
import math
import os
import re
import sys
from dataclasses import dataclass, replace
from decimal import Decimal
from random import Random

import numpy
import pyarrow as pa
import pyarrow.parquet as pq

import dialect_forms
import exact_comparisons
import expressions
from expressions import Form
from table import ROWS, table

os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
from pyspark.errors import AnalysisException
from pyspark.sql import Column, DataFrame, SparkSession

ROUNDS = [450, 300, 150]
DIALECT_ROUNDS = [120, 60]
IS_DIALECT = sys.argv[4:] == ["dialect"]
MAX_LENGTH = 300
SETTINGS = {
    "spark.sql.ansi.enabled": "true",
    "spark.sql.session.timeZone": "UTC",
    "spark.sql.datetime.java8API.enabled": "true",
    # Otherwise a part of an expression is moved out of TryEval, where its failure fails all the others.
    "spark.sql.alwaysInlineCommonExpr": "true",
    "spark.sql.codegen.factoryMode": "NO_CODEGEN",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.log.level": "OFF",
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC",
}
KINDS = {
    "n": ("tinyint", "smallint", "int", "bigint", "decimal", "float", "double"),
    "i": ("tinyint", "smallint", "int", "bigint"),
    "s": ("string",),
    "b": ("boolean",),
    "t": ("date", "timestamp", "timestamp_ntz"),
    "v": ("interval",),
    "l": ("array",),
    "m": ("map",),
}


class Demand:
    VALUE = "v"
    APPROXIMATE_VALUE = "a"
    # Spark has rounded a comparison, and the answer is the exact one. Spark's answers to what is built on it are not used.
    CORRECTED_VALUE = "c"
    FAILURE = "f"
    # Beside a NULL, or in nanvl or IN, Spark may leave out an implicit cast that would fail.
    VALUE_OR_FAILURE = "n"
    # Either an operand failed, or this is a difference that docs/reference/spark-differences.md lists.
    NOTHING = "-"


@dataclass
class Term:
    sql: str
    form: Form
    operands: list
    type: str = ""
    answers: pa.Array | None = None
    demands: str = Demand.VALUE * ROWS
    # The rows of a float that this Java does not print with the fewest digits. Java 19 and later always do.
    misprinted: frozenset = frozenset()

    def is_a(self, *names):
        return re.match(r"\w+", self.type)[0] in names

    def at(self, row):
        """Returns a row's string or number. Any other value is `...`, since Python's times have a smaller range."""
        if self.is_a("void") or (self.answers is not None and not self.answers[row].is_valid):
            return None
        return self.answers[row].as_py() if self.is_a("string", *KINDS["n"]) else ...


class Oracle:
    def __init__(self, spark, path):
        self.jvm = spark._jvm.org.apache.spark.sql
        self.parser = spark._jsparkSession.sessionState().sqlParser()
        self.try_eval = self.jvm.catalyst.expressions.TryEval
        self.to_column = self.jvm.classic.ExpressionUtils.column
        # Spark evaluates a projection of local rows at once, with no job.
        read = spark.read.parquet(path)._jdf
        self.rows = DataFrame(spark._jsparkSession.createDataFrame(read.collectAsList(), read.schema()), spark)

    def analyze(self, term):
        """Returns whether Spark accepts the expression."""
        try:
            term.type = self.rows.selectExpr(f"{term.sql} AS v").schema[0].dataType.simpleString()
        except AnalysisException:
            return False
        return True

    def evaluate(self, terms):
        """TryEval turns a row's failure into a NULL struct, which tells it from a NULL value."""

        def column(number, term):
            fields = {"value": term.sql}
            if term.is_a("float", "double"):
                fields |= {"text": f"CAST({term.sql} AS STRING)", "as_double": f"CAST(CAST({term.sql} AS DOUBLE) AS STRING)"}
            # A field must be nullable for Arrow to take it out of a NULL struct.
            fields = ", ".join(f"'{name}', if(true, {sql}, NULL)" for name, sql in fields.items())
            tried = self.try_eval(self.parser.parseExpression(f"named_struct({fields})"))
            return Column(self.to_column(tried).alias(f"c{number}"))

        results = self.rows.select([column(*numbered) for numbered in enumerate(terms)]).toArrow()
        for term, result in zip(terms, results.columns):
            result = result.combine_chunks()
            term.answers = result.flatten()[0]
            if term.is_a("float", "double"):
                term.misprinted = frozenset(row for row, fields in enumerate(result.to_pylist()) if is_misprinted(term, fields))
            term.demands = "".join(demand(term, row, has_value) for row, has_value in enumerate(result.is_valid().to_pylist()))
            self.correct_comparison(term)

    def correct_comparison(self, term: Term) -> None:
        """Replaces the answers for which Spark has rounded the numbers that it compares."""
        is_case = term.form.text.startswith("CASE {n}")
        compared = term.operands[:2] if is_case else term.operands
        if not any(it.is_a("decimal") for it in compared) or not all(it.is_a("decimal", "void", *KINDS["i"]) for it in compared):
            return
        values = [[operand.at(row) for operand in compared] for row in range(ROWS)]
        if is_case:
            # Spark picks the branch, by a condition that is exact.
            def branches(condition: str) -> list[pa.Scalar]:
                fixed = Term(f"CASE WHEN {condition} THEN {term.operands[2].sql} ELSE {term.operands[3].sql} END", Form(""), [], term.type)
                self.evaluate([fixed])
                return list(fixed.answers or [])

            rows = zip(values, branches("true"), branches("false"))
            exact = [then if exact_comparisons.compare(it[0], "=", it[1]) else otherwise for it, then, otherwise in rows]
        elif (reference := exact_comparisons.reference(term.form.text)) and term.answers is not None:
            exact = [pa.scalar(reference(it), term.answers.type) for it in values]
        else:
            return
        of_spark = list(term.answers or [])
        has_value = (Demand.VALUE, Demand.VALUE_OR_FAILURE)
        is_wrong = [it in has_value and not own.equals(other) for it, own, other in zip(term.demands, of_spark, exact)]
        if any(is_wrong):
            term.answers = pa.array([other if wrong else own for wrong, own, other in zip(is_wrong, of_spark, exact)], exact[0].type)
            term.demands = "".join(Demand.CORRECTED_VALUE if wrong else it for wrong, it in zip(is_wrong, term.demands))


def is_misprinted(term, fields):
    value, text, as_double = fields.values() if fields else (None, None, None)
    if value is None or not math.isfinite(value):
        return False
    shortest = str(numpy.float32(value)) if term.is_a("float") else repr(value)
    return Decimal(text) != Decimal(shortest) or Decimal(as_double) != Decimal(repr(value))


def demand(term, row, has_value):
    of_operands = {operand.demands[row] for operand in term.operands}
    may_fail = {Demand.FAILURE} if term.form.is_lazy and has_value else set()
    if of_operands - {Demand.VALUE} - may_fail:
        return Demand.NOTHING
    values = [operand.at(row) for operand in term.operands]
    if is_rounded_to_34_digits(term, values):
        return Demand.NOTHING
    if not has_value:
        return Demand.NOTHING if is_still_answered(term, values) else Demand.FAILURE
    if is_inexact_in_spark(term, row, values):
        return Demand.NOTHING
    form = term.form.text
    if form.count("{time}") > 1 and not term.answers[row].is_valid:
        return Demand.VALUE_OR_FAILURE
    may_cast_fail = any(isinstance(value, str) for value in values) or "{i}" in form or form.startswith("CASE {n}")
    if (None in values or form.startswith("nanvl") or " IN " in form) and may_cast_fail:
        return Demand.VALUE_OR_FAILURE
    return Demand.APPROXIMATE_VALUE if term.form.is_approximate else Demand.VALUE


def numbers_among(values):
    def number(value):
        try:
            return Decimal(value.strip().rstrip("df") if isinstance(value, str) else value)
        except (ArithmeticError, TypeError):
            return Decimal("NaN")

    return [value for value in map(number, values) if value.is_finite() and value.adjusted() < 1000]


def is_still_answered(term, values):
    """Whether docs/reference/spark-differences.md lists this as having a value where Spark fails."""
    form = term.form.text
    divides_floats = (" / " in form or " % " in form) and any(operand.is_a("float", "double") for operand in term.operands)
    takes_int = form.startswith("substr") or "<<" in form or ">>" in form or form.startswith("({t}")
    is_beyond_int = any(abs(number) >= 2**31 for number in numbers_among(values))
    return (divides_floats and not IS_DIALECT) or (takes_int and is_beyond_int)


def is_rounded_to_34_digits(term, values):
    is_long = isinstance(values[0], Decimal) and len(values[0].as_tuple().digits) > 34 if values else False
    return is_long and (term.form.text.startswith(("(- ", "abs")) or term.is_a("timestamp"))


def is_inexact_in_spark(term, row, values):
    """Whether docs/reference/spark-differences.md lists this as a value that Spark wraps, or that depends on how it is run."""
    numbers = numbers_among(values)
    largest = max(map(abs, numbers), default=0)
    if term.form.text.startswith("div"):
        return len(numbers) == 2 and numbers[1] != 0 and abs(numbers[0] / numbers[1]) >= 2**63
    if term.is_a("timestamp") or "from_unixtime" in term.form.text:
        return largest >= 2**63 // 10**6
    if term.form.text.startswith(("greatest", "least", "sign")):
        return any(number.is_zero() and number.is_signed() for number in numbers)
    if term.is_a("boolean") and None in values and largest >= 2**63:
        return True
    if term.form.text.startswith("substr") and largest >= 2**31 - 100:
        return True
    if term.is_a("interval") and any(operand.type == "interval day" and "INTERVAL" not in operand.sql for operand in term.operands):
        return any(operand.is_a("decimal", "float", "double") for operand in term.operands) or " / " in term.form.text
    if term.is_a("date"):
        # This also keeps dates whose fields cannot be extracted from becoming operands.
        return largest >= 2**26
    has_many_nines = any(int(float(number)) != int(number) for number in numbers if abs(number) < 2**32)
    if has_many_nines and ("CAST" in term.form.text or "{i}" in term.form.text):
        return not (term.form.text.startswith("CAST") and term.operands[0].type.startswith("decimal(38"))
    is_printed = "{s}" in term.form.text or not term.is_a("boolean", *KINDS["i"])
    return is_printed and any(row in operand.misprinted for operand in term.operands)


def random_term(random, pool, newest, form=None):
    form = form or random.choice(random.choice(expressions.FAMILIES))
    operands = []
    chosen = {}

    def fill(match):
        kind = match[1]
        if kind == "type":
            return expressions.type_name(random)
        if kind in dialect_forms.CHOICES:
            return random.choice(dialect_forms.CHOICES[kind])
        if kind in ("op", "places"):
            chosen[kind] = random.choice(expressions.OPERATORS if kind == "op" else ["-2", "-1", "0", "1", "2", "5", "20"])
            return chosen[kind]
        fits = (lambda term: True) if kind == "a" or random.random() < 0.2 else lambda term: term.is_a(*KINDS[kind])
        candidates = list(filter(fits, newest if random.random() < 0.5 else pool)) or list(filter(fits, pool))
        operands.append(random.choice(candidates))
        return operands[-1].sql

    term = Term(re.sub(r"\{(\w+)\}", fill, form.text), form, operands)
    term.form = replace(form, text=form.text.replace("{op}", chosen.get("op", "")))
    shifts_unsigned = re.search("<<|>>", form.text) and re.search("u64|9223372036854775808", operands[0].sql)
    return random_term(random, pool, newest) if shifts_unsigned else term


def has_arrow_type(term):
    return not re.search(r"void|interval( year| month|(?! ))", term.type)


def is_useful(term):
    return term.demands.count(Demand.VALUE) >= ROWS // 4 and len(term.sql) < MAX_LENGTH


def ask(spark, folder, seed):
    random = Random(seed)
    rows = table(random)
    pq.write_table(rows, f"{folder}/{seed}.parquet")
    oracle = Oracle(spark, f"{folder}/{seed}.parquet")
    answered = {}

    def answer(terms):
        accepted = [term for term in terms if oracle.analyze(term)]
        evaluated = list(filter(has_arrow_type, accepted))
        oracle.evaluate(evaluated)
        answered.update((term.sql, term) for term in evaluated)
        return accepted

    fixed = [Term(form.text, form, []) for form in expressions.REGRESSIONS + expressions.FORMERLY_OTHERWISE]
    if IS_DIALECT:
        fixed = [Term(form.text, form, []) for form in dialect_forms.LITERALS]
    assert len(answer(fixed)) == len(fixed), "Spark refuses a fixed case"
    for form, texts in expressions.ROUNDED_BY_SPARK:
        operands = answer([Term(text, Form(text), []) for text in texts])
        assert answer([Term(form.replace("{n}", "{}").format(*texts), Form(form), operands)]), "Spark refuses a fixed case"
    columns = answer([Term(name, Form(name), []) for name in rows.column_names])
    pool = newest = columns * 3 + answer([Term(sql, Form(sql), []) for sql in expressions.constants(random)])
    if IS_DIALECT:
        collections = answer([Term(form.text, form, []) for form in expressions.listed(dialect_forms.COLLECTIONS)])
        answer([random_term(random, pool + collections, pool, form) for form in dialect_forms.FUNCTIONS])
    for count in DIALECT_ROUNDS if IS_DIALECT else ROUNDS:
        terms = answer([random_term(random, pool, newest) for _ in range(count)])
        newest = [term for term in terms if term.answers is not None and is_useful(term)]

    fields = [pa.field(sql, term.answers.type, metadata={"demands": term.demands}) for sql, term in answered.items()]
    answers = pa.table([term.answers for term in answered.values()], pa.schema(fields))
    for name, contents in [("table", rows), ("answers", answers)]:
        with pa.ipc.new_file(f"{folder}/{seed}.{name}", contents.schema) as file:
            file.write_table(contents)


def main(folder, first_seed, seeds):
    spark = SparkSession.builder.master("local[1]").config(map={**SETTINGS, "spark.local.dir": folder}).getOrCreate()
    logging.disable()
    assert spark.version.startswith("4.1."), spark.version
    for seed in range(int(first_seed), int(first_seed) + int(seeds)):
        spark.conf.set("spark.sql.ansi.enabled", not (IS_DIALECT and seed % 2))
        ask(spark, folder, seed)


main(*sys.argv[1:4])
