#!/bin/bash
# Runs the searches for rule 12, and says which had an unexpected outcome. Needs JDK 21 or later.
set -uo pipefail
cd "$(dirname "$0")"
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
check() { "${bin}java" -Xmx2g -XX:+UseParallelGC -cp "$classes" Check walk terms=5 perTerm=9 log=9 later=1 m=2 walks=200000 "$@" threads="${THREADS:-4}" || { echo "UNEXPECTED: $*"; status=1; }; }

for voters in ABC,ABCD,ABCDE ABC,ABCD,ABD; do
  check voters=$voters expect=loss reads=0 flaw=LATER_VOTERS_IGNORED
  check voters=$voters
done
check voters=ABCDE,ABCD,ABC,ABCD,ABCDE expect=loss reads=0 flaw=FOUNDERS_RETURN
check voters=ABCDE,ABCD,ABC,ABCD,ABCDE
for voters in ABCD,ABC,ABCD,ABD ABC,ABCD,ABD,ABCD,ACD; do
  check voters=$voters expect=loss reads=0 flaw=RETURNED_FOUNDER_COUNTS
  check voters=$voters
done
# One founder of a larger cluster returns.
for voters in ABCDE,ABCD,ABCDE,ABCE,ABE ABCD,ABC,ABCD,ABCDE,ABDE ABCD,ABC,AB,ABD,AD ABCDEF,ABCDE,ABCDEF,ABCDF; do check voters=$voters; done
for voters in ABCDE,ABDE,ADE,ACDE,ACD ABCDE,ABDE,ABD,ABCD,ABCDE; do check voters=$voters founders=ABC; done
# One of three founders returns.
for voters in ABC,AB,ABC,AC ABC,AB,A,AC,ABC ABC,AB,ABC,ABCD,ACD ABC,AB,ABC,ABCD,ABCDE; do check voters=$voters; done
for voters in ABC,ABCD,ABD,ABDE,ADE ABC,ABCD,ABCDE,ABDE,ADE ABCDE,ABCDEF,ABCDF; do check voters=$voters; done
exit $status
