# `INTERVAL 30 MINS` was 30 seconds, `1_000` was 1, and other text was misread

Bug 64 of the audit of `bdc434ae`.

**How it showed.** An unknown unit, the end of a number and a second string were taken for aliases. A comment that starts with `/*!` was run,
FLOAT(53) had 24 bits, TIMESTAMP WITHOUT TIME ZONE had a zone, and a ROLLUP of two aliases of one expression repeated rows.

**Cause.** The parser's generic dialect accepts the syntax of many engines, two type names were matched too loosely, and grouping keys are identified
by their expressions.

**Fix.** The tokenizer treats every comment as one, and the two types are mapped. An interval without a unit, a number that runs into a name, two
strings in a row and such a pair of keys are refused. The pair is accepted if each set has both or neither.

`0x10` was one byte, and the last number of `INTERVAL '1 day 2'` counted seconds. Both are refused too.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** Those forms are refused with exit code 2, including `1.5D`, whose letter used to be an alias, and `INTERVAL '30'`.
