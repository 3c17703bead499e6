# Exports of small or sparse days

Two nightly exports worked on an ordinary day, and were refused on a quiet one. The options were reasoned about, and only the chosen ones built.

**A column without values (bug 1514).** It is inferred as text, which an output's column of numbers refused.

| Option | Why not |
|---|---|
| Always give it the null type | A new output or a saved table would get INT, and refuse tomorrow's text |
| Plan again with the output's types | `job wait --output` has only the stored result |
| Accept text for any column, and check each value | A wrong query would be refused after its job, not before |

So the result's schema lists the text columns that only pass on an empty one. If the output refuses the result as it is typed, they get the null type for a second try.
A saved table has no such list, since it may gain values. A value that first comes after the sample is converted only if it converts back to the same text.

**`--output` with `--format` (bug 1515).** A tiny query runs in the client, and its rows could be read only once. They now go to a temporary file first.
Running it as a job would start a cluster for three rows. A retry without a cluster is still refused once the output is written, since it could print other rows than the output has.

**Not fixed: bug 1325.** Typing a copied JSON field by its destination needs the planner to know the output, and changes how a value is read.
[One type for each column](one-type-for-a-column.md) forbids that, so such a load still needs `types`.
