# pandas' `All` and sqlcmd's dashes were rows

Bug 956, found by following up a lead of an independent model tester.

**How it showed.** A sum was doubled, and a count was one too high.

**Cause.** Neither was known.

**Fix.** `All` is a label that may be a total, as `Oslo Total` is. A second line of only dashes is refused.

**Test.** `margins_and_underlines_are_not_rows` in `tools/reproductions/sampled_types.py`.

**Cost.** Such files need `totals=keep` or `skip`.

**What was rejected.** Letting `totals=skip` drop `All` would silently change files in which it is a category.
