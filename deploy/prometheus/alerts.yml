# A dry run counts as a pause: silence Paused during one.
groups:
  - name: tollgate
    rules:
      - alert: TollgateNoLeader
        expr: >-
          absent(tollgate_leader{gate=""} == 1)
          or (max by (gate) (up{job="tollgate", gate!=""}) unless max by (gate) (tollgate_leader) == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so approvals are refused."
          runbook: docs/operate/runbook.md#no-leader
      - alert: TollgateStoreDown
        expr: tollgate_store_up == 0 and tollgate_leader == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The leader can't write to the store."
          runbook: docs/operate/runbook.md#no-leader
      - alert: TollgateStoreMemberDown
        expr: probe_success{job="tollgate-health"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is out of the quorum. One more loss stops the gate."
          runbook: docs/operate/runbook.md#no-leader
      - alert: TollgateCoordinatorDown
        expr: up{job="tollgate"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operate/runbook.md#no-leader
      - alert: TollgatePaused
        expr: max by (gate) (tollgate_paused) == 1 and max by (gate) (tollgate_queued) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Merging is paused while changes wait. `tollgate status` says why."
          runbook: docs/operate/runbook.md#merging-is-paused
      - alert: TollgateMainRed
        expr: max by (gate) (tollgate_main_red) == 1
        labels: {severity: page}
        annotations:
          summary: "Main itself fails its tests."
          runbook: docs/operate/runbook.md#main-is-red
      - alert: TollgateFrontIsStuck
        expr: max by (gate) (tollgate_stalled) == 1 and max by (gate) (tollgate_paused) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The first change has not moved for three runs. `tollgate status` says why."
          runbook: docs/operate/runbook.md#the-queue-is-stalled
      - alert: TollgatePoolIsFull
        expr: max by (gate) (tollgate_workers_busy) > 0.95 * max by (gate) (tollgate_workers_live)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Nearly every worker has been busy for an hour."
          runbook: docs/operate/runbook.md#the-queue-is-slow
      - alert: TollgateWorkersMissing
        expr: >-
          max by (gate) (tollgate_workers_live) < 0.8 * max by (gate) (max_over_time(tollgate_workers_live[6h]))
          and max by (gate) (tollgate_leader) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A fifth of the workers are gone."
          runbook: docs/operate/runbook.md#workers-are-missing
      - alert: TollgateMachinesOutOfService
        expr: max by (gate) (tollgate_machines_quarantined + tollgate_machines_slow) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Machines keep failing or losing builds, or are slow."
          runbook: docs/operate/runbook.md#workers-are-missing
      - alert: TollgateOutsidePush
        expr: sum by (gate) (increase(tollgate_outside_pushes_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Someone pushed to main past the gate, which voided every build."
          runbook: docs/operate/runbook.md#the-queue-is-slow
