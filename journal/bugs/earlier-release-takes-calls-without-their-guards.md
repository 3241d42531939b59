# A node of `2f8ca06c` took vouches and changes of voters without their guards

## How it showed

An independent check of upgrades found three cases.

- `upgrade-vouch-for-an-earlier-voter-reuses-positions`: the command sent a vouch to an old node, which vouched within
  the history. A seat sold twice at one position.
- `upgrade-member-remove-leaves-two-voters`: the command sent a removal straight to an old leader, past the guard in
  `Membership.forward`.
- `upgrade-going-back-after-a-vouch-ends-the-archive`: the old release cannot write an archive that went through a vouch.

## Cause

The guards were in the new nodes, and the calls kept their names although their meaning had changed. A cluster of both
releases had a path round each guard.

## Fix

This build does not talk to protocol 3, so there is no such cluster, and the way back ends at `d09e3105`, which carries an
archive through a vouch. The code for protocol 3 is deleted. `Admin`, which the command uses too, reads the status of the
very node that it is about to ask, and refuses a vouch or a change of voters there if it speaks only protocol 3. New names
for the calls would have done that too, but would have stopped them at nodes of `d09e3105`, and programs that use them.

A cluster of `2f8ca06c` needs two rolling restarts, or a full stop. The two old releases' own code cannot be mended: going
back from `d09e3105` to `2f8ca06c` after a vouch still ends the archive, with a warning.

## Test

`VersionsTest.aNodeOfProtocolThreeIsRefused` and `UpAfterAnUpgradeTest`, which runs the real `2f8ca06c`.
`lab/known-bugs/through-previous` runs the scripts that roll from that release.
