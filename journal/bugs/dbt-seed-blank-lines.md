# A blank line in a dbt seed became a row of NULLs

Bug 1362, found by an independent model tester of the clients, as a lead.

**How it showed.** A seed that ended in an empty line had one row too many.

**Cause.** dbt's reader pads every short row with NULLs.

**Fix.** The adapter leaves out blank lines, and reports the rows that it stored. With one column such a line is a NULL, as in any CSV file that Tidewater reads.

**Test.** `a_blank_line_in_a_seed_is_no_row` in `tools/reproductions/connectors.py`.

**Cost.** None.
