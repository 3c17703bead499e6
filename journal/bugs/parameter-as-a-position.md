# An integer parameter chose the column to sort by

Bug 1216, found by an independent model tester of the clients.

**How it showed.** `SELECT x, $1 AS run FROM t ORDER BY $1, x DESC LIMIT 1` gave the least `x` for the value 1.

**Cause.** A parameter is pasted as a literal, which the binder takes for a position there.

**Fix.** An integer is refused as a whole entry of ORDER BY, GROUP BY or DISTINCT ON.

**Test.** `a_parameter_is_not_a_position` in `crates/query/sql/src/text.rs`.

**Cost.** A statement with parameters is parsed once more.

**What was rejected.** Making it a constant, as for a macro (bug 630), would silently drop the order of a program that relied on the position.
