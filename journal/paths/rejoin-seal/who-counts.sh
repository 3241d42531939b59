#!/bin/bash
# Runs the searches of journal/who-may-vote.md, and says which had an unexpected outcome. Needs JDK 21 or later.
set -uo pipefail
cd "$(dirname "$0")"
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
check() { "${bin}java" -Xmx2g -XX:+UseSerialGC -cp "$classes" Check walk terms=5 perTerm=6 log=9 "$@" threads="${THREADS:-4}" || { echo "UNEXPECTED: $*"; status=1; }; }

breaks() { check expect=loss reads=0 walks=1000000 "$@"; }
breaks voters=ABCDE m=1 mixes=1 flaw=LOSS_IS_NOT_ADDED
for flaw in PROOF_IS_DROPPED PROOF_IS_A_MARK; do breaks proofs=1 flaw=$flaw; done
for flaw in NEVER_SUPERSEDED SUPERSEDED_GOES_ON; do breaks freezes=1 movers=3 flaw=$flaw; done
breaks voters=A,AB,ABC flaw=STANDS_ALONE_UNASKED
breaks proofs=1 unaware=1 flaw=LAST_ENTRY_IS_IGNORED

holds() { check walks=300000 "$@"; }
holds voters=ABCDE m=1 mixes=1
holds proofs=1
holds freezes=1 movers=3
holds voters=A,AB,ABC
holds voters=AB,ABC
holds proofs=1 freezes=1 movers=3
holds voters=ABCDE m=1 mixes=1 proofs=1 freezes=1 movers=5
holds voters=ABC,ABCD,ABCDE proofs=1 freezes=1 movers=2
holds proofs=1 unaware=1
holds voters=ABCDE m=2 proofs=1 unaware=1

alone=(script terms=5 perTerm=6 log=9 voters=AB,A,AC file=scripts/removed-voter-elects.txt)
"${bin}java" -cp "$classes" Check "${alone[@]}" flaw=LAST_VOTER_IS_BELIEVED expect=loss || status=1
"${bin}java" -cp "$classes" Check "${alone[@]}" || status=1
holds voters=AB,A,AC
holds voters=AB,A,AC movers=2
holds resumes=1 movers=3
holds voters=ABCDE m=2 movers=5 resumes=1
holds voters=ABC,ABCD,BCD movers=2 resumes=1

# A laggard keeps a seal once it has heard of its barrier.
for cluster in "movers=3" "movers=3 resumes=1 hides=1" "movers=3 proofs=1 freezes=1" "voters=ABCDE m=2 movers=5" \
  "voters=ABCDE m=1 mixes=1 movers=5" "voters=ABC,ABCD,BCD movers=2"; do
  check walks=1000000 laggardSeals=1 $cluster
done
exit $status
