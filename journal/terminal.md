# Fitting the terminal

**The problem.** The tests read the commands' output through pipes, and all passed. In tmux, at 100 columns, the rollup's
totals and `job list` were unreadable: the terminal broke every line of both in two.

| A table that is too wide | What goes wrong |
|---|---|
| Cut the values | A number that is cut is wrong |
| Wrap within the cells, as the table library offers | The rollup has ten columns, so numbers and timestamps would be broken over lines |
| A line for each value, as `psql` does with `\x` | Rows can no longer be compared |
| **Fold the columns into several tables, each of which repeats the first** | Chosen. A result's rows are numbered for it, and go 20 at a time |

Piped output is never folded, so that `grep` finds whole rows.

**Progress** was a bar of indicatif's for each stage, and is now one frame that is made from one report and written at once.
That took two tries. Both bugs are in [bugs/early-terminal.md](bugs/early-terminal.md). The tests now run the commands on a
pseudo-terminal, and match the whole screen of an emulator.
