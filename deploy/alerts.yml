# Prometheus alert rules for replicas, validators, watchers and providers. They assume the
# reference constants, and scrape jobs whose names start with "kestrel". The description of each
# says what to do. Check them with:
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
          description: >-
            The budgets were broken. See docs/runbook/false-claim.md.

      - alert: LieGaining
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left < kestrel_validator_window_ticks * 2 / 3
        labels: {severity: page}
        annotations:
          summary: A false claim has come a third of the way to confirmation.
          description: >-
            The budgets are being spent. ticks_left is what remains: the window, less the ticks that the true claim has lost, however low the
            liars keep their own totals. Start another validator now. It defends the same claim, whoever made it.

      # The absence budget is 4 minutes, and a rebuild takes part of it.
      - alert: ValidatorNotReady
        expr: kestrel_validator_ready == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not ready to defend. Its /readyz says why."
          description: >-
            It is rebuilding, or hears no replica. Read /readyz. If the ledger itself is stalled, no clock runs and nothing is lost.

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
          description: >-
            A game has been open for 30 s, and this validator is not defending the true claim, or no validator answers. Scrape a replica too,
            so that it fires even if the validator has not seen the close. Start another validator now, and then read /readyz.

      # These name a validator's seat for a week after it last answered, or until it is no longer scraped.
      - record: kestrel:validator
        expr: last_over_time(kestrel_validator_seated[7d]) == 1 and on (job, instance) up
      - record: kestrel:own_seat
        expr: max by (owner) (kestrel:validator)
      - record: kestrel:seat_ready_validators
        expr: count by (owner) (kestrel:validator and on (job, instance) kestrel_validator_ready == 1) or kestrel:own_seat * 0

      # The validators and the replicas tell the same, so either will do. Only the replicas still do when the validators are dead.
      - record: kestrel:seat_owed_ticks
        expr: >-
          max by (owner) (kestrel_validator_owed_ticks * on (job, instance) group_left (owner) kestrel:validator)
          or min by (owner) (kestrel_ledger_seat_owed_ticks) and kestrel:own_seat
      - record: kestrel:seat_spare_tokens
        expr: >-
          min by (owner) ((kestrel_validator_tokens - kestrel_validator_safe_tokens) * on (job, instance) group_left (owner) kestrel:validator)
          or max by (owner) (kestrel_ledger_seat_tokens - on (job, instance) group_left kestrel_ledger_bucket_safe_tokens) and kestrel:own_seat
      - record: kestrel:seat_awaited
        expr: >-
          max by (owner) ((kestrel_validator_awaited and kestrel_validator_safe_tokens > 0) * on (job, instance) group_left (owner) kestrel:validator)
          or max by (owner) (kestrel_ledger_seat_awaited) and kestrel:own_seat
      - record: kestrel:seat_owed_blocks
        expr: >-
          max by (owner) (kestrel_validator_owed_blocks * on (job, instance) group_left (owner) kestrel:validator)
          or min by (owner) (kestrel_ledger_seat_owed_blocks) and kestrel:own_seat
      - record: kestrel:seat_absent_ticks
        expr: >-
          max by (owner) (kestrel_validator_absent_ticks * on (job, instance) group_left (owner) kestrel:validator)
          or max by (owner) (kestrel_ledger_seat_absent_ticks) and kestrel:own_seat

      - alert: SeatHasNoValidator
        expr: kestrel:seat_ready_validators == 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: No validator of the seat {{ $labels.owner }} is ready. Withdrawals wait for it, and it defends nothing.
          description: >-
            Start one, or read its /readyz. See docs/runbook/late-seat.md.

      - alert: SeatHasOneValidator
        expr: kestrel:seat_ready_validators == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Only one validator of the seat {{ $labels.owner }} is ready, so its next fault will hold up every withdrawal.
          description: >-
            Start its twin, and scrape both. See docs/runbook/validators.md.

      # A vote takes two ticks. These are 20 s, so the page comes within a minute, and before the seat has spent a token.
      - alert: SeatDelaysWithdrawals
        expr: kestrel:seat_owed_ticks >= 10
        for: 10s
        labels: {severity: page}
        annotations:
          summary: The seat {{ $labels.owner }} has owed a vote for {{ $value }} ticks, and withdrawals wait for it until it votes, or misses a whole window.
          description: >-
            Its validators are down, slow or stuck, or have another end than the others. See docs/runbook/late-seat.md.

      # This is the window less both budgets.
      - alert: SeatNearlyPassedOver
        expr: kestrel:seat_owed_blocks > 90 unless kestrel:seat_awaited == 0
        labels: {severity: page}
        annotations:
          summary: The seat {{ $labels.owner }} has owed a vote for {{ $value }} blocks. At 300 a game passes it over, and a lie could win.
          description: >-
            It has less than its budgets left. Start another validator now, on a faster machine or link. See docs/runbook/late-seat.md.

      - alert: SeatNotAwaited
        expr: kestrel:seat_awaited == 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: Nobody waits for the seat {{ $labels.owner }}, so it has no veto, and the others could settle a lie at once.
          description: >-
            It is new, or has missed a whole window. It is awaited again once a validator of it has caught up to within a window, and
            keeps up. See docs/runbook/late-seat.md.

      # Absence goes by the bucket, so a seat can lapse though it is awaited, and gives every vote in time.
      - alert: SeatAbsenceRising
        expr: kestrel:seat_absent_ticks > min_over_time(kestrel:seat_absent_ticks[1h])
        labels: {severity: page}
        annotations:
          summary: The bucket of the seat {{ $labels.owner }} has been empty for {{ $value }} ticks. At lapse_ticks it loses its seat, and its veto.
          description: >-
            It earns no stipend meanwhile. Get it voting within 4 ticks of each close, which refills the bucket and clears the count.
            See docs/runbook/late-seat.md.

      - alert: BucketBelowBudgets
        expr: kestrel:seat_spare_tokens < 0
        labels: {severity: ticket}
        annotations:
          summary: The bucket of the seat {{ $labels.owner }} no longer covers its budgets. It has no brake, and an empty one costs its stipend, and in the end its seat.
          description: >-
            Get it voting on time, and restart no validator of it without a twin until the bucket has refilled. See docs/runbook/late-seat.md.

      # This is someone else's seat. A dead one is passed over within 11 minutes, but a slow or hostile one never is.
      - alert: WithdrawalsWaitForSeat
        expr: >-
          min by (owner) (kestrel_ledger_seat_late_ticks) > 0 and min by (owner) (kestrel_ledger_seat_awaited) == 1
          unless kestrel:own_seat
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Every withdrawal waits for the seat {{ $labels.owner }}, which has been late for 15 minutes.
          description: >-
            No money is at risk. kestrel status --seats says how slow it is. Tell its operator. See docs/runbook/late-seat.md.

      - alert: CarelessSettlement
        expr: increase(kestrel_ledger_careless_settlements_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has seen an epoch settled without a seat that is awaited. A slow honest validator could be outvoted."
          description: >-
            A replica of an earlier release leads. Upgrade every replica. The log names the seats. See docs/runbook/late-seat.md.

      # A seat is dormant after 300 ticks, and the others can then confirm anything at once.
      - alert: SeatSilent
        expr: kestrel_validator_silent_ticks >= 120
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has been late, or has heard no replica, for its whole absence budget, so its seat may soon lose its veto. Start another validator now."
          description: >-
            On a continuous chain, the seat has been late with its vote for 120 ticks, or the validator has heard no replica for so many blocks.
            Restore its paths, or start another validator with the same key elsewhere. If the ledger itself is
            stalled, no tick passes.

      - alert: NoTrustedSeatAwake
        expr: kestrel_watcher_trusted_silent_ticks >= 120
        labels: {severity: page}
        annotations:
          summary: Every seat that {{ $labels.instance }} trusts is silent. Once they are dormant, the others can confirm a lie at once.
          description: >-
            Every seat in the watcher's trusted_seats has been absent for 120 ticks, or none has a seat. With that setting empty, it trusts
            them all, liars too. Get one of those validators connected, or take a seat. Otherwise tell users to stop depositing: the seats
            that are awake will be able to confirm a lie at once. Providers stop buying at stall_ticks.

      - alert: StakeBelowNextBond
        expr: kestrel_validator_stake_short == 1
        labels: {severity: page}
        annotations:
          summary: The stake of {{ $labels.instance }} is below the bond that is announced or in force. Run kestrel bond.
          description: >-
            A seat whose stake is below the bond can make no claim. With the owner's key, run kestrel bond. If the validator is still ready, the
            bond has only been announced, and there is time until the notice ends. If not, it is defending nothing.

      - alert: ValidatorTooOld
        expr: kestrel_validator_too_old == 1
        labels: {severity: page}
        annotations:
          summary: An amendment needs a later release than {{ $labels.instance }} runs. Upgrade it before the notice ends.
          description: >-
            The announced terms need rules that this release lacks. It will neither claim nor endorse their epochs, so each would wait for its
            window, undefended. Upgrade it before the notice ends. Its log names the rules.

      - alert: ValidatorSeatless
        expr: kestrel_validator_seatless == 1
        labels: {severity: page}
        annotations:
          summary: The key of {{ $labels.instance }} has no seat, so all its moves will be refused. Its /readyz gives the cure.
          description: >-
            The replicas turn it away: its owner has no seat, or the seat has another playing key. If FalseClaimConfirmed fires too, see that
            first. Otherwise, with the owner's key, run kestrel bond if the seat is gone, and then kestrel playing-key with the address that
            /readyz gives, since a new seat is played by its owner's key. It needs no restart.

      # While every answer arrives, no lie gains more than 12 ticks in a whole game.
      - alert: MovesNotLanding
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left offset 40s - kestrel_validator_ticks_left > 12
        for: 20s
        labels: {severity: page}
        annotations:
          summary: Ticks are passing without the moves of {{ $labels.instance }}. It is being censored or cannot send.
          description: >-
            The leader holds its backing, and yet the true claim has lost more than 12 ticks in 40 s. Its answers are being lost, or its link
            is too slow: start a validator on another network.

      - alert: FalseClaimMade
        expr: kestrel_validator_defending == 1 and kestrel_validator_ticks_left < kestrel_validator_window_ticks
        labels: {severity: ticket}
        annotations:
          summary: An epoch is under dispute. Nothing need be done while no other alert fires.
          description: >-
            Someone has lied. Nothing. kestrel game shows the dispute.

  - name: kestrel-replica
    interval: 10s
    rules:
      - alert: NodeDown
        expr: up{job=~"kestrel.*"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: >-
            Start it.

      - alert: LedgerStalled
        expr: min(kestrel_ledger_block_age_seconds) > 20
        labels: {severity: page}
        annotations:
          summary: No replica has applied a block for 20 seconds. All clocks stand still, and nobody is paid.
          description: >-
            Each replica's /readyz says what it waits for.

      - alert: LedgerRestored
        expr: max(kestrel_ledger_wait_firm) == 1
        labels: {severity: page}
        annotations:
          summary: The ledger has lost blocks, or has been told so. It settles nothing for a window.
          description: >-
            Have each seat's owner check its seat and its playing key now, and repeat any change that is gone.
            docs/runbook/witnesses.md has the rest.

      - alert: OutageUnvouched
        expr: min(kestrel_ledger_wait_ticks) > 0 and max(kestrel_ledger_wait_firm) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No witnesses have vouched for the ledger since an outage, so it may have lost blocks. It settles nothing for a window.
          description: >-
            Start the witnesses. If any replica's disk may be old, have each seat's owner check its seat and its playing key
            before the window ends. docs/runbook/witnesses.md has the rest.

      - alert: BlocksUnwitnessed
        expr: min(kestrel_ledger_unwitnessed_blocks) > 30
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Too few witnesses follow the ledger. A power cut would stop payouts for a window, and no change of a seat is safe against old images.
          description: >-
            kestrel status names each witness that does not follow. If it has no list, see docs/runbook/witnesses.md.

      - alert: WitnessAstray
        expr: min(kestrel_ledger_witnesses_astray) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A witness does not follow the ledger, so fewer are to spare.
          description: >-
            kestrel status says which, and why.

      - alert: NoSeatConnected
        expr: kestrel_ledger_seats_connected == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No validator reaches the seats' port of {{ $labels.instance }}. Check seat_listen and the firewall.
          description: >-
            No validator has reached this replica's seats' port for five minutes. Check that a validator is running. If one is, check its
            seat_ports, the replica's seat_listen and the firewall.

      - alert: DefenceOff
        expr: kestrel_defence_off == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The defence {{ $labels.defence }} does not work on {{ $labels.instance }}. Its log says why."
          description: >-
            A defence (docs/runbook/defences.md) does not work on that machine. Its log says why. Mend that, and
            restart the node.

      - alert: CertificateExpiring
        expr: kestrel_public_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within three weeks. Replace it, and restart the node.
          description: >-
            Reissue it (docs/runbook/public-port.md), and restart the node.

      # Once it has expired, Prometheus may refuse it too, and only NodeDown would fire.
      - alert: CertificateAboutToExpire
        expr: kestrel_public_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within two days, or has expired. Clients then refuse the node.
          description: >-
            Reissue it (docs/runbook/public-port.md), and restart the node.

      # Ticks are lost from a mean of about 10 ms; see journal/shared-cores.md.
      - alert: WaitingForCore
        expr: rate(kestrel_core_wait_seconds_sum[2m]) / rate(kestrel_core_wait_seconds_count[2m]) > 0.003
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} waits {{ $value | humanizeDuration }} for a core on average, so other work may slow its blocks or ticks."
          description: >-
            Its threads are ready to run, and its machine has no core for them. Give it the priority of its unit, move the other work away,
            or add cores. See docs/runbook/cores.md.

      - alert: ProbesLost
        expr: kestrel_ledger_probed_peers < kestrel_ledger_peers_connected or kestrel_ledger_probe_pace < 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Probes between {{ $labels.instance }} and some replicas are lost or late. If most are, it can make no tick.
          description: >-
            For five minutes, a replica's probes to some that are running have been lost or late. Check their seat_address, and that UDP
            passes between their seats' ports. /readyz says if a beacon (docs/runbook/beacons.md) is lacking.

      # While most replicas are down, the others lose their probes to them. That is no jam, and the stall has its own alert.
      - alert: LinkJammed
        expr: >-
          increase(kestrel_ledger_seat_jams_total[1m]) > 0
          unless on (instance) (kestrel_ledger_probed_peers >= kestrel_ledger_peers_connected and on () min(kestrel_ledger_block_age_seconds) > 20)
          or kestrel_ledger_seat_flows_full == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The seats' link of {{ $labels.instance }} is jammed. While that is so of three replicas, the game's clock is slow or stands, and withdrawals wait.
          description: >-
            A replica's link has been flooded or has lost probes for two minutes, or its firewall's table is full. Withdrawals wait. Have the
            flood filtered upstream. If there is none, check that UDP passes between the replicas' seats' ports.

      # An upload takes seconds, and a validator may be absent for 4 minutes.
      - alert: StateNotRecorded
        expr: max(kestrel_ledger_confirmed_epoch) > max(kestrel_ledger_recorded_epoch) unless max(kestrel_ledger_record_due) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No validator has given the replicas the last confirmed state. Epochs will stop closing.
          description: >-
            A majority of the replicas has not got the last confirmed state. The open epoch cannot close until they have. Start a validator
            with a seat. If one is ready, see whether its parts_uploaded_total rises, and look for cannot store in the replicas' logs.

      - alert: AdmissionSlowed
        expr: max by (limit) (kestrel_ledger_limit{limit=~"guard|guard_calls|amendment|block|fuel|sales"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Moves come faster than the limit "{{ $labels.limit }}" admits, so low bids wait, and may expire.
          description: >-
            kestrel status says what has run out, and until when. The guard admits more once epochs are confirmed by votes, so see which seats
            are awaited, and whether StateNotRecorded fires. No money is at risk.

      # An epoch that is full closes within a minute.
      - alert: AdmissionStopped
        expr: max by (limit) (kestrel_ledger_limit{limit=~"guard_full|epoch|epoch_deposits"}) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The limit "{{ $labels.limit }}" keeps moves from being saved, whatever their tips.
          description: >-
            Each block still takes its reserved withdrawals. kestrel status says what has run out, and until when. Room comes with the next record
            or close, so start a validator with a seat if none is ready. Below edition 5, ordinary traffic can cause this.

      # Promise 2. A replica that lags may not have seen the payouts, so only those that serve count.
      - alert: PayoutsStopped
        expr: max(kestrel_ledger_payouts_stopped and kestrel_ledger_serving == 1) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Withdrawals cannot be paid. kestrel safe-to-stop and kestrel status say why.
          description: >-
            If the replicas have stopped the clock, their /readyz says what to mend. Otherwise see WithdrawalsOverdue and EscrowShort.

      - alert: WithdrawalsOverdue
        expr: max(kestrel_ledger_payout_wait_blocks and kestrel_ledger_serving == 1) >= max(kestrel_ledger_payout_promise_blocks)
        labels: {severity: page}
        annotations:
          summary: An epoch was not paid within the window and the dispute bound. kestrel status says what it waits for.
          description: >-
            If the replicas have stopped the clock, their /readyz says what to mend. If the epoch has no claim or is undecided, bring back an
            honest validator. If it is confirmed, any validator will pay it, or anyone can with kestrel pay-page.

      - alert: EscrowShort
        expr: max(kestrel_ledger_escrow_shortfall_cents) > 0 or max(kestrel_ledger_short_assets) > 0
        labels: {severity: page}
        annotations:
          summary: The escrow cannot cover a confirmed epoch. The guest has made money, or a false claim was confirmed.
          description: >-
            Payouts of that asset have stopped. Tell users not to deposit it. kestrel debts says who is owed what. Repair the guest by an amendment if it is at
            fault, and only then cover the debts with kestrel pay escrow AMOUNT. See docs/runbook/shortfall.md.

      - alert: ReplicaNotServing
        expr: kestrel_ledger_serving == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is behind its boot gate or cut off. Its /readyz says why."
          description: >-
            Start the replicas that it waits for, or mend its links.

      - alert: LeadersUnfit
        expr: count(max_over_time(kestrel_ledger_leader_unfit[10m]) == 1) >= 2
        labels: {severity: ticket}
        annotations:
          summary: Several leaders have lately lacked their connections with the other replicas. The logs say which.
          description: >-
            One leader after another cannot be reported to, forwarded to or answered. See A slow disk or link
            (docs/runbook/slow-replica.md).

      - alert: DiskHangs
        expr: kestrel_ledger_disk_hangs == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A call to the disk of {{ $labels.instance }} has not returned, so it counts as down. Its /readyz names the file.
          description: >-
            It comes back by itself if the call returns. If the hang lasts, replace the replica.

      - alert: LogDropping
        expr: increase(kestrel_log_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is dropping lines, because its log does not take them."
          description: >-
            Free the log's disk or its reader.

      # Damage that is found at a start is counted before the first scrape, so it shows no increase.
      - alert: DamageFound
        expr: kestrel_ledger_damage_total > 0 unless kestrel_ledger_damage_total == kestrel_ledger_damage_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk. It mends that by itself, but the disk may be failing."
          description: >-
            It mends itself, unless the disk refuses a file (docs/runbook/damaged-disk.md). If damage keeps coming, replace the
            disk.

      # A replica that is refilled may want an epoch that its peers have only just pruned, until it prunes that itself.
      - alert: HistoryHasAGap
        expr: kestrel_ledger_gap_blocks > 0
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks old blocks that it is meant to keep, and no replica has them. Restore them from a backup, or set keep_from."
          description: >-
            A replica has lacked blocks within its retention for three hours, and no other has them. Restore them, or give them up
            (docs/runbook/damaged-disk.md#giving-up-a-block). That is also needed after a retention is made longer.

      - alert: ReferencesBlocked
        expr: kestrel_ledger_references_blocked > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} takes no named payment, since it has lost blocks that no replica has. Restore them from a backup, or set keep_from."
          description: >-
            A lost block may hold any reference, so no command can pay until the block is restored or given up
            (docs/runbook/damaged-disk.md#giving-up-a-block).

      - alert: DiskLost
        expr: kestrel_ledger_disk_lost == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not yet hold all that it should, and counts as a lost disk."
          description: >-
            It mends itself, unless the disk refuses a file (docs/runbook/damaged-disk.md). If damage keeps coming, replace the
            disk.

      # This needs no trend, so it fires on the first day, long before anyone fills the blocks.
      - alert: DiskTooSmall
        expr: kestrel_ledger_disk_usable_bytes < kestrel_ledger_disk_needed_bytes
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Disputes and ordinary use could fill the disk of {{ $labels.instance }} within its retention. Raise its disk_usable_bytes to disk_needed_bytes.
          description: >-
            Give it the room that it needs, or shorten the retention
            (docs/runbook/retention.md).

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
          description: >-
            Add room, or shorten the retention (docs/runbook/retention.md). If kestrel_ledger_floor stands still, see
            StateNotRecorded.

      - alert: DiskNearlyFull
        expr: kestrel_ledger_disk_free_bytes < 0.05 * kestrel_ledger_disk_size_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Less than a twentieth of the disk of {{ $labels.instance }} is free, and it stops when none is. Shorten its retention now.
          description: >-
            Add room, or shorten the retention (docs/runbook/retention.md). If kestrel_ledger_floor stands still, see
            StateNotRecorded.

      - alert: DisksRefuseUsers
        expr: kestrel_ledger_disks_refusing == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses users' moves, because no majority of the replicas is running with room to spare."
          description: >-
            Games, payouts and at first free withdrawals go on, in kestrel_ledger_disk_reserve_bytes. Start any replica that is down, add
            room, or shorten the retention (docs/runbook/retention.md).

      - alert: TwoDisksLost
        expr: sum(kestrel_ledger_disk_lost) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Two replicas or more count as lost disks. One more could lose blocks.
          description: >-
            One more lost disk could lose blocks. Empty and replace nothing until kestrel safe-to-stop agrees. Look for cannot mend in their
            logs.

  # A provider is a watcher too.
  - name: kestrel-watcher
    interval: 10s
    rules:
      - alert: LieWinning
        expr: kestrel_watcher_lie_ahead == 1 or kestrel_watcher_false_confirmed == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees that a lie is winning or has won. Providers stop buying, and may not be repaid."
          description: >-
            A lie's total has passed stall_ticks, so no honest validator has kept within its budgets; or a lie has won. Start a validator now.
            Providers go on by themselves if the true claim wins. Otherwise each watcher and provider writes false-claim in its data
            directory, and serves nothing until you delete that and restart it. If the disk is lost, so is that note.

      - alert: KestrelOwesTooMuch
        expr: kestrel_watcher_uncovered_cents > 0 or kestrel_validator_uncovered_cents > 0 or kestrel_watcher_uncovered_assets > 0
        labels: {severity: page}
        annotations:
          summary: Kestrel owes more than the escrow holds, so its program has made money. Stop deposits.
          description: >-
            Kestrel's balances and unpaid withdrawals add up to more than the escrow, so the guest has made money. This fires within a block
            of the message that did it. Tell users to stop depositing. Providers have stopped buying, and validators endorsing, so each epoch
            waits for its window. Those who withdraw last will not be paid, and only an amendment (docs/amendments.md) mends the guest.

      - alert: GuestStopped
        expr: max_over_time(kestrel_watcher_guest_stopped[10m]) == 1
        labels: {severity: page}
        annotations:
          summary: Kestrel's program stopped before the end of an epoch, and handled none of its later messages.
          description: >-
            The guest faulted or ran out of steps. It handles none of that epoch's later messages, and deposits are refused until that epoch
            is confirmed. Find the call that did it, which can be made again. Under contract 1 (docs/machine.md#refunds) those deposits are
            refunded.

      - alert: DepositMishandled
        expr: kestrel_watcher_deposit_mishandled == 1
        labels: {severity: page}
        annotations:
          summary: A deposit was neither credited nor refunded, or was both, or a debit paid nobody. The status of {{ $labels.instance }} names it.
          description: >-
            A deposit was neither credited nor refunded, or was both, or a withdrawal or a transfer was debited and paid to nobody.
            mishandled-deposit has their number and sum for each epoch, and the watcher's log names each. Make them good from your own funds.
            Then delete mishandled-deposit in each watcher's data directory, and restart it.

      - alert: WatcherTooOld
        expr: kestrel_watcher_too_old == 1
        labels: {severity: ticket}
        annotations:
          summary: An amendment needs a later release than {{ $labels.instance }} runs. Upgrade it before the notice ends.
          description: >-
            The announced terms need rules that this release lacks. Once they are in force it will give no balances and raise no alarms, and a
            provider will not buy. Upgrade it before the notice ends. Its log names the rules.

      - alert: WatcherDoesNotVouch
        expr: kestrel_watcher_vouches == 0 and kestrel_watcher_ready == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Nobody deposits on the word of {{ $labels.instance }}. The doubt in its Status says why.
          description: >-
            It has an alarm, is still checking past epochs, or cannot check some and needs trust_up_to
            (docs/runbook/watchers.md#when-a-watcher-vouches).

      - alert: WatcherNotReady
        expr: kestrel_watcher_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no balances and raises no alarms. Its /readyz says why."
          description: >-
            It is starting, is checking the epochs that it missed, hears no replica, or gets blocks late. Read /readyz. A proxy must not
            buffer Follow; nginx is told so by a header.

  - name: kestrel-provider
    interval: 10s
    rules:
      - alert: ProviderLostMoney
        expr: kestrel_provider_stopped_by_loss == 1 or kestrel_provider_lost_cents_total > 0
        labels: {severity: page}
        annotations:
          summary: The escrow did not pay {{ $labels.instance }} for a withdrawal that it bought, so it has stopped buying.
          description: >-
            Either a lie has won, or the guest breaks its contract. It buys again once you accept the loss
            (docs/runbook/provider-loss.md).

      # A start executes up to two epochs, at up to half a minute each.
      - alert: ProviderNotBuying
        expr: kestrel_provider_buying == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not buying. Its /readyz says why."
          description: >-
            It is starting, hears no replica, sees a lie gaining, or sees no true claim for a closed epoch. Users can take the free way
            meanwhile.

      - alert: ProviderRunningDry
        expr: kestrel_provider_balance_cents <= kestrel_provider_exposure_cents / 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little left to buy with until it is repaid."
          description: >-
            Nine tenths of its capital is out. Pay its account, or raise dry_fee_bps.
