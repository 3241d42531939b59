# H10. A node whose own name did not resolve was never started again

## How it showed

A node that listens on a host name exited with 2 when that name did not resolve, as when the name service comes up late
after a power cut. The systemd unit takes 2 for final.

## Cause

`Address.resolve` called an unknown host an invalid option. The check for an unprotected port did likewise, since it took
a name that did not resolve for one that other machines can reach.

## Fix

Both now exit with 1, "could not start", after which the unit tries again.

## Test

`UnknownHostTest`

## Cost

A misspelt host name makes the unit restart the node every two seconds, each time with that message.

## Review

With TLS and tokens, an unknown host in `--peer` or `--http` gave exit code 1, and a replica with an unknown parent kept
running. The unit has no limit on restarts.
