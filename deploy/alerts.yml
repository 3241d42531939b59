# Example alerts. They expect one Prometheus job for each cluster, whose name begins with "kestrel".
# Tune the thresholds to your load. docs/recovery.md says what to do about each failure, and docs/monitoring.md about slow calls.
# A node that lags or is cut off keeps old figures, so what holds for the whole cluster is taken from its leader.
groups:
  - name: kestrel
    rules:
      - alert: KestrelNoLeader
        expr: max by (job) (kestrel_is_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} commits nothing. 'kestrel status' says what it is waiting for."

      - alert: KestrelNodeDown
        expr: up{job=~"kestrel.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Bring it back before another voter fails or restarts."

      - alert: KestrelAppendsFailing
        expr: >
          sum by (job) (rate(kestrel_appends_total{answer=~"refused|unknown"}[2m]))
            / sum by (job) (rate(kestrel_appends_total[2m])) > 0.05
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of appends get no final answer. Look for overload or a lost majority."

      - alert: KestrelDiskTroubled
        expr: kestrel_disk_troubled == 1 or kestrel_damaged_segments > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, stalled, or damaged where no peer has a copy. See its log."

      - alert: KestrelDiskFullSoon
        expr: kestrel_disk_full_in_seconds < 2 * 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}, and then it refuses appends. Enlarge the volume of every node."

      - alert: KestrelZoneCritical
        expr: max by (job) (kestrel_zone_critical) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} would not survive the loss of one zone. 'kestrel status' names it. Move a voter to another."

      - alert: KestrelDiskFilling
        expr: >
          kestrel_disk_full_in_seconds < 24 * 3600
            or kestrel_disk_free_bytes / kestrel_disk_size_bytes < 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is nearly full, or will be within a day. Enlarge the volume of every node."

      - alert: KestrelArchiveBehind
        # Only the leader knows every commit: a follower that lags takes the archive for current.
        expr: kestrel_archive_lag_seconds > 60 and on (job, instance) kestrel_is_leader == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The archive of {{ $labels.job }} is {{ $value | humanizeDuration }} behind. Commits go on. 'kestrel status' says why."

      - alert: KestrelReplicaBehind
        # In seconds, since a replica that is cut off does not know how many events it lacks.
        expr: kestrel_replica_lag_seconds > 10
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The read replica {{ $labels.instance }} is {{ $value | humanizeDuration }} behind. A promotion of it could lose that much."

      - alert: KestrelSpareNotReady
        expr: max by (job) ((kestrel_spares - kestrel_spares_ready) and on (job, instance) kestrel_is_leader == 1) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A spare of {{ $labels.job }} could not take a voter's place. 'kestrel member list' shows which."

      - alert: KestrelFormerVotersDisk
        expr: max by (job) (kestrel_undeclared_disks) > 0 and max by (job) (kestrel_spares) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A former voter's disk counts as an old one in {{ $labels.job }}. Empty it, and run 'kestrel member declare-emptied'."

      - alert: KestrelArchiveFailing
        expr: kestrel_archive_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot list or extend the archive. 'kestrel status' says why."

      - alert: KestrelNodeNotReady
        expr: kestrel_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not serving. The console shows whether it is catching up."

      - alert: KestrelNodeLagging
        # Against the head of a minute ago, because nodes are not scraped at the same moment.
        expr: >
          kestrel_head_position - kestrel_index_lag_events
            < on (job) group_left max by (job) (kestrel_head_position offset 1m)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind. Check its disk and network."

      - alert: KestrelSlowVoter
        # The voters have already compared three seconds, so it does not wait.
        expr: max by (job, voter, part) (kestrel_slow_voter) == 1
        keep_firing_for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.part }} of {{ $labels.voter }} is much slower than the other voters'. Its clients have moved to them."

      - alert: KestrelAppendsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(kestrel_append_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One append in a hundred waits {{ $value | humanizeDuration }}. Check the voters' disks and the hottest tags."

      - alert: KestrelFrequentElections
        expr: max by (job) (changes(kestrel_term[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} keeps changing leader. Look for a stalled disk, swapping or starved cores."

      - alert: KestrelCommittedEventsLost
        expr: kestrel_lost_suffixes > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} held committed events that the cluster has lost. 'kestrel status' names their copy. Keep its disk."

      - alert: KestrelDamageRepaired
        expr: increase(kestrel_repaired_entries_total[1h]) > 0 or increase(kestrel_divergences_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has mended its log from its peers. If it happens again, replace its disk."

      - alert: KestrelConsumerBehind
        expr: max by (job, consumer) (kestrel_consumer_lag_seconds and on (job, instance) kestrel_is_leader == 1) > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The consumer {{ $labels.consumer }} is more than a minute behind. Are its workers running?"

      - alert: KestrelConsumerParked
        expr: max by (job, consumer) (kestrel_consumer_parked_messages and on (job, instance) kestrel_is_leader == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The consumer {{ $labels.consumer }} has parked messages. `kestrel consumer show` says why."

      - alert: KestrelCertificateExpiring
        expr: kestrel_certificate_expires_in_seconds < 21 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate that {{ $labels.instance }} relies on expires within three weeks. `kestrel status` names it."

      - alert: KestrelCertificateAboutToExpire
        expr: kestrel_certificate_expires_in_seconds < 2 * 86400
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Within two days nobody can connect to {{ $labels.instance }}. Renew its certificate."

      - alert: KestrelClockHeldBack
        expr: max by (job) (kestrel_clock_held_back_seconds) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The voters' clocks have stepped forward. Correct them, or run `kestrel confirm-clock`."

      - alert: KestrelFollowUpsOverdue
        expr: max by (job) (kestrel_follow_ups_overdue_seconds and on (job, instance) kestrel_is_leader == 1) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Follow-ups have been due for over a minute. Does the cluster commit?"

      - alert: KestrelFollowUpsDeclined
        # Of any node that has a leader, since one that is cut off hears of no dismissal.
        expr: max by (job) (kestrel_follow_ups_unsettled and on (job, instance) kestrel_has_leader == 1) > 0
        labels: {severity: page}
        annotations:
          summary: "Rules have declined {{ $value }} follow-ups, whose seats may stay held. Retry or dismiss them: see `kestrel follow-up declined`."

      - alert: KestrelViewNotRunning
        expr: max by (job, view, version) (kestrel_view_running and on (job, instance) kestrel_has_leader == 1) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The view {{ $labels.view }} has stopped, or has no instance left. The console says why."

      - alert: KestrelViewBehind
        # The worst that a node hears from it, or else the leader's figure. A version that is still being built does not count.
        expr: >
          min by (job, view) (
            max by (job, view, version) (
              kestrel_view_lag_seconds and kestrel_view_running == 1 and on (job, instance) kestrel_has_leader == 1)
            or max by (job, view, version) (kestrel_view_lag_seconds and on (job, instance) kestrel_is_leader == 1)
          ) > 60
          or max by (job, view) (kestrel_view_parked_events and on (job, instance) kestrel_has_leader == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The view {{ $labels.view }} is more than a minute behind, or has parked events."
