"""One call, for Tidewater and for its reference engine."""

import re
from dataclasses import dataclass


@dataclass
class Case:
    # An expression over the text `s`, the pattern `p`, the replacement `r`, the instants `a` and `b`, the timestamp without
    # a zone `t` and the date `d`. Times are given in microseconds or days.
    form: str
    operands: dict
    # The same in the engine's SQL, if that differs.
    reference: str = ""
    zone: str = "UTC"
    # Whether docs/reference/functions.md lists these operands as failing here, even if the engine answers.
    may_fail: object = False
    # Whether Tidewater needs `p` and `r` as constants.
    is_constant: bool = False

    def __post_init__(self):
        self.reference = self.reference or self.form

    def with_constants(self, sql, names="sprabtd"):
        """Times are written in DuckDB's SQL."""

        def constant(match):
            value = self.operands[match[0]]
            if match[0] in "spr":
                return "'" + value.replace("'", "''") + "'"
            return {"t": "make_timestamp", "d": "make_date"}.get(match[0], "make_timestamptz") + f"({value})"

        return re.sub(rf"(?<![\w'])[{names}](?![\w'])", constant, sql)


def words(text):
    return text.split()


def joined(random, pieces, most):
    return "".join(random.choices(pieces, k=random.randint(0, most)))


def mutated(random, text, alphabet):
    """Inserts, deletes or replaces a character."""
    at = random.randint(0, len(text))
    return text[:at] + random.choice(["", random.choice(alphabet)]) + text[at + random.randint(0, 1) :]
