# `partitions(public.t)` and `OPTIMIZE public.t` reached a temporary table

Bug 993, found by an independent model tester of recorded histories.

**How it showed.** They described or compacted the temporary `t`.

**Cause.** The parser's walk over relations visits neither name.

**Fix.** Both are collected with the others.

**Test.** `partitions_of_a_public_table_are_not_those_of_a_temporary_one` in `tools/reproductions/table_names.py`.

**Cost.** None.
