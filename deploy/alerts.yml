# Prometheus alert rules, for a job called lanternet that scrapes each node's admin listener.
# The times suit the default rules: keys live for 6 hours and are renewed after 1.
groups:
  - name: lanternet
    rules:
      - alert: LanternetDown
        expr: up{job="lanternet"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer, and will have lost its seat. See its log.
      - alert: LanternetSilent
        expr: max_over_time(up{job="lanternet"}[1d]) unless up{job="lanternet"}
        labels: {severity: critical}
        annotations:
          summary: No metrics have come from the node's machine for 5 minutes. It, or its agent, is down.
      - alert: LanternetNotReady
        expr: lanternet_ready == 0 unless ignoring (stage) lanternet_stage{stage="applying"} # a ticket takes hours
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The node has no place, has not caught up or hears no quorum. Run lanternet status; a restart only sets it back.
      - alert: LanternetNoQuorum
        expr: lanternet_section_members_up < lanternet_section_quorum
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The section takes nothing new, or the node is cut off from it: {{ $value }} of
            {{ printf "lanternet_section_members{instance=%q}" $labels.instance | query | first | value }} up,
            {{ printf "lanternet_section_quorum{instance=%q}" $labels.instance | query | first | value }} needed. Run lanternet doctor.
      - alert: LanternetFork
        expr: lanternet_forks > 0 unless lanternet_forks == lanternet_forks offset 1d
        labels: {severity: critical}
        annotations:
          summary: A section key has certified two successors. Run lanternet status, and keep the evidence.
      - alert: LanternetRival
        expr: increase(lanternet_rivals_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A certified branch steps over a key that the node has accepted. The log names both keys.
      - alert: LanternetRivalRevision
        expr: lanternet_rival_revisions > 0 unless lanternet_rival_revisions == lanternet_rival_revisions offset 1d
        labels: {severity: critical}
        annotations:
          summary: The offline keys have signed two revisions of the network file with one number. Tell their holders.
      - alert: LanternetNetworkFileExpiring
        expr: lanternet_revision_expiry_seconds < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: The network file expires within 90 days, after which nobody can join. The holders of its offline keys must sign a revision.
      - alert: LanternetTooOld
        expr: lanternet_too_old == 1
        labels: {severity: warning}
        annotations:
          summary: The program is too old to join the network, so the node could not come back if it lost its place. Upgrade it.
      - alert: LanternetKeyNotRenewed
        expr: lanternet_key_expiry_seconds < 4 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The section has missed a renewal, and may lack a quorum.
      - alert: LanternetKeyExpiring
        expr: lanternet_key_expiry_seconds < 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The section's key expires within the hour, after which it needs a rescue.
      - alert: LanternetMailHeld
        expr: lanternet_held_oldest_seconds > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Accepted mail has had no receipt for over 30 s. It is safe, but its destination is cut off or stalled.
      - alert: LanternetRoomShort
        expr: lanternet_allowance_used_bytes > 0.95 * lanternet_allowance_limit_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: One part of the disk is nearly used up, and closing old streams does not free it. Raise `disk`.
      - alert: LanternetFillingUp
        expr: lanternet_full_in_seconds < 30 * 86400
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: At its present pace, unread mail fills this node within a month. Raise `disk`.
      - alert: LanternetIdleMailboxesRefused
        expr: lanternet_idle_mailboxes_refused == 1
        labels: {severity: info}
        annotations:
          summary: The node refuses most mail for mailboxes that nobody has read lately. More `disk` gives them longer.
      - alert: LanternetNoRoom
        expr: lanternet_no_room == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The node or its section refuses some mail for lack of room. `lanternet status` says which.
      - alert: LanternetForgetting
        expr: lanternet_remembers_seconds < 7 * 86400
        labels: {severity: info}
        annotations:
          summary: The section remembers finished streams for under a week. More `disk` on its members lengthens that.
      - alert: LanternetRefusing
        expr: rate(lanternet_refused_total[10m]) > rate(lanternet_accepted_total[10m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node refuses more messages than it accepts. Check its disk cap.
      - alert: LanternetOverBandwidth
        expr: lanternet_over_bandwidth == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The node's traffic is over its cap, so it turns new messages away.
      - alert: LanternetDroppingFrames
        expr: rate(lanternet_peer_dropped_frames_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Queues to peers overflow. The node's uplink may be too slow.
