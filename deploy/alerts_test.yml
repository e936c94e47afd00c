rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a dispute that is being won pages nobody, and one that is being lost does
    interval: 10s
    input_series:
      - {series: 'kestrel_validator_defending{instance="v"}', values: 1x60}
      - {series: 'kestrel_validator_window_ticks{instance="v"}', values: 300x60}
      - {series: 'kestrel_validator_ticks_left{instance="v"}', values: 300-2x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FalseClaimMade"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="LieGaining"}', value: 1}

  - name: a restart within the absence budget pages nobody about silence, and a longer outage does
    interval: 1m
    input_series:
      - {series: 'kestrel_validator_silent_ticks{instance="v"}', values: 0 30 60 90 0 0+30x5}
      - {series: 'kestrel_watcher_trusted_silent_ticks{instance="w"}', values: 0 30 60 90 0 0+30x5}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[8m]))
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SeatSilent"}', value: 1}
          - {labels: '{alertname="NoTrustedSeatAwake"}', value: 1}

  - name: a certificate gets a ticket three weeks before it expires, and a page two days before
    interval: 1m
    input_series:
      - {series: 'kestrel_public_certificate_expiry_timestamp_seconds{instance="in 30 days"}', values: 2592000x2}
      - {series: 'kestrel_public_certificate_expiry_timestamp_seconds{instance="in 10 days"}', values: 864000x2}
      - {series: 'kestrel_public_certificate_expiry_timestamp_seconds{instance="expired"}', values: 1x2}
    promql_expr_test:
      - expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="in 10 days", severity="ticket"}', value: 1}
          - {labels: '{instance="expired", severity="ticket"}', value: 1}
          - {labels: '{instance="expired", severity="page"}', value: 1}

  - name: the ticks that any dispute costs page nobody, and censorship does
    interval: 10s
    input_series:
      - {series: 'kestrel_validator_defending{instance="once"}', values: 1x12}
      - {series: 'kestrel_validator_defending{instance="censored"}', values: 1x12}
      - {series: 'kestrel_validator_ticks_left{instance="once"}', values: 300 300 295 290 288x8}
      - {series: 'kestrel_validator_ticks_left{instance="censored"}', values: 300-5x12}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertstate="firing"}[2m]))
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="censored"}', value: 1}

  - name: a state that takes a minute to record pages nobody, and one that never comes does
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_confirmed_epoch{instance="a"}', values: 1x9 2x9}
      - {series: 'kestrel_ledger_recorded_epoch{instance="a"}', values: 0 1x18}
      - {series: 'kestrel_ledger_recorded_epoch{instance="behind"}', values: 0x19}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="StateNotRecorded"}', value: 1}

  - name: a limit that lifts with each close alerts nobody, and one that stays does
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_limit{instance="a", limit="epoch"}', values: 1 0 1 0 1 0 1 0}
      - {series: 'kestrel_ledger_limit{instance="a", limit="guard"}', values: 1x7}
      - {series: 'kestrel_ledger_limit{instance="a", limit="guard_full"}', values: 0 0 0 1x4}
    promql_expr_test:
      - expr: count by (alertname, limit) (max_over_time(ALERTS{alertstate="firing"}[7m]))
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="AdmissionSlowed", limit="guard"}', value: 1}
          - {labels: '{alertname="AdmissionStopped", limit="guard_full"}', value: 1}

  - name: the ledger is stalled only if every replica is
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_block_age_seconds{instance="a"}', values: 1+10x9}
      - {series: 'kestrel_ledger_block_age_seconds{instance="b"}', values: 1x5 11 21 31 41}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LedgerStalled"})
        eval_time: 50s
        exp_samples: []
      - expr: count(ALERTS{alertname="LedgerStalled"})
        eval_time: 80s
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a replica that no seat reaches raises a ticket
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_seats_connected{instance="a"}', values: 0x9}
      - {series: 'kestrel_ledger_seats_connected{instance="b"}', values: 1x9}
    promql_expr_test:
      - expr: count(ALERTS{alertname="NoSeatConnected", alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: damage raises a ticket for an hour, even if it was found at a start, and two lost disks page
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_damage_total{instance="at start"}', values: 1x90}
      - {series: 'kestrel_ledger_damage_total{instance="sound"}', values: 0x90}
      - {series: 'kestrel_ledger_disk_lost{instance="a"}', values: 1x30 0x59}
      - {series: 'kestrel_ledger_disk_lost{instance="b"}', values: 0x20 1x5 0x63}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 24m
        exp_samples:
          - {labels: '{alertname="DamageFound", instance="at start"}', value: 1}
          - {labels: '{alertname="DiskLost", instance="a"}', value: 1}
          - {labels: '{alertname="TwoDisksLost"}', value: 1}
      - expr: count(ALERTS)
        eval_time: 70m
        exp_samples: []

  - name: a gap in the history raises a ticket, unless the retention soon passes it
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_gap_blocks{instance="lasting"}', values: 1023x240}
      - {series: 'kestrel_ledger_gap_blocks{instance="refilled"}', values: 1800x60 0x179}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="HistoryHasAGap", instance="lasting"}', value: 1}

  - name: stopped payouts page after two minutes, but not on the word of a replica that is cut off
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_payouts_stopped{instance="a"}', values: 0x4 1x4}
      - {series: 'kestrel_ledger_payouts_stopped{instance="b"}', values: 1x9}
      - {series: 'kestrel_ledger_serving{instance="a"}', values: 1x9}
      - {series: 'kestrel_ledger_serving{instance="b"}', values: 0x9}
    promql_expr_test:
      - expr: count(ALERTS{alertname="PayoutsStopped", alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count(ALERTS{alertname="PayoutsStopped", alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: withdrawals are overdue once the promise has run out, but not on the word of a replica that is cut off
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_payout_wait_blocks{instance="a"}', values: 830 835 839 840 845}
      - {series: 'kestrel_ledger_payout_wait_blocks{instance="b"}', values: 900x4}
      - {series: 'kestrel_ledger_payout_promise_blocks{instance="a"}', values: 840x4}
      - {series: 'kestrel_ledger_serving{instance="a"}', values: 1x4}
      - {series: 'kestrel_ledger_serving{instance="b"}', values: 0x4}
    promql_expr_test:
      - expr: count(ALERTS{alertname="WithdrawalsOverdue"})
        eval_time: 20s
        exp_samples: []
      - expr: count(ALERTS{alertname="WithdrawalsOverdue", alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a provider may take some minutes to start, and pages only when its money is at risk
    interval: 1m
    input_series:
      - {series: 'kestrel_provider_buying{instance="starting"}', values: 0x3 1x16}
      - {series: 'kestrel_provider_buying{instance="stopped"}', values: 0x20}
      - {series: 'kestrel_watcher_lie_ahead{instance="stopped"}', values: 1x20}
      - {series: 'kestrel_watcher_false_confirmed{instance="stopped"}', values: 0x20}
      - {series: 'kestrel_provider_balance_cents{instance="starting"}', values: 0x3 5000x16}
      - {series: 'kestrel_provider_exposure_cents{instance="starting"}', values: 9000x20}
      - {series: 'kestrel_provider_balance_cents{instance="dry"}', values: 100x20}
      - {series: 'kestrel_provider_exposure_cents{instance="dry"}', values: 9000x20}
      - {series: 'kestrel_provider_lost_cents_total{instance="dry"}', values: 0x20}
      - {series: 'kestrel_provider_stopped_by_loss{instance="stopped"}', values: 1x20}
      - {series: 'kestrel_watcher_ready{instance="new"}', values: 1x20}
      - {series: 'kestrel_watcher_vouches{instance="new"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LieWinning", instance="stopped"}', value: 1}
          - {labels: '{alertname="ProviderNotBuying", instance="stopped"}', value: 1}
          - {labels: '{alertname="ProviderRunningDry", instance="dry"}', value: 1}
          - {labels: '{alertname="ProviderLostMoney", instance="stopped"}', value: 1}
          - {labels: '{alertname="WatcherDoesNotVouch", instance="new"}', value: 1}

  - name: a validator that is ready but not defending pages, and one that takes 20 seconds to claim does not
    interval: 10s
    input_series:
      - {series: 'kestrel_validator_game_open{instance="stuck"}', values: 0x5 1x11 0x5}
      - {series: 'kestrel_validator_ready{instance="stuck"}', values: 1x23}
      - {series: 'kestrel_validator_defending{instance="stuck"}', values: 0x23}
      - {series: 'kestrel_validator_defending{instance="sound"}', values: 0x7 1x9 0x5}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 50s
        exp_samples: []
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[100s]))
        eval_time: 100s
        exp_samples:
          - {labels: '{alertname="NotDefending", instance="stuck"}', value: 1}
      - expr: count(ALERTS)
        eval_time: 200s
        exp_samples: []

  - name: the replicas' word is enough against a validator that has not seen the close, and one that has fallen silent
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_open_epoch{instance="a"}', values: 4x5 5x20}
      - {series: 'kestrel_ledger_confirmed_epoch{instance="a"}', values: 3x26}
      - {series: 'kestrel_validator_game_open{instance="blind"}', values: 0x12 stale}
      - {series: 'kestrel_validator_defending{instance="blind"}', values: 0x12 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="NotDefending"})
        eval_time: 50s
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="NotDefending", alertstate="firing"})
        eval_time: 100s
        exp_samples:
          - {labels: '{instance="blind"}', value: 1}
      - expr: count by (instance) (ALERTS{alertname="NotDefending", alertstate="firing"})
        eval_time: 180s
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a second leader that is unfit raises a ticket
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_leader_unfit{instance="a"}', values: 0 1 0x10}
      - {series: 'kestrel_ledger_leader_unfit{instance="b"}', values: 0x8 1 0 0}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LeadersUnfit"}', value: 1}

  - name: a disk that hangs for a minute pages, and a log that drops lines raises a ticket
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_disk_hangs{instance="a"}', values: 1x12}
      - {series: 'kestrel_ledger_disk_hangs{instance="briefly"}', values: 0x8 1x3}
      - {series: 'kestrel_log_dropped_lines_total{instance="b"}', values: 0+5x12}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DiskHangs", instance="a"}', value: 1}
          - {labels: '{alertname="LogDropping", instance="b"}', value: 1}

  - name: a disk that is too small raises a ticket while it is still empty
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_disk_size_bytes{instance="small"}', values: 6200x20}
      - {series: 'kestrel_ledger_disk_free_bytes{instance="small"}', values: 5900x20}
      - {series: 'kestrel_ledger_disk_usable_bytes{instance="small"}', values: 5800x20}
      - {series: 'kestrel_ledger_disk_needed_bytes{instance="small"}', values: 6000x20}
      - {series: 'kestrel_ledger_disk_usable_bytes{instance="large"}', values: 7000x20}
      - {series: 'kestrel_ledger_disk_needed_bytes{instance="large"}', values: 6000x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DiskTooSmall", instance="small"}', value: 1}

  - name: a disk that is filling raises a ticket, and one that is nearly full pages
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_disk_size_bytes{instance="steady"}', values: 100000x120}
      - {series: 'kestrel_ledger_disk_free_bytes{instance="steady"}', values: 21000x120}
      - {series: 'kestrel_ledger_disk_size_bytes{instance="tight"}', values: 100000x120}
      - {series: 'kestrel_ledger_disk_free_bytes{instance="tight"}', values: 19000x120}
      - {series: 'kestrel_ledger_disk_size_bytes{instance="flooded"}', values: 100000x120}
      - {series: 'kestrel_ledger_disk_free_bytes{instance="flooded"}', values: 90000-10x120}
      - {series: 'kestrel_ledger_disk_size_bytes{instance="full"}', values: 100000x120}
      - {series: 'kestrel_ledger_disk_free_bytes{instance="full"}', values: 50000x115 4900x4}
      - {series: 'kestrel_ledger_disks_refusing{instance="steady"}', values: 0x120}
      - {series: 'kestrel_ledger_disks_refusing{instance="full"}', values: 0x119 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="DiskFilling", instance="tight"}', value: 1}
          - {labels: '{alertname="DiskFilling", instance="flooded"}', value: 1}
          - {labels: '{alertname="DiskNearlyFull", instance="full"}', value: 1}
          - {labels: '{alertname="DisksRefuseUsers", instance="full"}', value: 1}

  - name: a watcher pages at once for a cent that the escrow does not cover, and may take some minutes to start
    interval: 1m
    input_series:
      - {series: 'kestrel_watcher_uncovered_cents{instance="sound"}', values: 0x10}
      - {series: 'kestrel_watcher_uncovered_cents{instance="minting"}', values: 0x9 1}
      - {series: 'kestrel_watcher_uncovered_assets{instance="euros"}', values: 0x9 1}
      - {series: 'kestrel_watcher_ready{instance="sound"}', values: 1x6 0x3}
      - {series: 'kestrel_watcher_ready{instance="deaf"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KestrelOwesTooMuch", instance="minting"}', value: 1}
          - {labels: '{alertname="KestrelOwesTooMuch", instance="euros"}', value: 1}
          - {labels: '{alertname="WatcherNotReady", instance="deaf"}', value: 1}

  - name: a guest that stopped for a moment pages, and so does a mishandled deposit
    interval: 1m
    input_series:
      - {series: 'kestrel_watcher_guest_stopped{instance="sound"}', values: 0x10}
      - {series: 'kestrel_watcher_guest_stopped{instance="faulted"}', values: 0x4 1 0x5}
      - {series: 'kestrel_watcher_too_old{instance="old"}', values: 0x4 1x6}
      - {series: 'kestrel_watcher_deposit_mishandled{instance="sound"}', values: 0x10}
      - {series: 'kestrel_watcher_deposit_mishandled{instance="lost"}', values: 0x9 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GuestStopped", instance="faulted"}', value: 1}
          - {labels: '{alertname="WatcherTooOld", instance="old"}', value: 1}
          - {labels: '{alertname="DepositMishandled", instance="lost"}', value: 1}

  - name: a defence that is off is reported, and so is a jam that lasts, but not one that has passed
    interval: 10s
    input_series:
      - {series: 'kestrel_defence_off{instance="sound", defence="bbr"}', values: 0x30}
      - {series: 'kestrel_defence_off{instance="bare", defence="bbr"}', values: 1x30}
      - {series: 'kestrel_ledger_seat_jams_total{instance="sound"}', values: 0x20 9x9}
      - {series: 'kestrel_ledger_seat_jams_total{instance="flooded"}', values: 0+5x30}
      - {series: 'kestrel_ledger_seat_flows_full{instance="tracked"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="DefenceOff", instance="bare"}', value: 1}
          - {labels: '{alertname="LinkJammed", instance="flooded"}', value: 1}
          - {labels: '{alertname="LinkJammed", instance="tracked"}', value: 1}

  - name: the survivors of three dead replicas are not called jammed
    interval: 10s
    input_series:
      - {series: 'kestrel_ledger_seat_jams_total{instance="survivor"}', values: 0+5x30}
      - {series: 'kestrel_ledger_peers_connected{instance="survivor"}', values: 1x30}
      - {series: 'kestrel_ledger_probed_peers{instance="survivor"}', values: 1x30}
      - {series: 'kestrel_ledger_block_age_seconds{instance="survivor"}', values: 0+10x30}
    promql_expr_test:
      - expr: ALERTS{alertname="LinkJammed"}
        eval_time: 5m
        exp_samples: []

  - name: lost probes are reported, but not those to a replica that is down
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_peers_connected{instance="bereft"}', values: 3x10}
      - {series: 'kestrel_ledger_probed_peers{instance="bereft"}', values: 3x10}
      - {series: 'kestrel_ledger_peers_connected{instance="walled"}', values: 4x10}
      - {series: 'kestrel_ledger_probed_peers{instance="walled"}', values: 3x10}
      - {series: 'kestrel_ledger_probe_pace{instance="distant"}', values: 0.5x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ProbesLost", instance="walled"}', value: 1}
          - {labels: '{alertname="ProbesLost", instance="distant"}', value: 1}

  - name: a seat whose validators both die pages within a minute, and again when the replicas show its bucket too low
    interval: 10s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="a"}', values: 1x6 0x30}
      - {series: 'up{job="kestrel-validator", instance="b"}', values: 1x6 0x30}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="a", owner="ours"}', values: 1x6 stale}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="b", owner="ours"}', values: 1x6 stale}
      - {series: 'kestrel_validator_ready{job="kestrel-validator", instance="a"}', values: 1x6 stale}
      - {series: 'kestrel_validator_ready{job="kestrel-validator", instance="b"}', values: 1x6 stale}
      - {series: 'kestrel_ledger_bucket_safe_tokens{job="kestrel", instance="r"}', values: 260x36}
      - {series: 'kestrel_ledger_seat_owed_ticks{job="kestrel", instance="r", owner="ours"}', values: 0x6 5+5x5 30x24}
      - {series: 'kestrel_ledger_seat_tokens{job="kestrel", instance="r", owner="ours"}', values: 270x12 265-5x23}
      - {series: 'kestrel_ledger_seat_owed_ticks{job="kestrel", instance="r", owner="theirs"}', values: 30x36}
      - {series: 'kestrel_ledger_seat_tokens{job="kestrel", instance="r", owner="theirs"}', values: 0x36}
    promql_expr_test:
      - expr: count by (alertname, owner) (ALERTS{owner!=""})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname, owner) (ALERTS{alertstate="firing", owner!=""})
        eval_time: 1m40s
        exp_samples:
          - {labels: '{alertname="SeatHasNoValidator", owner="ours"}', value: 1}
          - {labels: '{alertname="SeatDelaysWithdrawals", owner="ours"}', value: 1}
      - expr: count by (owner) (ALERTS{alertstate="firing", alertname="BucketBelowBudgets"})
        eval_time: 2m30s
        exp_samples:
          - {labels: '{owner="ours"}', value: 1}

  - name: a validator that is ready and does not vote pages though no replica is scraped, and gets a ticket for having no twin
    interval: 10s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="a"}', values: 1x70}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="a", owner="ours"}', values: 1x70}
      - {series: 'kestrel_validator_ready{job="kestrel-validator", instance="a"}', values: 1x70}
      - {series: 'kestrel_validator_safe_tokens{job="kestrel-validator", instance="a"}', values: 260x70}
      - {series: 'kestrel_validator_owed_ticks{job="kestrel-validator", instance="a"}', values: 0+5x6 30x64}
      - {series: 'kestrel_validator_tokens{job="kestrel-validator", instance="a"}', values: 270x6 265-5x53 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40s
        exp_samples:
          - {labels: '{alertname="SeatDelaysWithdrawals"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="SeatDelaysWithdrawals"}', value: 1}
          - {labels: '{alertname="BucketBelowBudgets"}', value: 1}
          - {labels: '{alertname="SeatHasOneValidator"}', value: 1}

  - name: a slow seat that is awaited pages once its absence rises, until that is cleared, and so does one whose validators are dead
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-validator", instance="a"}', values: 1x90}
      - {series: 'up{job="kestrel-validator", instance="b"}', values: 1 0x89}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="a", owner="slow"}', values: 1x90}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="b", owner="dead"}', values: 1 stale}
      - {series: 'kestrel_validator_safe_tokens{job="kestrel-validator", instance="a"}', values: 260x90}
      - {series: 'kestrel_validator_awaited{job="kestrel-validator", instance="a"}', values: 1x90}
      - {series: 'kestrel_validator_owed_blocks{job="kestrel-validator", instance="a"}', values: 52x90}
      - {series: 'kestrel_validator_absent_ticks{job="kestrel-validator", instance="a"}', values: 0x10 30+30x69 0x9}
      - {series: 'kestrel_ledger_seat_absent_ticks{job="kestrel", instance="r", owner="dead"}', values: 0x10 30+30x79}
      - {series: 'kestrel_ledger_seat_absent_ticks{job="kestrel", instance="r", owner="theirs"}', values: 0+30x90}
    promql_expr_test:
      - expr: count by (alertname, owner, severity) (ALERTS{alertname=~"SeatAbsenceRising|SeatNotAwaited|SeatNearlyPassedOver"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, owner, severity) (ALERTS{alertstate="firing", alertname=~"SeatAbsenceRising|SeatNotAwaited|SeatNearlyPassedOver"})
        eval_time: 11m30s
        exp_samples:
          - {labels: '{alertname="SeatAbsenceRising", owner="slow", severity="page"}', value: 1}
          - {labels: '{alertname="SeatAbsenceRising", owner="dead", severity="page"}', value: 1}
      - expr: count by (owner) (ALERTS{alertname="SeatAbsenceRising"})
        eval_time: 82m
        exp_samples:
          - {labels: '{owner="dead"}', value: 1}

  - name: a seat pages before a game passes it over, and afterwards, but not on a chain with no votes
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-validator", instance="a"}', values: 1x15}
      - {series: 'up{job="kestrel-validator", instance="hourly"}', values: 1x15}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="a", owner="ours"}', values: 1x15}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="hourly", owner="hourly"}', values: 1x15}
      - {series: 'kestrel_validator_safe_tokens{job="kestrel-validator", instance="a"}', values: 260x15}
      - {series: 'kestrel_validator_safe_tokens{job="kestrel-validator", instance="hourly"}', values: 0x15}
      - {series: 'kestrel_validator_awaited{job="kestrel-validator", instance="a"}', values: 1x10 0x4}
      - {series: 'kestrel_validator_awaited{job="kestrel-validator", instance="hourly"}', values: 0x15}
      - {series: 'kestrel_validator_owed_blocks{job="kestrel-validator", instance="a"}', values: 0+30x15}
    promql_expr_test:
      - expr: count by (alertname, owner) (ALERTS{alertname=~"SeatNotAwaited|SeatNearlyPassedOver"})
        eval_time: 3m30s
        exp_samples: []
      - expr: count by (alertname, owner) (ALERTS{alertstate="firing", alertname=~"SeatNotAwaited|SeatNearlyPassedOver"})
        eval_time: 4m30s
        exp_samples:
          - {labels: '{alertname="SeatNearlyPassedOver", owner="ours"}', value: 1}
      - expr: count by (alertname, owner) (ALERTS{alertstate="firing", alertname=~"SeatNotAwaited|SeatNearlyPassedOver"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SeatNotAwaited", owner="ours"}', value: 1}

  - name: another's seat is named if withdrawals go on waiting for it, and a careless leader pages
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_seat_late_ticks{instance="r", owner="slow"}', values: 0+30x20}
      - {series: 'kestrel_ledger_seat_awaited{instance="r", owner="slow"}', values: 1x20}
      - {series: 'kestrel_ledger_seat_late_ticks{instance="r", owner="dead"}', values: 0+30x20}
      - {series: 'kestrel_ledger_seat_awaited{instance="r", owner="dead"}', values: 1x10 0x9}
      - {series: 'kestrel_ledger_seat_late_ticks{instance="r", owner="prompt"}', values: 0x20}
      - {series: 'kestrel_ledger_seat_awaited{instance="r", owner="prompt"}', values: 1x20}
      - {series: 'kestrel_ledger_careless_settlements_total{instance="r"}', values: 0x15 1x4}
    promql_expr_test:
      - expr: count by (alertname, owner) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname, owner) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="WithdrawalsWaitForSeat", owner="slow"}', value: 1}
          - {labels: '{alertname="CarelessSettlement"}', value: 1}

  - name: a twin's restart raises nothing about its seat, and neither does a seat that has left
    interval: 10s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="a"}', values: 1x70}
      - {series: 'up{job="kestrel-validator", instance="b"}', values: 1x6 0x6 1x57}
      - {series: 'up{job="kestrel-validator", instance="c"}', values: 1x6 0x63}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="a", owner="ours"}', values: 1x70}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="b", owner="ours"}', values: 1x6 stale _x6 1x57}
      - {series: 'kestrel_validator_seated{job="kestrel-validator", instance="c", owner="left"}', values: 0x6 stale}
      - {series: 'kestrel_validator_ready{job="kestrel-validator", instance="a"}', values: 1x70}
      - {series: 'kestrel_validator_ready{job="kestrel-validator", instance="b"}', values: 1x6 stale _x6 1x57}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing", owner!=""}[11m]))
        eval_time: 11m
        exp_samples: []

  - name: a long mean wait for a core is reported, but not many short waits, nor a burst at a start
    interval: 1m
    input_series:
      - {series: 'kestrel_core_wait_seconds_sum{instance="crowded"}', values: 0+120x12}
      - {series: 'kestrel_core_wait_seconds_count{instance="crowded"}', values: 0+10000x12}
      - {series: 'kestrel_core_wait_seconds_sum{instance="ahead"}', values: 0+90x12}
      - {series: 'kestrel_core_wait_seconds_count{instance="ahead"}', values: 0+100000x12}
      - {series: 'kestrel_core_wait_seconds_sum{instance="burst"}', values: 0x7 120x4}
      - {series: 'kestrel_core_wait_seconds_count{instance="burst"}', values: 0+10000x12}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="WaitingForCore", instance="crowded"}', value: 1}

  - name: unwitnessed blocks, a stray witness and a restore are reported, but not a short lag
    interval: 1m
    input_series:
      - {series: 'kestrel_ledger_unwitnessed_blocks{instance="a"}', values: 1 1 20 1 1 1+30x15}
      - {series: 'kestrel_ledger_witnesses_astray{instance="a"}', values: 0 0 3 0 0 2x15}
      - {series: 'kestrel_ledger_wait_firm{instance="a"}', values: 0x17 1x2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="BlocksUnwitnessed"}', value: 1}
          - {labels: '{alertname="WitnessAstray"}', value: 1}
          - {labels: '{alertname="LedgerRestored"}', value: 1}

  # Old images may lack the list of witnesses, so that nobody shows a conflict. The seats' owners must hear of that wait too.
  - interval: 1m
    input_series:
      - {series: 'kestrel_ledger_wait_ticks{instance="a"}', values: 0 300 0 0 300-30x9}
      - {series: 'kestrel_ledger_wait_firm{instance="a"}', values: 0x13}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OutageUnvouched"}', value: 1}
