# 500 alternatives were "nested too deeply"

Bug 2340, found by an independent model tester of limits.

**How it showed.** A WHERE with 400 terms or more was refused, although the manual stated no such limit. So were long chains of `+` and `||`.

**Cause.** The parser gives each operand of a chain a level, and expressions may have 400 because workers evaluate them by recursion.

**Fix.** A chain of over 64 ANDs or ORs becomes a balanced tree. Each term still guards those after it. `+`, `-` and `||` cannot be regrouped without changing roundings, overflows and types, so each counts as half a level, and the manual states that limit.

**What was measured,** with the limit lifted, on a busy machine. 12,000 alternatives took 4.7 s, and 9,000 conjuncts 5.5 s. A sum of 1,000 decimals ran, and one of 2,000 overflowed an executor's stack.
A sum of 2,000 integers took 28 s, and one of 5,000 was planned for 195 s and then refused by the workers. Hence 800 terms, and not DuckDB's 1,000.

A subscript counts as a level too. The parser keeps a chain of them as a list, so 20,000 passed the check, and the Spark dialect then copied the chain once for each (part of bug 2344). The refusals now name their limits, and quote only the start of the expression.

**Test.** `a_flat_chain_of_five_hundred_conditions_runs` in `tools/reproductions/long_sql.py`.

**Cost.** The first operands of such a long chain no longer match an expression of GROUP BY.
