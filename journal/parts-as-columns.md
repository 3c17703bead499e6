# Typing the parts of a nested column as columns

**The problem.** A JSON field was inferred twice, as a listed column and inside its struct, by different rules (bug 769). Stated types, units of durations,
collations and the search for late values each knew only whole columns (770, 785, 786, 795, 955).

**The options.** None was timed, since they differ in their answers.

| Option | Why not |
|---|---|
| Teach the nested inference each rule | Two copies would drift again |
| List no fields, and always read a struct whole | A scan would lose pruning, and one bad field would fail every query of its struct |
| Derive the listed fields from the struct | An object that is sometimes a word has fields, but no struct type |

**The choice.** Every part has a path, such as `items.element.price`, and `parquet/src/parts.rs` walks types by those paths. Whatever is kept for a column is kept
under a path: evidence, doubts, notations, units, conflicts and stated types. A leaf is parsed by the parser of columns. Last, each struct takes the types of its listed fields.

**A wrong guess.** Doubts inside arrays seemed to need no rule of their own. But a use of an array does not say which fields of its elements it needs, so one quoted price
would have failed every query of an order's items. Such a doubt applies only if the plan takes the field out (we first [searched the syntax](bugs/doubtful-field-by-another-spelling.md)), and never fails a plain copy.
