# Rows of parameters after the eighth message were dropped

Bug 450.

**How it showed.** If six other messages came between the schema and a second row of parameters, the statement ran for the first row alone, and
succeeded. No driver is known to send that.

**Cause.** The gateway read eight messages, and ignored the rest.

**Fix.** It reads a ninth, and refuses the request if there is one.

**Test.** `a_second_row_is_refused_however_many_messages_come_before_it` in `crates/programs/gateway/src/flight/prepared.rs`.

**Cost.** None.
