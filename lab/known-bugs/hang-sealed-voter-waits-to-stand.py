"""While the archive is away, a restart of the leader's process stops commits for ten seconds more, if the third voter is down.

The restarted voter has its seal and the longer log, so it alone can be elected, and it waits for the archive before it stands.
CONTROL=1: the archive answers.
"""
import os, time
from rig import *

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1")
# Nothing listens there.
archive = f"s3://backups/tickets?endpoint=http://127.0.0.1:{BASE_PORT + 40}"
if os.environ.get("CONTROL"):
    archive = f"{ROOT}/archive"
    os.mkdir(archive)
voters = cluster(3, "--archive", archive, "--archive-interval-ms", 300, heap="256m")
leader, follower, dead = leader_and_others(voters)
require(until(lambda: leader.append("before")), "no append")
time.sleep(1)
# Under load a leader often holds an entry that its follower lacks. This makes sure of it.
follower.freeze()
for large in range(30):
    require(until(lambda: leader.append(f"large-{large}", data=os.urandom(200_000).hex())), "no append")
time.sleep(2)
require(leader.append("last"), "no append")
dead.kill()
leader.kill()
follower.thaw()
told = os.path.getsize(leader.log)
leader.start()
require(listening(leader), "no restart")
began = time.time()
time.sleep(1)
for voter in (leader, follower):
    print(voter.id, {key: voter.status().get(key) for key in ("ready", "waitingFor")})
require(until(lambda: follower.append("after", timeout=0.5)), "no append after")
waited = time.time() - began
print(f"commits resumed {waited:.1f} s after the restarted voter listened")
require(f"{leader.id} leads term" in open(leader.log).read()[told:], "the follower's log was as long, so it was elected")
expect(waited < 4, "commits waited for the archive")
