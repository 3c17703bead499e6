# A change of type moved values between fields, and dropped offsets

Bug 2246, found by an independent model tester of the connectors.

**How it showed.** Old rows showed their `weight` as `price`, and two instants became one local time.

**Cause.** The adapter listed the casts that lose something, allowed all others, and paired fields by position.

**Fix.** It lists the casts that keep a value, and refuses all others. Fields must have the same names. The same list judges new values and stored ones, inside the statement that writes them.

**Test.** `dbt_makes_only_the_casts_that_keep_a_value` in `tools/reproductions/dbt_columns.py`.

**Cost.** Some casts that were allowed now need to be written in the model: a number to a timestamp, `'yes'` to a Boolean, and a nested value to text.
