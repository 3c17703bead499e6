# `default` meant two schemas in the Spark dialect

Bug 2255. It was found by an independent model tester of the connectors.

**How it showed.** dbt built a model in the schema `default`, and `default.name` did not find it.

**Cause.** The dialect respelled `default.t` as `public.t`, but left a name of three parts alone. So dbt made a schema `default` beside the
default one.

**Fix.** In the Spark dialect, `default` is the default schema in every form of a name. See [one resolution](../one-resolution.md).

**Test.** `default_is_one_schema_in_every_form_of_a_name` in `tools/reproductions/sessions.py`.

**Cost.** A schema of the cluster that is really called `default` can be reached only in the default dialect.
