#!/bin/bash
# drive.sh, with the arguments of Peak. Needs KESTREL, JAVA, HEAP, CLASSES (peak.patch, compiled), BLACKBOX and NODES.
dir=$1 lib=$(dirname "$KESTREL")/lib
jars=$lib/kestrel.jar:$lib/lab/kestrel-lab-cli.jar
mapfile -t flags < <("$JAVA" -cp "$jars" io.kestrel.cli.LauncherFlags bench)
read -ra targets <<<"$NODES"
"$JAVA" "${flags[@]}" "-Xms$HEAP" "-Xmx$HEAP" -Dkestrel.bench.progress=1 -cp "$CLASSES:$jars" io.kestrel.lab.bench.Peak "$@" >"$dir/driver.log" 2>&1 &
if [ "$4" = 0 ]; then
  until [ -e "$dir/started" ]; do kill -0 $! && sleep 0.1 || exit 1; done
  python3 "$BLACKBOX/load.py" run "$dir" "${targets[@]}" --foreign --seed "$7" --seconds $(($9 + 30)) --buyers 6 --wide 1 --probe-gaps 2
  touch "$dir/quiet"
  python3 "$BLACKBOX/load.py" final "$dir" "${targets[@]}" --foreign --seed "$7"
fi
wait $!
echo "= exit $?" >>"$dir/driver.log"
