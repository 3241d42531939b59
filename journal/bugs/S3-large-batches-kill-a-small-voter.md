# S3. Large batches killed a small voter, and again at each start

## How it showed

The developer who fixed [the same for read replicas](S3-one-append-kills-small-replicas.md) found that a voter with
60 MiB of heap, behind two larger ones, exited for want of it at a batch of 19 MB. It also died of six batches of 11 MB
that were not yet committed.

## Cause

The request was on the heap, JRaft copied its entry there, and it kept that copy until the entry was both synced and
applied. A follower may not refuse entries that are not yet committed, so it held any number. As leader it made three
copies of each: one from the log, one in JRaft's request and one in the frame. None of this took a turn at
`LargeEntryLock`.

## Fix

With under 160 MiB of heap, an entry of over a 32nd of it is on the heap only within a turn. Otherwise it is `OffHeap`.

- A large request is read from the socket straight into such a buffer, and its data is not parsed.
- JRaft is shown a stand-in of one byte. The real payload takes its place as the entry goes into JRaft's log, before
  any other thread sees it (`StandIns`). Resent entries are compared with the held ones where they lie.
- Writing, applying and reading back each copy one entry, in a turn. Applying first waits for the disk, since an applied
  batch stays in memory until the disk has it.
- A leader's replicators are shown a stand-in too, and the payload follows the request as the tail of its frame.

No message and no file has changed, and a node with a larger heap uses no stand-in.

Refusing a large entry while another is held was tried before, and lost: it cannot refuse those that are not committed.
*Wrong guess:* that protobuf would parse in place from a buffer outside the heap. It copies the buffer first.

## Test

`SmallVoterTest`, on real processes: batches of 19 MB and a restart, six of 11 MB, the small voter as the leader of an
emptied one, and sales among appends of 7 MB while it and its leader are killed. The first was expected to fail, and now
also verifies the voter. The third fails if only the replicators' stand-ins are taken out.

## Cost

All on small voters only. None of it was timed.

- Large entries that are not yet applied take memory beside the heap, so the process can pass 200 MiB meanwhile. Each
  32 MiB of them cost a full collection.
- Each call of JRaft to its log goes through a proxy.
- A large entry is applied only once this node's disk has it, or after 40 seconds. A second copy is possible then.
- As leader it reads a large entry twice for each follower that lacks it, and does not compress the frame.
- A frame that arrives compressed, which has at most 8 MiB, is still unpacked on the heap outside a turn. Frames are not
  compressed on loopback, so no test has met that.

## Entries just under that size

**How it showed.** A tester of this fix had sixteen clients send appends of 1,850 kB to a large leader. With no fault, the
small follower fell behind and exited for want of heap.

**Cause.** Smaller entries stay on the heap until they are synced and applied. Their only bound was 32 MiB, whatever the
heap, and it held only while a committed entry waited to be applied. Nothing bounded those that waited for the disk, or
for a commit.

**Fix.** Entries get an eighth of the heap. Beyond that a follower refuses requests while it has something to apply or to
write, since either ends without further entries. What is left waits for a commit and cannot be refused, so a small voter
then keeps entries of any size outside its heap.

**Test.** `SmallVoterTest.itTakesMoreSmallEntriesThanFitItsHeapWhileNoneIsCommitted` ran out of heap without the fix. The
tester's script failed before, and passed three times after. `BusyFollowerTest` has the two refusals.

**Cost.** A follower whose disk is an eighth of its heap behind is sent entries again. With under 256 MiB of heap, so is
one that applies slowly, sooner than before. Each entry that is kept outside the heap is synced by itself.
