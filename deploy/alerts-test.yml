# No node that lags or is cut off may silence an alert. Run: promtool test rules deploy/alerts-test.yml
#
# n1 leads, n2 follows but lags, and n3 is cut off. The last two still give the figures of a healthy cluster.
rule_files: [alerts.yml]
tests:
  - name: consumers and follow-ups
    interval: 1m
    input_series:
      - &n1-leads {series: 'kestrel_is_leader{job="kestrel", instance="n1"}', values: 1x20}
      - &n2-follows {series: 'kestrel_is_leader{job="kestrel", instance="n2"}', values: 0x20}
      - &n3-follows {series: 'kestrel_is_leader{job="kestrel", instance="n3"}', values: 0x20}
      - {series: 'kestrel_consumer_lag_seconds{job="kestrel", instance="n1", consumer="mail"}', values: 90x20}
      - {series: 'kestrel_consumer_lag_seconds{job="kestrel", instance="n2", consumer="mail"}', values: 0x20}
      - {series: 'kestrel_consumer_lag_seconds{job="kestrel", instance="n1", consumer="current"}', values: 0x20}
      - {series: 'kestrel_consumer_lag_seconds{job="kestrel", instance="n2", consumer="current"}', values: 90x20}
      - {series: 'kestrel_consumer_parked_messages{job="kestrel", instance="n1", consumer="mail"}', values: 1x20}
      - {series: 'kestrel_consumer_parked_messages{job="kestrel", instance="n2", consumer="mail"}', values: 0x20}
      - {series: 'kestrel_follow_ups_overdue_seconds{job="kestrel", instance="n1"}', values: 90x20}
      - {series: 'kestrel_follow_ups_overdue_seconds{job="kestrel", instance="n3"}', values: 0x20}
    alert_rule_test:
      - alertname: KestrelConsumerBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kestrel, consumer: mail, severity: page}
            exp_annotations: {summary: "The consumer mail is more than a minute behind. Are its workers running?"}
      - alertname: KestrelConsumerParked
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kestrel, consumer: mail, severity: ticket}
            exp_annotations: {summary: "The consumer mail has parked messages. `kestrel consumer show` says why."}
      - alertname: KestrelFollowUpsOverdue
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kestrel, severity: page}
            exp_annotations: {summary: "Follow-ups have been due for over a minute. Does the cluster commit?"}

  - name: a change of leader does not start the wait anew
    interval: 1m
    input_series:
      - {series: 'kestrel_is_leader{job="kestrel", instance="n1"}', values: 1x3 0x20}
      - {series: 'kestrel_is_leader{job="kestrel", instance="n2"}', values: 0x3 1x20}
      - {series: 'kestrel_consumer_parked_messages{job="kestrel", instance="n1", consumer="mail"}', values: 1x20}
      - {series: 'kestrel_consumer_parked_messages{job="kestrel", instance="n2", consumer="mail"}', values: 1x20}
    alert_rule_test:
      - alertname: KestrelConsumerParked
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: kestrel, consumer: mail, severity: ticket}
            exp_annotations: {summary: "The consumer mail has parked messages. `kestrel consumer show` says why."}

  - name: views
    interval: 1m
    input_series:
      - *n1-leads
      - *n2-follows
      - *n3-follows
      - {series: 'kestrel_has_leader{job="kestrel", instance="n1"}', values: 1x20}
      - {series: 'kestrel_has_leader{job="kestrel", instance="n2"}', values: 1x20}
      - {series: 'kestrel_has_leader{job="kestrel", instance="n3"}', values: 0x20}
      # It is behind. Only n3 remembers its first version, and n2 no longer hears from it.
      - {series: 'kestrel_view_running{job="kestrel", instance="n1", view="slow", version="2"}', values: 1x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n1", view="slow", version="2"}', values: 90x20}
      - {series: 'kestrel_view_running{job="kestrel", instance="n2", view="slow", version="2"}', values: 0x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n2", view="slow", version="2"}', values: 0x20}
      - {series: 'kestrel_view_running{job="kestrel", instance="n3", view="slow", version="1"}', values: 0x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n3", view="slow", version="1"}', values: 0x20}
      # Its only instance is cut off together with n3.
      - {series: 'kestrel_view_running{job="kestrel", instance="n1", view="cut-off", version="1"}', values: 0x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n1", view="cut-off", version="1"}', values: 90x20}
      - {series: 'kestrel_view_running{job="kestrel", instance="n3", view="cut-off", version="1"}', values: 1x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n3", view="cut-off", version="1"}', values: 0x20}
      # It is current, although the leader does not hear from it, and its next version is still being built.
      - {series: 'kestrel_view_running{job="kestrel", instance="n1", view="current", version="1"}', values: 0x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n1", view="current", version="1"}', values: 90x20}
      - {series: 'kestrel_view_running{job="kestrel", instance="n2", view="current", version="1"}', values: 1x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n2", view="current", version="1"}', values: 0x20}
      - {series: 'kestrel_view_running{job="kestrel", instance="n2", view="current", version="2"}', values: 1x20}
      - {series: 'kestrel_view_lag_seconds{job="kestrel", instance="n2", view="current", version="2"}', values: 90x20}
    alert_rule_test:
      - alertname: KestrelViewBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kestrel, view: slow, severity: ticket}
            exp_annotations: {summary: "The view slow is more than a minute behind, or has parked events."}
          - exp_labels: {job: kestrel, view: cut-off, severity: ticket}
            exp_annotations: {summary: "The view cut-off is more than a minute behind, or has parked events."}
      - alertname: KestrelViewNotRunning
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: kestrel, view: cut-off, version: "1", severity: page}
            exp_annotations: {summary: "The view cut-off has stopped, or has no instance left. The console says why."}

  - name: a node that is cut off does not page for follow-ups that have been settled
    interval: 1m
    input_series:
      - {series: 'kestrel_has_leader{job="kestrel", instance="n1"}', values: 1x20}
      - {series: 'kestrel_has_leader{job="kestrel", instance="n3"}', values: 0x20}
      - {series: 'kestrel_follow_ups_unsettled{job="kestrel", instance="n1"}', values: 2x5 0x15}
      - {series: 'kestrel_follow_ups_unsettled{job="kestrel", instance="n3"}', values: 1x20}
    alert_rule_test:
      - alertname: KestrelFollowUpsDeclined
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: kestrel, severity: page}
            exp_annotations:
              summary: "Rules have declined 2 follow-ups, whose seats may stay held. Retry or dismiss them: see `kestrel follow-up declined`."
      - {alertname: KestrelFollowUpsDeclined, eval_time: 10m, exp_alerts: []}

  - name: spares
    interval: 1m
    input_series:
      - {series: 'kestrel_is_leader{job="kestrel", instance="n1"}', values: 1x20}
      - {series: 'kestrel_is_leader{job="kestrel", instance="n3"}', values: 0x20}
      - {series: 'kestrel_spares{job="kestrel", instance="n1"}', values: 1x20}
      - {series: 'kestrel_spares_ready{job="kestrel", instance="n1"}', values: 0x20}
      - {series: 'kestrel_spares{job="kestrel", instance="n3"}', values: 1x20}
      - {series: 'kestrel_spares_ready{job="kestrel", instance="n3"}', values: 0x20}
      - {series: 'kestrel_undeclared_disks{job="kestrel", instance="n1"}', values: 1x20}
      - {series: 'kestrel_undeclared_disks{job="kestrel", instance="n3"}', values: 0x20}
    alert_rule_test:
      - alertname: KestrelSpareNotReady
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: kestrel, severity: ticket}
            exp_annotations: {summary: "A spare of kestrel could not take a voter's place. 'kestrel member list' shows which."}
      - alertname: KestrelFormerVotersDisk
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: kestrel, severity: ticket}
            exp_annotations: {summary: "A former voter's disk counts as an old one in kestrel. Empty it, and run 'kestrel member declare-emptied'."}

  - name: a slow voter, which does not answer its own scrape
    interval: 5s
    input_series:
      - {series: 'kestrel_slow_voter{job="kestrel", instance="n1", voter="n2", part="disk"}', values: _x11 1x12}
      - {series: 'kestrel_slow_voter{job="kestrel", instance="n3", voter="n2", part="disk"}', values: _x11 1x12}
    alert_rule_test:
      - {alertname: KestrelSlowVoter, eval_time: 0s, exp_alerts: []}
      - alertname: KestrelSlowVoter
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: kestrel, voter: n2, part: disk, severity: ticket}
            exp_annotations: {summary: "The disk of n2 is much slower than the other voters'. Its clients have moved to them."}
