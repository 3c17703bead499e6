# A field with a dot in its name could not be reached by its path

Bug 923, found by an independent model tester of the SQL fixes.

**How it showed.** `"attributes.http.method"` and `USING ("user.id")` were refused. 0.3.0 answered both.

**Cause.** The fix of bug 618 split a name at every dot, and hid listed fields from USING.

**Fix.** The parts of a name are grouped by the struct's type, and USING finds a listed field.

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** None.
