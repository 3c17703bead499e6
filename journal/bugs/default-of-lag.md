# A column as the default of `lag` gave an obscure message

Bug 310, found by comparing statements with Spark and DuckDB.

**How it showed.** A column as the default of `lag` or `lead` was refused with an internal message.

**Cause.** DataFusion takes only a constant there, and the documents did not say so.

**Fix.** It is still refused. The message and the documents name the rule.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
