#!/bin/bash
# Runs every search of README.md, and says which had an unexpected outcome. Needs JDK 21 or later, and 4 GB.
set -uo pipefail
cd "$(dirname "$0")"
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
run() { "${bin}java" -Xmx4g -XX:+UseSerialGC -cp "$classes" "$@" || { echo "UNEXPECTED: $*"; status=1; }; }
check() { run Check "$@" threads="${THREADS:-4}"; }
long="terms=4 perTerm=6 log=9"

for flaw in NONE MAJORITY_PLEDGES EMPTY_IS_FOUNDER NO_PLEDGE ANY_COORDINATOR; do run Founding $flaw; done

# Each removed rule must lose an entry or give a stale read.
breaks() { check walk $long expect=loss walks=1000000 "$@"; }
for flaw in FIXED_DISCOUNT LOSS_FORGOTTEN TRUSTED_HEIR; do breaks reads=0 flaw=$flaw; done
breaks m=0 reads=0 flaw=LOG_TERM_IGNORED
breaks flaw=FULL_READS
breaks voters=ABC,ADE flaw=NEW_VOTERS_READ
# A million walks find neither of these two, so they are scripted, and played with and without the rule.
plays() { check script $long "$1" file="scripts/$2.txt" flaw="$3" expect=loss; check script $long "$1" file="scripts/$2.txt"; }
plays voters=ABCDE reads-off-roster READS_OFF_ROSTER
plays voters=ABC,ADE plain-outgoing PLAIN_OUTGOING

# The limit of the promise: a disk from a time when the cluster was too small to outvote it.
breaks voters=A,AB,ABC reads=0

# The protocol.
check exhaust terms=2 perTerm=2 log=3 bits=27
for cluster in "voters=ABC" "voters=ABC m=0" "voters=ABCDE m=1" "voters=ABCDE m=2" "voters=ABC,ABCD,BCD" "voters=ABC,ABCD,ABCDE" "voters=ABC,ADE"; do
  check walk $cluster terms=5 perTerm=6 log=9 walks=200000
done
exit $status
