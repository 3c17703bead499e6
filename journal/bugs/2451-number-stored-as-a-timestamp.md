# A number was stored as a timestamp

Bug 2451, found by an independent model tester who used the product as a new user.

**How it showed.** pandas writes times as milliseconds. MERGE took them for seconds, and stored the year 59206 with exit 0.

**Cause.** Storing made any cast that SQL can spell, with one exception for this case. That asked for a declaration which the target had just lost, so it never applied.

**Fix.** [A list of the casts that storing may make](../storing-values.md), judged by the types of the leaves. It also refuses a timestamp for a number or a TIME, an array
for a string, and any number but 0 and 1 for a BOOLEAN.

**Test.** `crates/programs/cli/tests/slt/storing.slt`.

**Cost.** Statements that relied on those casts must spell them out.
