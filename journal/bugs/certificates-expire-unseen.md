# A certificate's expiry showed only in the log, and an intermediate's nowhere

## How it showed

A node whose intermediate had two days left said nothing. All nodes of that issuer would have failed together. Renewal
needed a restart.

## Cause

Only the first certificate of `node.pem` was looked at, once.

## Fix

The expiry is the earliest on the path from the node's certificate to its root, through both files. It is in the status,
a metric and two alerts. `CertificateWatch` compares the files each second, and gives new connections a new certificate
once it passes the checks of a start. Until then the node keeps the old one, and warns.

Open connections are left alone. Closing them would make each renewal an election.

## Test

`OwnAuthorityTest` moves three voters to another authority under load, by way of a half-copied folder.

## Cost

None on the path of an append.
