# A possessive quantifier was read as two quantifiers

Bug 322, found by comparing statements with Spark and DuckDB.

**How it showed.** `regexp_like('aa', 'a*+a')` was true, where Spark gives false and DuckDB fails. A possessive quantifier is now refused.

**Cause.** The `regex` crate reads `a*+` as `(a*)+`.

**Fix.** The translation of patterns refuses it.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** A pattern in which it made no difference is refused too.
