# The gateway sent its catalog token to any address

Bug 855. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** `FROM 'a.b#catalog=http://...'` delivered the token to the user's own listener.

**Cause.** Nothing checked a REST catalog's address.

**Fix.** A `RestTable` cannot be made without asking `AllowedPaths`. A gateway with `--allow-path` allows the exact addresses of `--table` and `--allow-catalog`. Withholding only the token would still let users make the gateway call any address.

**Test.** The case with `Bug: 855` in `tools/reproductions/access.py`.

**Cost.** Operators must name other catalogs.
