# A cluster that was not finalized dropped Spark's rules for text

Bugs 2730 and 2729, found by an independent model tester of request records and late deliveries.

**How it showed.** A JSON table of the Spark dialect summed to 600005 before `cluster finalize`, and to 600000 after it.

**Cause.** The scan's flag was marked as a field whose loss is harmless, so a plan in format 14 left it out.

**Fix.** The field is required, so the job is refused with the advice to finalize. A scan of Parquet sets it only if a folder that is no partition names a column,
since every Spark table would otherwise be refused.

**Test.** `a_spark_table_of_text_is_not_read_by_other_rules_before_finalize` in `tools/reproductions/old_formats.py`.

**Cost.** Such jobs cannot run during an upgrade. Nor can a client of 0.4.0 read a table that a new client has declared (2729). That refusal stays, since it would read by other rules.

The only way around 2729 is to write such a table in the shape of 0.4.0 until `finalize`. An old client would then count its subfolders without a word, and afterwards it could not be told from
[a table of the default dialect](2841-default-table-taken-for-sparks.md). That trades a refusal for a wrong answer, so it was not built.
