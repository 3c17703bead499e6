# Requests without a token took the gateway to 380 MiB

Bug 153, found while checking the fixes for 0.2.1.

**How it showed.** 250 connections that each began 64 sign-ins with large headers took the gateway to 366 MiB. The same requests took it to
99 MiB on the Flight port.

**Cause.** Both ports allowed 64 requests of 32 KiB of headers on each of 256 connections, and a sign-in keeps its headers while it waits
for its body.

**Fix.** The web port allows 4 requests at once on a connection. The Flight port allows 8 KiB of headers, as gRPC usually does.

That left two ways. Calls with 200 empty headers each, which take far more memory than bytes, reached 460 MiB while their tasks waited to run.
And a sign-in whose body came byte by byte kept a receive buffer of 16 KiB for each byte, with no useful limit. The Flight port now drops a
request without the token as soon as it is decoded, and a sign-in copies its body.

1,000 sign-ins with 880 headers each still reached 158 MiB. A sign-in now drops its headers before it waits for its body. That alone left up to
99 MiB in tasks that had not yet run, so a request with 256 headers or more and no token is refused as soon as it is decoded. The worst flood
that is known now reaches about 70 MiB.

**Test.** `requests_without_a_token_do_not_grow_the_gateway`, `requests_in_tiny_parts_do_not_grow_the_gateway` and
`sign_ins_with_many_headers_do_not_grow_the_gateway` in `tools/reproductions/security.py`.

**Cost.** A browser loads the page's files four at a time. A Flight call with over 8 KiB of headers is refused,
and so is a browser that sends 256 headers and cookies.
