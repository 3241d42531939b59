# S12. Unread answers were neither paced nor charged

## How it showed

A group of 0.4 MB repeated 10,000 closed keys, and its answer over HTTP was over 100 MB. A few of those, left unread,
stopped the node. So did unread answers to `/v1/status`, after a few conflicts on clauses with long names.

## Cause

Answers to appends were encoded whole on the event loop, whatever the socket took. Only missed events were charged, and
not the tags that a Declined brings from the log. The status named each contested clause in full. And a connection could
have 64 KiB waiting for its socket without any charge.

## Fix

- The reasons of keys that were closed earlier are charged on every protocol. If there is no room, those members get
  Unknown, never Refused. A lone append always gets its Declined.
- Over HTTP a long answer is encoded on a thread, as fast as it is read. That thread is never shed.
- An HTTP connection pays for its unwritten bytes from 8 KiB on, and is closed if it neither has room nor reads.
- The status shows the first 256 characters of a contest's name.

## Test

`LongAnswersTest` and `ContestNameTest`.

## Cost

A node too small for such an answer [refuses the group](S12-unknown-for-ever-to-closed-keys.md). An answer to a group of
over 64 takes a virtual thread.

## Review

With 256 views reported, `/metrics` had 130 KB. A `metrics` token asked for it on 2,500 connections and read nothing. A node
with 256 MiB of heap closed many of them, used 50 MiB of direct memory, and took appends.
