# A view in a new history

## The problem

[Every vouch begins a history](vouch-begins-a-history.md), and a view stopped in any history but its checkpoint's. So each
vouch would have cost a rebuild of every view.

## The design

- **A version moves as a whole.** One transaction locks all of its checkpoints, and gives them the new id only if each may
  carry on. If each partition moved by itself, one could apply the new log while another held lost events.
- **That fences off the old history.** Each transaction already required its writer's history in the checkpoint, so an instance
  that still has events from beyond the fork point cannot commit them. If it commits first, the version stops.
- **A worker has one history.** A client can move while it delivers, so the feed asks for the client's history after each
  delivery, and ends the worker if it has changed. Otherwise a position beyond the fork point would be stored under the old id.

## A wrong guess

After a restore whose parent is dead, a running client may only subscribe, but the monitor reads to learn the head. We
first fell back on `status()`, which that client refuses as well. It now opens a subscription one event before the view's
position.

`ViewHistoryTest` has a vouch, a restore with a dead parent, a rehearsal, and a view with one partition beyond the fork point.
