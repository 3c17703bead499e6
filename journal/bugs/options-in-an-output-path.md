# `--output 'x#format=delta'` wrote plain Parquet

Bug 950, found by an independent model tester, as a lead.

**How it showed.** The rows were in a folder of that whole name.

**Cause.** Only inputs have options.

**Fix.** It is refused, with the flag to use.

**Test.** `an_output_takes_no_options_of_an_input` in `tools/reproductions`.

**Cost.** None.
