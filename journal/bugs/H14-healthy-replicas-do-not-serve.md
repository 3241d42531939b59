# H14. Healthy read replicas did not serve

## How it showed

- While a follower rebuilt its index, the ready replicas below it refused every append, and stayed where they were.
- Three new replicas on slow links took the three voters' places. A fourth, with an up-to-date disk and a fast link, found
  no parent for as long as they were catching up.

## Cause

- A node feeds its children once its log is confirmed, but passed their appends on only while it was ready itself.
- A voter has one place, which its holder kept by asking. A replica that is behind feeds nobody.

## Fix

- A node whose log is sound relays appends without an index. Fresh heads were relayed already.
- While none of its branches has offered a vacancy for five seconds, a node has one spare place (`Children`). Those who
  ask take turns of five seconds there. A holder that overtakes a regular child swaps with it, and once a regular child
  has a vacancy the spare one is sent there.

Giving the one place to whoever is furthest on would lock out a fast replica with an empty disk. Taking turns at it
would keep a fleet that starts empty from ever having a first one that is ready. A place for everybody who waits would
put that fleet on the voters.

## Test

`UnreadyParentTest` and `ChildrenTest`.

## Cost

A voter feeds two replicas instead of one while both are behind.

## Review

By reading only, both parts held. [One kind of group](S12-unknown-for-ever-to-closed-keys.md#review) is still refused
below a small parent while it rebuilds.
