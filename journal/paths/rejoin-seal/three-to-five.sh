#!/bin/bash
# Runs the searches for the limits on changes of voters, and says which had an unexpected outcome. Needs JDK 21 or later.
set -uo pipefail
cd "$(dirname "$0")" || exit 1
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
check() {
  "${bin}java" -Xmx2g -XX:+UseParallelGC -cp "$classes" Check walk terms=5 perTerm=9 log=9 later=1 limits=1 laggardSeals=1 m=3 \
    walks="${WALKS:-50000}" "$@" threads="${THREADS:-4}" || { echo "UNEXPECTED: $*"; status=1; }
}
without() { check expect=loss reads=0 walks=1000000 flaw="$1" "${@:2}"; }

without ANY_SIZE voters=A,AB,ABC
without ANY_SIZE voters=AB,ABC,ABCD,ABCDE
without ANY_SIZE voters=ABC,ABCD,ABCDE,ABCDEF,ABCDEFG
without FIFTH_BY_MAJORITY voters=ABC,ABCD,ABCDE
without EMPTY_DISKS_VOTE voters=ABC,ABD
without RETIRED_ARE_FREE voters=ABC,ABD,ABDE,ABDEF
without EARLIER_FOLDERS_VOTE voters=A,AB,ABC earlier=2
without ONLY_CANDIDATES_ARE_ADOPTED voters=ABC,ABCD,ABCDE earlier=2

for voters in ABC,ABCD,ABCDE ABC,ABD ABC,ABD,AED,FED ABC,ABD,ABDE,ABDEF ABCD,ABCDE,ABCDF,ABCF,ABF ABCDE,ABCD,ABC,ABCF,ABCFG ABCDE,ABCDF,ABCGF; do
  check voters=$voters
done
for voters in ABC,ABCD,ABCDE ABC,ABD,ABDE,ABDEF; do check voters=$voters movers=2; done
check voters=ABC,ABCD,ABCDE m=1
check voters=ABCDEFG,ABCDEF,ABCDE,ABCD
check voters=A,AB,ABC,ABCD,ABCDE earlier=2
check voters=ABC,ABCD,ABCDE earlier=2
check voters=ABC,ABCD,ABCDE earlier=2 movers=2
check voters=ABC,ABCD,ABCDE,ABCDEF,ABCDEFG earlier=4
check voters=ABC,AB,A,AD,ADE earlier=4
exit $status
