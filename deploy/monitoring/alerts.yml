groups:
  - name: replayhub
    rules:
      - alert: ReplayhubNodeDown
        expr: up{job="replayhub"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          remedy: "Start the node, or check its metrics.token."
      - alert: ReplayhubNodeNotReady
        expr: max by (node) (replayhub_ready) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is still starting or recovering."
          remedy: "'replayhub status' names the hubs that it waits for."
      - alert: ReplayhubSegmentsLost
        expr: replayhub_lost_segments > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} finds no copy of {{ $value }} segments on any hub."
          remedy: "'replayhub status' names them. Start any stopped site, restore the files or publish them again."
      - alert: ReplayhubSingleCopy
        expr: replayhub_single_copy_segments > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} holds the only reachable copy of {{ $value }} segments."
          remedy: "Stop no other hub. Start the missing hub, or wait for the repair."
      - alert: ReplayhubHubLinkDown
        expr: replayhub_link_up{role="hub"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot reach {{ $labels.peer }}."
          remedy: "Run 'replayhub doctor'."
      - alert: ReplayhubSyncLag
        expr: replayhub_sync_lag_records > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} lacks {{ $value }} records of {{ $labels.node }}."
          remedy: "Check that hub's disk and its links."
      - alert: ReplayhubCatalogDamaged
        expr: max by (node) (replayhub_damaged_rows) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has catalog rows that it cannot repair."
          remedy: "Check its disk, and run 'replayhub verify'."
      - alert: ReplayhubDiskFilling
        expr: replayhub_disk_full_seconds < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is full in {{ $value | humanizeDuration }}."
          remedy: "Add disk space or a hub, set storage_cap, or prune."
      - alert: ReplayhubDiskFull
        expr: max by (node) (replayhub_free_bytes) < 500e6 or max by (node) (replayhub_catalog_free_bytes) < 500e6
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has less than 500 MB free."
          remedy: "Free disk space."
      - alert: ReplayhubCredentialExpiring
        expr: max by (node) (replayhub_credential_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The credentials of {{ $labels.node }} expire within 14 days."
          remedy: "Renewal is overdue: check the node's clock and log."
      - alert: ReplayhubSiteSilent
        expr: min by (node) (replayhub_report_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports to no hub."
          remedy: "Have the site run 'replayhub doctor'."
      - alert: ReplayhubOutboxStalled
        expr: min by (node) (replayhub_outbox_age_seconds) > 300
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} holds the only copy of a segment that it cannot save."
          remedy: "Run 'replayhub doctor'. Saving needs two connected hubs with free space."
      - alert: ReplayhubOutboxLoss
        expr: min by (node) (replayhub_outbox_lost_segments + replayhub_outbox_unreadable_segments) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has lost, or cannot read, the only copy of an unsaved segment."
          remedy: "Have the site run 'replayhub outbox list', and publish those segments again."
      - alert: ReplayhubOutboxFilling
        expr: min by (node) (replayhub_outbox_bytes / replayhub_outbox_capacity_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The outbox of {{ $labels.node }} is over 80% full."
          remedy: "Run 'replayhub doctor', or have the site raise outbox_size."
      - alert: ReplayhubSlowSite
        expr: max by (node) (replayhub_download_capacity_bytes_per_second / replayhub_output_bytes_per_second) < 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} downloads more slowly than the network publishes."
          remedy: "Have the site raise its bandwidth or download_rate_limit, or narrow prefetch_tasks."
      - alert: ReplayhubDownloadLag
        expr: min by (node) (replayhub_download_lag_seconds) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The downloads of {{ $labels.node }} are {{ $value | humanizeDuration }} behind, or it is silent."
          remedy: "'replayhub doctor' compares its link with the network's output."
      - alert: ReplayhubAgentLag
        expr: min by (node, agent) (replayhub_agent_lag_seconds) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Agent {{ $labels.agent }} at {{ $labels.node }} is {{ $value | humanizeDuration }} behind."
          remedy: "Have the site restart the agent, or run 'replayhub agent skip' or 'replayhub agent remove'."
      - alert: ReplayhubAgentBacklog
        expr: min by (node, agent) (replayhub_agent_backlog_segments) > 10000
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Agent {{ $labels.agent }} at {{ $labels.node }} is {{ $value }} segments behind."
          remedy: "Have the site restart the agent, or run 'replayhub agent remove'."
      - alert: ReplayhubUnlearnedPruned
        expr: increase(replayhub_cap_pruned_unlearned_segments_total[1h]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} prunes segments that agents have not learned, to meet the storage caps."
          remedy: "Raise storage_cap or add a hub. 'replayhub status' shows which agents are behind."
      - alert: ReplayhubCapNeedsConsent
        expr: replayhub_cap_unconsented_hubs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lists more segments than the present caps and members retain."
          remedy: "Raise storage_cap, add a hub, or repeat the change with --allow-shrink."
      - alert: ReplayhubOverloaded
        expr: rate(replayhub_admission_refusals_total[5m]) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing {{ $labels.pool }}."
          remedy: "Check its disk and network, or add a hub."
