# Prometheus alert rules for replicas, validators, watchers and providers. They assume the
# reference constants, and scrape jobs whose names start with "kestrel". docs/runbook.md
# says what to do about each. Check them with:
#
#   promtool test rules deploy/alerts_test.yml
groups:
  - name: kestrel-validator
    interval: 10s
    rules:
      - alert: FalseClaimConfirmed
        expr: kestrel_validator_false_confirmed == 1
        labels: {severity: page}
        annotations:
          summary: The ledger has confirmed a false claim. The escrow may be being robbed.

      - alert: LieGaining
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left < kestrel_validator_window_ticks * 2 / 3
        labels: {severity: page}
        annotations:
          summary: A false claim has come a third of the way to confirmation.

      # The absence budget is 4 minutes, and a rebuild takes part of it.
      - alert: ValidatorNotReady
        expr: kestrel_validator_ready == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not ready to defend. Its /readyz says why."

      # A validator that is stuck may not know that a game is open, so the replicas' word counts too.
      - record: kestrel:game_open
        expr: max(kestrel_validator_game_open == 1) or (max(kestrel_ledger_open_epoch) - max(kestrel_ledger_confirmed_epoch) > 1)

      # The second half fires if no validator answers at all.
      - alert: NotDefending
        expr: (kestrel_validator_defending == 0 and on () kestrel:game_open) or (kestrel:game_open unless on () kestrel_validator_defending)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A game is open, and {{ or $labels.instance "the validator" }} is not defending the true claim. Start another validator now.

      # A seat is dormant after 300 ticks, and the others can then confirm anything at once.
      - alert: SeatSilent
        expr: kestrel_validator_silent_ticks >= 120
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has heard no replica for its whole absence budget, so its seat may soon be dormant. Start another validator now."

      - alert: NoTrustedSeatAwake
        expr: kestrel_watcher_trusted_silent_ticks >= 120
        labels: {severity: page}
        annotations:
          summary: Every seat that {{ $labels.instance }} trusts is silent. Once they are dormant, the others can confirm a lie at once.

      - alert: StakeBelowNextBond
        expr: kestrel_validator_stake_short == 1
        labels: {severity: page}
        annotations:
          summary: An amendment will raise the bond above the stake of {{ $labels.instance }}, which could then make no claim. Run kestrel bond.

      - alert: ValidatorTooOld
        expr: kestrel_validator_too_old == 1
        labels: {severity: page}
        annotations:
          summary: An amendment needs a later release than {{ $labels.instance }} runs. Upgrade it before the notice ends.

      - alert: ValidatorSeatless
        expr: kestrel_validator_seatless == 1
        labels: {severity: page}
        annotations:
          summary: The key of {{ $labels.instance }} has no seat, so all its moves will be refused. Its /readyz gives the cure.

      # While every answer arrives, no lie gains more than 12 ticks in a whole game.
      - alert: MovesNotLanding
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left offset 40s - kestrel_validator_ticks_left > 12
        for: 20s
        labels: {severity: page}
        annotations:
          summary: Ticks are passing without the moves of {{ $labels.instance }}. It is being censored or cannot send.

      - alert: FalseClaimMade
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left < kestrel_validator_window_ticks
        labels: {severity: ticket}
        annotations:
          summary: An epoch is under dispute. Nothing need be done while no other alert fires.

  - name: kestrel-replica
    interval: 10s
    rules:
      - alert: NodeDown
        expr: up{job=~"kestrel.*"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: LedgerStalled
        expr: min(kestrel_ledger_block_age_seconds) > 20
        labels: {severity: page}
        annotations:
          summary: No replica has applied a block for 20 seconds. All clocks stand still, and nobody is paid.

      - alert: NoSeatConnected
        expr: kestrel_ledger_seats_connected == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No validator reaches the seats' port of {{ $labels.instance }}. Check seat_listen and the firewall.

      - alert: DefenceOff
        expr: kestrel_defence_off == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The defence {{ $labels.defence }} does not work on {{ $labels.instance }}. Its log says why."

      - alert: CertificateExpiring
        expr: kestrel_public_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within three weeks. Replace it, and restart the node.

      # Once it has expired, Prometheus may refuse it too, and only NodeDown would fire.
      - alert: CertificateAboutToExpire
        expr: kestrel_public_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within two days, or has expired. Clients then refuse the node.

      - alert: ProbesLost
        expr: kestrel_ledger_probed_peers < kestrel_ledger_peers_connected or kestrel_ledger_probe_pace < 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Probes between {{ $labels.instance }} and some replicas are lost or late. If most are, it can make no tick.

      - alert: LinkJammed
        expr: increase(kestrel_ledger_seat_jams_total[1m]) > 0 or kestrel_ledger_seat_flows_full == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The seats' link of {{ $labels.instance }} is jammed. While that is so of three replicas, the game's clock is slow or stands, and withdrawals wait.

      # An upload takes seconds, and a validator may be absent for 4 minutes.
      - alert: StateNotRecorded
        expr: max(kestrel_ledger_confirmed_epoch) > max(kestrel_ledger_recorded_epoch) unless max(kestrel_ledger_record_due) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No validator has given the replicas the last confirmed state. Epochs will stop closing.

      # Promise 2. A replica that lags may not have seen the payouts, so only those that serve count.
      - alert: WithdrawalsOverdue
        expr: max(kestrel_ledger_payout_wait_blocks and kestrel_ledger_serving == 1) >= max(kestrel_ledger_payout_promise_blocks)
        labels: {severity: page}
        annotations:
          summary: An epoch was not paid within the window and the dispute bound. kestrel status says what it waits for.

      - alert: EscrowShort
        expr: max(kestrel_ledger_escrow_shortfall_cents) > 0
        labels: {severity: page}
        annotations:
          summary: The escrow cannot cover a confirmed epoch. The guest has made money, or a false claim was confirmed.

      - alert: ReplicaNotServing
        expr: kestrel_ledger_serving == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is behind its boot gate or cut off. Its /readyz says why."

      - alert: LeadersUnfit
        expr: count(max_over_time(kestrel_ledger_leader_unfit[10m]) == 1) >= 2
        labels: {severity: ticket}
        annotations:
          summary: Several leaders have lately lacked their connections with the other replicas. The logs say which.

      - alert: DiskHangs
        expr: kestrel_ledger_disk_hangs == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A call to the disk of {{ $labels.instance }} has not returned, so it counts as down. Its /readyz names the file.

      - alert: LogDropping
        expr: increase(kestrel_log_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is dropping lines, because its log does not take them."

      # Damage that is found at a start is counted before the first scrape, so it shows no increase.
      - alert: DamageFound
        expr: kestrel_ledger_damage_total > 0 unless kestrel_ledger_damage_total == kestrel_ledger_damage_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk. It mends that by itself, but the disk may be failing."

      # A replica that is refilled may want an epoch that its peers have only just pruned, until it prunes that itself.
      - alert: HistoryHasAGap
        expr: kestrel_ledger_gap_blocks > 0
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks old blocks that it is meant to keep, and no replica has them. Restore them from a backup, or set keep_from."

      - alert: DiskLost
        expr: kestrel_ledger_disk_lost == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not yet hold all that it should, and counts as a lost disk."

      # This needs no trend, so it fires on the first day, long before anyone fills the blocks.
      - alert: DiskTooSmall
        expr: kestrel_ledger_disk_size_bytes < kestrel_ledger_disk_needed_bytes
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Full blocks could fill the disk of {{ $labels.instance }} within its retention. Give it kestrel_ledger_disk_needed_bytes.

      # Every replica stores the same blocks, so their disks fill together. The trend is taken over
      # six hours, which spans several of the hourly steps in which old blocks are deleted.
      - alert: DiskFilling
        expr: >
          kestrel_ledger_disk_free_bytes < 0.2 * kestrel_ledger_disk_size_bytes
          or predict_linear(kestrel_ledger_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is four fifths full, or will be full within a week. Shorten its retention, or add room.

      - alert: DiskNearlyFull
        expr: kestrel_ledger_disk_free_bytes < 0.05 * kestrel_ledger_disk_size_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Less than a twentieth of the disk of {{ $labels.instance }} is free, and it stops when none is. Shorten its retention now.

      - alert: TwoDisksLost
        expr: sum(kestrel_ledger_disk_lost) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Two replicas or more count as lost disks. One more could lose blocks.

  # A provider is a watcher too.
  - name: kestrel-watcher
    interval: 10s
    rules:
      - alert: LieWinning
        expr: kestrel_watcher_lie_ahead == 1 or kestrel_watcher_false_confirmed == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees that a lie is winning or has won. Providers stop buying, and may not be repaid."

      - alert: KestrelOwesTooMuch
        expr: kestrel_watcher_uncovered_cents > 0 or kestrel_validator_uncovered_cents > 0
        labels: {severity: page}
        annotations:
          summary: Kestrel owes more than the escrow holds, so its program has made money. Stop deposits.

      - alert: GuestStopped
        expr: max_over_time(kestrel_watcher_guest_stopped[10m]) == 1
        labels: {severity: page}
        annotations:
          summary: Kestrel's program stopped before the end of an epoch, and handled none of its later messages.

      - alert: DepositMishandled
        expr: kestrel_watcher_deposit_mishandled == 1
        labels: {severity: page}
        annotations:
          summary: A deposit was neither credited nor refunded, or was both, or a debit paid nobody. The status of {{ $labels.instance }} names it.

      - alert: WatcherTooOld
        expr: kestrel_watcher_too_old == 1
        labels: {severity: ticket}
        annotations:
          summary: An amendment needs a later release than {{ $labels.instance }} runs. Upgrade it before the notice ends.

      - alert: WatcherNotReady
        expr: kestrel_watcher_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no balances and raises no alarms. Its /readyz says why."

  - name: kestrel-provider
    interval: 10s
    rules:
      - alert: ProviderLostMoney
        expr: kestrel_provider_lost_cents_total > 0
        labels: {severity: page}
        annotations:
          summary: The escrow did not pay {{ $labels.instance }} for a withdrawal that it bought.

      # A start executes up to two epochs, at up to half a minute each.
      - alert: ProviderNotBuying
        expr: kestrel_provider_buying == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not buying. Its /readyz says why."

      - alert: ProviderRunningDry
        expr: kestrel_provider_balance_cents <= kestrel_provider_exposure_cents / 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little left to buy with until it is repaid."
