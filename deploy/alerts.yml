# Prometheus rules for one Kedge cluster whose servers are scraped as the job "kedge".
# `kedge status` names the machines behind each alert; docs/operate/runbook.md says what to do.
groups:
  - name: kedge
    rules:
      - alert: KedgeDown
        # The gauge is absent when no replica has a quorum.
        expr: max(kedge_cluster_health) == 0 or absent(kedge_cluster_health)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Kedge refuses requests. Run `kedge status`.

      - alert: KedgeAtRisk
        expr: max(kedge_cluster_health) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: One more failure could stop Kedge. Run `kedge status`.

      - alert: KedgeDegraded
        expr: max(kedge_cluster_health) == 2
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: A Kedge server needs attention. Run `kedge status`.

      - alert: KedgeWitnessSilent
        expr: max(kedge_cluster_silent_witnesses) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A witness does not answer some replica. Without two, writes and restarts wait. Run `kedge status`.

      - alert: KedgeNodeTurnedAway
        expr: max(kedge_cluster_nodes - kedge_cluster_serving_nodes) > 0 and max(kedge_cluster_health) == 3
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A key node can't join, as when its issuer is at its cap. Run `kedge node list`.

      - alert: KedgeRequestsFail
        expr: >
          sum(rate(kedge_requests_total{result=~"unavailable|outcome_unknown|overloaded"}[2m]))
          / sum(rate(kedge_requests_total[2m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Over 1% of requests fail. If they are overloaded, add key nodes.

      - alert: KedgeRequestsLate
        expr: min by (op) (avg_over_time(kedge_cluster_on_time[1m])) < 0.99
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of {{ $labels.op }}s are late. `kedge status` names the slow part, and the app behind it."

      - alert: KedgeClientsIgnored
        expr: max(avg_over_time(kedge_sessions_ignored_percent[1m])) > 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A key node has no time for some of its clients, and no other alert counts their requests. Add key nodes.

      - alert: KedgeSlowPart
        expr: max by (part, app_id) (kedge_cluster_slow) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Requests keep being late: {{ $labels.part }} {{ $labels.app_id }}. `kedge app list --json` shows the apps' ids."

      - alert: KedgeClientsTurnedAway
        expr: max(kedge_cluster_handshakes_shed) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Clients can't connect. Run `kedge status`.

      - alert: KedgeDestructionAnnounced
        expr: max(kedge_cluster_doomed_apps) > 0
        labels: { severity: ticket }
        annotations:
          summary: An app is to be destroyed. `kedge status` names it, and any admin can call that off.

      - alert: KedgeKeyDestructionAnnounced
        expr: max(kedge_cluster_doomed_keys) > 0
        labels: { severity: ticket }
        annotations:
          summary: Named keys are to be destroyed, with all data under them. `kedge status` names their apps.

      - alert: KedgeKeyRotationOverdue
        expr: max(kedge_cluster_overdue_apps) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A named key has not rotated on its period. `kedge status` names its app.

      - alert: KedgeWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kedge_write_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Over 1% of writes take over a second. Check the disks and the links between regions.

      - alert: KedgeQuotaExceeded
        expr: sum(increase(kedge_requests_total{result="quota_exceeded"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: An app is at its quota. Raise it with `kedge app quota`.

      - alert: KedgePeerReplyRejected
        expr: increase(kedge_replies_rejected_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} got a reply that failed a check. A peer may be broken or tampered with."

      - alert: KedgeDiskShort
        expr: kedge_disk_room_bytes < kedge_disk_used_bytes / 3
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is short of disk. Once most nodes are, the largest apps' writes are refused."

      - alert: KedgeDiskDamaged
        expr: increase(kedge_disk_damage_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs by itself. Check its disk and its host."

      - alert: KedgeAuditRecordsLost
        expr: increase(kedge_audit_records_lost_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} could not write all of its audit trail. Check its disk."

      - alert: KedgeAgentCertificateEnding
        expr: kedge_agent_certificate_ending == 1
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of the agent at {{ $labels.instance }} is near its end, and nothing has renewed it. Issue a new one."

      - alert: KedgeLoginsRefused
        expr: >
          sum(increase(kedge_petitions_refused_total[5m]))
          > sum(increase(kedge_certificates_issued_total[5m])) + 5
        labels: { severity: page }
        annotations:
          summary: "Most logins and renewals are refused, so services can't start. `kedge status` says why."

      - alert: KedgeNoRecentBackup
        expr: min(kedge_cluster_backup_age_seconds) > 26 * 3600
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The cluster has no backup from the last day. Check the job that runs `kedge backup`."

      - alert: KedgeServerUnreachable
        expr: up{job="kedge"} == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer on its metrics port."
