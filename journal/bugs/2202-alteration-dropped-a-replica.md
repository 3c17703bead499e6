# A comment left a table three of its four replicas

Bugs 2202 and 2294, found by independent model testers of the operator's tools and of plans.

**How it showed.** After COMMENT ON or ADD COLUMN, `table list` showed three replicas. After an UPDATE it did so until repair had made a fourth.

**Cause.** Every statement wrote with its command's `--replicas`. An alteration makes a new table, which then kept that number.

**Fix.** The leader says how many replicas an opened table is meant to have. An alteration takes that number, and an insert or a change takes no fewer.
Counting the holders of the table's files would have needed no new field, but is wrong for an empty table and during an outage.

**Test.** `a_table_keeps_its_replicas_through_every_statement` in `tools/reproductions/storing.py`.

**Cost.** One byte in a reply of format version 15. Under a leader of 0.4.0 a statement still uses its command's number.
