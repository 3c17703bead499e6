# Breaking ties

## The problem

Two statements that use one view must agree on the row that wins a tie, or archiving by one and deleting by the other loses a row (bugs 621 and 925).
Breaking ties by every column gave that, but failed queries for columns that they never named (bug 921).

## The rule

The tie columns of a window or a limit are fixed when it is translated, from its input alone. They never depend on what a reader needs.

| Column | Breaks ties by |
|---|---|
| An expression that can fail | The columns that it reads |
| An aggregate of such a value, or a list | The keys of its group |
| A subquery | The columns that correlate it |
| A union of such values | Each branch's sources, and the number of the branch |
| A column whose files disagree on its type | Nothing, since no query can read it |
| A column of a file | Its value. If only ties read it, a value that cannot be read is NULL |

The last row is safe because a statement that does read the column fails at such a value. So all statements that succeed see the same keys.

A limit with an order keeps breaking ties by its selected values, as the manual has always said.

## Options

| Option | Outcome |
|---|---|
| Leave out every column whose scan can fail | That is every typed column of a CSV file, so bug 621 would be back for them |
| Break ties by file and row number | OPTIMIZE would change the winner, and no operator carries such an id |
| Compute each failing value as NULL | `fails` halves a batch down to single rows, which is slow if most rows fail, and it cannot catch a subquery with two rows |
| Sources, and lenient scans | Chosen |

`Plan::duplicate` used to add every column to the ties of a copied relation. That is gone, since it made the winner depend on whether a relation was copied.
Two windows are now merged only if their ties agree.

## Paying less for the rule

Reading every column made `lag` and `row_number` 3 to 4 times as costly on the 14 columns of the realistic scans.

| Option | Outcome |
|---|---|
| **End the list with the last column that anything reads** | Chosen. Rows that tie that far look the same to every reader, so no winner changes |
| Run with only the columns that are read, and again with all if two different rows tie | Not built. In a large table some pair nearly always ties, so the job would run twice. A request id also allows no second job after a failed one |

The list is shortened in the last pruning, since windows are merged only if their lists are equal. A key does not count as read, unless it is a float, whose two zeros are peers.
A computed column needs only its sources. A column that is neither in the list nor computed from it keeps the list whole: that is the result of a sibling `row_number` or `lag`,
whose pairing with this window's result depends on the later columns.

Processor seconds on 8 million scans, one worker of six cores, the lesser of two runs on a busy machine. All answers had the same checksum.

| Step | Before | After | DuckDB 2.0 |
|---|---|---|---|
| `dwell` | 15.8 | 4.5 | 6.0 |
| `sessions` | 14.9 | 4.6 | 9.3 |
| `top10` | 3.7 | 1.0 | 5.5 |
| Each shipment's last depot, the third column | 13.8 | 4.9 | 3.6 |
| Its last event, the fifth | 13.5 | 6.6 | 3.3 |

**A statement that reads the table's last column gains nothing.** `differential/ties.py` compares stacked windows with DuckDB, which gets the whole list in each `ORDER BY`.

## The exact rules

The manual of 0.4.0 leaves out these details.

`row_number`, `lag` and the like read every column up to the last one that is used, unless a subquery selects fewer. There, a computed column that
could fail counts as those that it is computed from, and a value that cannot be read as NULL.
