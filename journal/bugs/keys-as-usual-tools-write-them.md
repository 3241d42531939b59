# Usual keys were refused, and some unusable ones accepted

## How it showed

A node with a P-521 key started, and nobody could connect to it. Reading showed that keys from `openssl ecparam`,
traditional RSA keys and files with any text besides the key were refused. `kestrel certs` refused an IPv6 address
without brackets.

## Cause

We took the key out of its file with a regular expression, and knew only PKCS #8. BoringSSL does not offer P-521's
signatures.

## Fix

Bouncy Castle, which `kestrel certs` already used, reads the files and judges addresses. The chain is put in order from
the key. A key that is not P-256, P-384 or RSA is refused by name, and so is a certificate that is not for servers.

Serving P-521 through the JDK's TLS was no fix: gRPC's Python library and Chromium use BoringSSL too.

## Test

`OwnAuthorityTest`, with files from OpenSSL; `test_authorities.py` and `authorities.test.ts`.

## Cost

None on the path of an append.
