# A read replica's certificate could vote, unless it was made with `--replica`

**Found by** `SecureReplicaTest.aReplicaThatIsFirstNamedWithoutTheOptionCannotVote`, which was expected to fail.

**Cause.** A certificate marked a replica, so one with no mark was a voter's: every one of an earlier release, and every new name.

**Fix.** Voting needs `urn:kestrel:role:voter`, and `certs` makes nothing for a name whose role it does not know. A certificate with
no role votes only before entry format 6, and the leader proposes that format only once every voter shows the role. That disarms old
keys with no new authority. The check is made for each request, so it also holds on connections that were open at the move.

| Case | What happens |
|---|---|
| A voter's certificate is renewed with the role | It closes its peer connections, since peers see a certificate only on new ones. To probe from the leader instead would leave the old connections to be cut at the move. |
| It is renewed without the role | The voter keeps the old one and warns. An authority that forgot the name would otherwise stop all voters at once. |
| A voter starts without it, at format 6 | It is not ready and says why, until its files are renewed. |
| `up` resumes an earlier folder | It renews the certificates that have no role. |

**A wrong guess.** Only the leader's proposal was guarded at first. But a founding starts at the newest format, so the new test's voters
founded a cluster in which none could vote. `init` now refuses such a voter.

**What remains.** A node that does not know the format yet, as on an empty disk, takes a certificate with no role for a voter's until it
has learnt it. After a key is stolen, change the authority.

**Tests.** `ReplicaCertificateTest.oneWithNoRoleBecomesAReplicasAtFormatSixOnOpenConnectionsToo`, and
`SecureReplicaTest.theFormatMovesOnceEveryVoterShowsItsRoleAndVotingThenNeedsIt` and `noClusterIsFoundedByAVoterWithNoRole`, were seen
to fail without the fix.
