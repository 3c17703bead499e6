# `items[0]['price']` compared quoted numbers as text

Bug 961, found by an independent model tester of the input fixes.

**How it showed.** Its maximum was '9.5' beside '100.5', as was that of `inline`. A field named `element_date` lost its doubt, and a cast of a price was refused.

**Cause.** The fix of bug 769 looked for the field in the syntax, and for `.element` in its path.

**Fix.** The typed plan says which fields are taken out of structs, and whether each is cast. Inference records which parts are inside arrays.

**Test.** `a_doubtful_field_is_refused_however_it_is_reached` in `tools/reproductions/sampled_types.py`.

**Cost.** Fields are matched by name, so one of another struct can cause a needless refusal. A sort of whole elements still sees such a field as text.
