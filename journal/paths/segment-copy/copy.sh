#!/usr/bin/env bash
# Gives a stopped voter the sealed segments of a running one, which are all but the newest.
#
#   copy.sh FROM_DATA TO_DATA [COMMAND...]
#
# COMMAND runs a shell command where FROM_DATA is, as 'ssh b' does. An experiment: it checks nothing and cannot resume.
set -euo pipefail
from=$1 to=$2
shift 2
[ $# -gt 0 ] || set -- sh -c

time {
  "$@" "cd '$from/log' && ls *.log | head -n -1 | sed 'p; s/log\$/offsets/' | tar -cf - -T -" | tar -xf - -C "$to/log"
  sync "$to"/log/*
}
