#!/bin/bash
# Runs the searches for spares, and says which had an unexpected outcome. Needs JDK 21 or later.
set -uo pipefail
cd "$(dirname "$0")" || exit 1
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
"${bin}javac" -d "$classes" ./*.java || exit 1
status=0
check() {
  "${bin}java" -Xmx2g -XX:+UseParallelGC -cp "$classes" Check walk terms=5 perTerm=9 log=9 later=1 limits=1 spares=1 laggardSeals=1 m=3 \
    walks="${WALKS:-50000}" "$@" threads="${THREADS:-4}" || { echo "UNEXPECTED: $*"; status=1; }
}
without() { check expect=loss reads=0 walks=1000000 flaw="$1" "${@:2}"; }

without SPARES_ARE_WHOLE voters=ABC,ABD,ABE

for voters in ABC,ABD ABC,ABD,ABE ABC,ABD,AED,FED ABCD,ABCE,ABFE ABCDE,ABCDF,ABCGF ABC,ABCD,ABCDE,ABCDF; do
  check voters=$voters
done
check voters=ABC,ABD,AED movers=2
exit $status
