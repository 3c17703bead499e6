# `1,5;2,5` without a header was split at its commas

Bug 780, found by an independent model tester of file formats.

**How it showed.** The first column summed to 11.

**Cause.** The more frequent of two characters that both fit was taken.

**Fix.** `decimal=,` settles it. Otherwise such a file without a header needs `delimiter`, unless semicolons were chosen and every comma is inside a number.

**Test.** `a_decimal_comma_is_not_taken_for_the_delimiter` in `tools/reproductions/files.py`.

**Cost.** A few files without a header need the option.

**What was rejected.** Refusing files with a header too broke `item;price, EUR`, which is ordinary. There the names in a query check the choice.
