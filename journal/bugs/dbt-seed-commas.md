# A seed read `1,5` as 15

Bug 1280, found by an independent model tester of the clients.

**How it showed.** `dbt seed` succeeded, and stored 15. It also made numbers of `1.234,5`, `50%`, `$5`, `2024_01` and `--5`.

**Cause.** dbt's reader, agate, drops every comma, percent sign and currency symbol, and Python drops underscores. The adapter checked those numbers against the column's type, and not the file's text.

**Fix.** The adapter checks the text, as it did for times, and refuses what is no plain number.

**What was rejected.** Accepting groups of three digits would still misread a European `1,500`. Storing the column as text would silently change the order of an existing seed's values.

**Test.** `a_seed_drops_no_character_to_make_a_number` in `tools/reproductions/connectors.py`.

**Cost.** A seed with `1,000` or `$5`, which 0.3.0 loaded, must be edited.
