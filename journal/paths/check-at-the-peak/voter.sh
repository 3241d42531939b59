#!/bin/bash
# voter.sh start|reboot|lead|signal NAME. Needs KESTREL, ID, HOST, PORT, ZONE, VOTERS, DISK, SEALS and NOTES.
note() { echo "$(date +%s.%3N) $ID $*" >>"$NOTES/events"; }
ask() { curl -s -m 3 --noproxy '*' -H 'Host: localhost' "http://$HOST:$((PORT + 1))/v1/$1" "${@:2}"; }
case $1 in
  lead) note "lead $(ask admin/transfer-leader -H 'Content-Type: application/json' -d "{\"id\":\"$ID\"}")" ;;
  signal) kill "-$2" "$(cat "$NOTES/pid")" && note "$2" ;;
  reboot) rm -r "$SEALS" && note unsealed && "$0" start ;;
  start)
    # The canary is never synced, so a power loss must shorten it.
    note "canary lost $(($(wc -l <"$NOTES/canary") - $(wc -l <"$DISK/canary"))) lines"
    echo "$(stat -c %.3Y "$NOTES/canary") $ID DOWN" >>"$NOTES/events"
    rm -f "$NOTES/canary" "$DISK/canary"
    "$0" serve >>"$NOTES/node.log" 2>&1 </dev/null &
    ;;
  serve)
    note start
    "$KESTREL" node --id "$ID" --cluster peak --data "$DISK/node" --seal-dir "$SEALS" --zone "$ZONE" --voters "$VOTERS" --insecure \
      --grpc "$HOST:$PORT" --http "$HOST:$((PORT + 1))" --peer "$HOST:$((PORT + 2))" &
    echo $! >"$NOTES/pid"
    while kill -0 $! 2>/dev/null; do
      echo >>"$DISK/canary" && echo >>"$NOTES/canary"
      sleep 0.1
    done
    wait $!
    note "exit $?"
    ;;
esac
