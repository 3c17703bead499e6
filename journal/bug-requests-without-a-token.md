# Requests without a token took the gateway to 380 MiB

Found while checking the fixes for 0.2.1.

**How it showed.** 250 connections that each began 64 sign-ins with large headers took the gateway to 366 MiB. The same requests took it to
99 MiB on the Flight port.

**Cause.** Both ports allowed 64 requests of 32 KiB of headers on each of 256 connections, and a sign-in keeps its headers while it waits
for its body.

**Fix.** The web port allows 4 requests at once on a connection. The Flight port allows 8 KiB of headers, as gRPC usually does.

**Test.** `requests_without_a_token_do_not_grow_the_gateway` in `tools/reproductions/security.py`.

**Cost.** A browser loads the page's files four at a time. A Flight call with over 8 KiB of headers is refused.
