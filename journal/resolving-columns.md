# Resolving columns

## The problem

Bugs 618 to 621 each made a DELETE remove the wrong rows, with exit code 0. In all four, the meaning of a piece of SQL depended on
its surroundings: on whether a table lists its structs' fields, on the statement around a view, or on which columns a reader wanted.

## Names

`bind/resolve.rs` is the only place that decides what a dotted name means. It walks the scopes from the innermost, and stops at the
first that has the name's start. The fields that a file lists as columns are no longer names. They are reached from their struct.

The first plan was to stop at any column of that name. That would have refused
`FROM depot WHERE EXISTS (SELECT 1 FROM scans WHERE scans.depot = depot.id)`, which is common, and worked. So the choice needs a type,
and the binder runs before types exist.

| Option | Outcome |
|---|---|
| Refuse whenever both readings exist | Breaks the query above |
| Bind as a field, and bind again if planning fails | A misspelled field would fall back to the enclosing table, which is bug 618 again |
| Always leave the choice to lowering | DataFusion sees both operands, and wants the unused one in GROUP BY |
| Carry the types of tables' columns through select lists, and leave only computed columns to lowering | Chosen |

A column without fields gives way only to a table. If it gave way to an enclosing struct too, a table that keeps `parcel` as JSON text
would bring the bug back.

A qualifier that names an inner table without that column still goes on outwards, as an unqualified name does.

## Views

Views could be given to the binder as definitions. But the client finds tables level by level from the text, and the job's report and
request ids use that text. So a view is still pasted, inside a marker that clears the scopes and carries its schema. A user who writes the marker only gets a
subquery that cannot be correlated.

## Ties

A window's tie columns are all those of its FROM, fixed in `translate/ties.rs`, and `emit` puts them first. Keeping the columns alive was not
enough, since the other columns that happen to be read could come before them. `rank`, `dense_rank` and frames of peers need none.
