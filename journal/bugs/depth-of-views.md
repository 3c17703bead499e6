# Views could be nested only 23 deep

Bug 638, found by an independent model tester of changes to tables.

**How it showed.** A chain of 40 views was refused as nested too deeply.

**Cause.** Each pasted view counted against the parser's one limit of 50 levels.

**Fix.** The limit grows by ten levels for each of up to 64 pasted views.

**Test.** `views_may_be_nested_as_deep_as_the_manual_says` in `tools/reproductions`.

**Cost.** None.
