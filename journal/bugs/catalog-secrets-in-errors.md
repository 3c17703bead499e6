# An Iceberg catalog's secrets appeared in errors

Bug 94 of the audit of `bdc434ae`.

**How it showed.** If a REST catalog's reply could not be parsed, as for a table with a geometry column, the error had all of it, with any
keys for S3. The same held for an OAuth2 server's access token, and for a password in the catalog's URL. The error went to reports and to
the gateway's users.

**Cause.** The library's error was formatted with its context, which holds the reply.

**Fix.** Only the error's message, the HTTP status and the cause of a failed connection are kept, without the token and the credential from
the environment. Errors that repeat a table's path leave out the user and the password of a URL. An unsupported type or format version is
refused by name, as it is without a catalog.

**Test.** `a_catalogs_secrets_appear_in_no_error` in `tools/reproductions/operations.py`, and `a_password_in_a_url_appears_in_no_error` in
`tools/reproductions/security.py`. At first the status was lost if an OAuth2 server described its refusal, which
`iceberg_tables_from_spark_give_the_answers_of_spark` shows.

**Cost.** The catalog's own explanation of a refused request is no longer shown, but only its status.
