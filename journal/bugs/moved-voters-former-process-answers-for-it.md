# A moved voter's former process answered for it

## How it showed

A tester of the voting fixes found it, on real processes. n4, an added voter, hung. It was moved as the guide said: removed, and
added again at a new address, where it replaced n3 while n2 was down. Every `--voters` was up to date. One disk, n1's, went back to
between the removal and the addition. The new n4 was paused, and the hung one woke. n1, n2 and the emptied n3 elected a leader, and
sold a seat again.

The same tester found two more by reading. A later voter's calls were ignored while another process answered to its id. And one
that called while it was still recovering its log raised no doubt.

## Cause

[Rule 12](old-disks-revive-earlier-voters.md) awaits an id, and asks for it at the address in the node's own log. In an old log
that was the former machine. `RecentCallers` also went by the id alone, and a status without a log names no voters.

## Fix

- The leader refuses to add an id at another address than its log has for it, also after an addition that was called off. A moved
  voter so has a new id, which old disks await. A founder's first return is excepted: until then `--voters` says where it is.
- A call is ignored only if the same process answers, by its boot id. Another's answers do not take the doubt back.
- A caller of this history that has yet to read its log is awaited like a node of `--voters`, by rules 10 and 12, until it has.

| Option that lost | Why |
|---|---|
| Ask at the address in `--voters`, if the log's voters lack that id | A disk from before the removal has that id among its voters, so it awaits nobody, and counts the former process's vote. |
| Let `--voters` always outrank the log | A command line that is out of date would cut a healthy voter off. |

An id that an earlier release added at a second address can still be mistaken by disks from before that, if the voter itself
does not call. The README's known issue says so.

## Test

`MembershipTest.anIdThatWasAddedAtOneAddressIsNotAddedAtAnother`, and the four cases of `RecentCallersTest`. All failed without
the fix. The tester's script now stops at the refusal, and passes when the new machine has a new id.

## Cost

A voter that was added can move only under a new id, with a certificate for that. If a node that is no voter calls rebooted voters
and dies before it has read its log, they wait until it returns, or they are restarted or vouched for. No message has changed.
