# A frozen leader cost a Python client three seconds

## How it showed

A review. A call at a follower timed out after 1 s, since the leader was frozen. The client then asked another node for its status, with its patience doubled. Of three
voters, that was the frozen one half of the time. While all calls went to the leader, the node that had failed was always the frozen one.

## Fix

In the search for a new home, a node first gets 0.25 s. That doubles each time that it fails, so a distant one is still found. An election also voids what the client
remembers of who serves.

## Test

`test_a_frozen_leader_costs_a_client_at_a_follower_under_two_seconds`, with three and five voters, by a played clock: 3 s before, and at most 1.25 s now.
