#!/bin/bash
# Runs every search of README.md, and says which had an unexpected outcome. Needs JDK 21 or later, and 14 GB.
set -uo pipefail
cd "$(dirname "$0")"
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
check() { "${bin}java" -Xmx14g -Xmn2g -XX:+UseSerialGC -cp "$classes" Check "$@" threads="${THREADS:-4}" || { echo "UNEXPECTED: $*"; status=1; }; }
long="terms=4 perTerm=6 log=9"

# Each removed rule must lose an entry.
breaks() { check walk $long expect=loss reads=0 walks=2000000 "$@"; }
for flaw in UNCONFIRMED_SEALS SEAL_NOT_COMPARED TERM_ONLY FLOOR_NOT_STORED STANDS_BELOW_FLOOR HEARS_UNCOMMITTED; do breaks flaw=$flaw; done
for flaw in SEALS_NEVER_EXPIRE SEALS_OFF_ROSTER; do breaks movers=3 flaw=$flaw; done
# Walks did not find these, so they are scripted, and played with and without the rule.
plays() { check script $long movers=3 file="scripts/$1.txt" flaw="$2" expect=loss; check script $long movers=3 file="scripts/$1.txt"; }
plays own-seal-unchecked OWN_SEAL_UNCHECKED
plays seal-moves-early SEAL_MOVES_EARLY
plays expired-is-no-start EXPIRED_IS_NO_START
plays hears-without-floor HEARS_WITHOUT_FLOOR

# The protocol.
for cluster in "voters=ABC" "voters=ABC movers=3" "voters=ABC m=0" "voters=ABCD movers=4" "voters=ABCDE m=1 movers=5" "voters=ABCDE m=2 movers=5" \
  "voters=ABC,ABCD,BCD movers=2" "voters=ABC,ABCD,ABCDE movers=2"; do
  check walk $cluster terms=5 perTerm=6 log=9 walks=1000000
done
check exhaust terms=2 perTerm=1 log=2 reads=0 floors=0 movers=1 bits=30
check exhaust terms=2 perTerm=1 log=2 reads=0 bits=30

# A laggard that restarts within its process.
for flaw in RESUMES_UNHEARD RESUMES_PAST_FLOOR RESUMES_WITHOUT_VOTE RESUMES_WITHOUT_FLOOR; do breaks resumes=1 movers=3 flaw=$flaw; done
hidden="resumes=1 hides=1 file=scripts/resumes-with-seal.txt"
check script $long $hidden flaw=RESUMES_WITH_SEAL expect=loss
check script $long $hidden
# While no seal is hidden, even a laggard that keeps one may resume. That allows every step that the rule does, and more.
for cluster in "voters=ABC" "voters=ABC movers=3" "voters=ABCDE m=1 movers=5" "voters=ABCDE m=2 movers=5" \
  "voters=ABC,ABCD,BCD movers=2" "voters=ABC,ABCD,ABCDE movers=2"; do
  check walk $cluster terms=5 perTerm=6 log=9 walks=1000000 resumes=1 flaw=RESUMES_WITH_SEAL
done
check exhaust terms=2 perTerm=1 log=2 reads=0 bits=30 resumes=1 flaw=RESUMES_WITH_SEAL
exit $status
