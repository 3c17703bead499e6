"""The reference for comparisons of integers and decimals, which Spark rounds if together they need over 38 digits."""

import operator
import re
from collections.abc import Callable
from decimal import Decimal

Number = Decimal | int | None
TESTS: dict[str, Callable[[Decimal | int, Decimal | int], bool]] = {
    "=": operator.eq, "<>": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge,
}


def compare(left: Number, symbol: str, right: Number) -> bool | None:
    if symbol in ("<=>", "IS NOT DISTINCT FROM", "IS DISTINCT FROM"):
        return (left == right) != (symbol == "IS DISTINCT FROM")
    return None if left is None or right is None else TESTS[symbol](left, right)


def combine(decisive: bool, outcomes: list[bool | None]) -> bool | None:
    """OR if `decisive` is true, and otherwise AND."""
    return decisive if decisive in outcomes else None if None in outcomes else not decisive


def reference(form: str) -> Callable[[list[Number]], Number] | None:
    """Returns what computes a comparison from its operands' values, or None for any other form. Its operator is filled in."""
    form = re.sub(r"\{\w\}", "x", form)
    if form == "(x BETWEEN x AND x)":
        return lambda it: combine(False, [compare(it[0], ">=", it[1]), compare(it[0], "<=", it[2])])
    if form == "(x NOT BETWEEN x AND x)":
        return lambda it: combine(True, [compare(it[0], "<", it[1]), compare(it[0], ">", it[2])])
    if form.startswith("(x IN "):
        return lambda it: combine(True, [compare(it[0], "=", other) for other in it[1:]])
    if form.startswith("(x NOT IN "):
        return lambda it: combine(False, [compare(it[0], "<>", other) for other in it[1:]])
    if form == "nullif(x, x)":
        return lambda it: None if compare(it[0], "=", it[1]) else it[0]
    if binary := re.fullmatch(r"\(x (<=>|<>|[<>]=?|=|IS .*DISTINCT FROM) x\)", form):
        return lambda it: compare(it[0], binary[1], it[1])
    return None
