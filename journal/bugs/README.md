# Bugs

Each entry says how the bug showed, its cause, its fix, its test and what the fix cost. The numbers have gaps.
[The known issues](../../README.md#known-issues) say which bugs are open today. Where many bugs had one cause, [the journal's index](../README.md) has the decision that removed it.

- [1](bug-01-knocks-kept-for-later.md): whoever once held one path could keep a restarted validator out.
- [2](bug-02-relays-shared-one-ticket.md): whoever held two paths could keep a validator from every relay.
- [3](bug-03-a-leader-that-cannot-be-relayed-to.md): a leader that could not be relayed to went on ticking.
- [4](bug-04-a-defence-that-was-silently-off.md): the rule on jams was off, and nothing said so.
- [5](bug-05-floods-that-no-counter-showed.md): floods that no counter showed.
- [6](bug-06-a-full-firewall.md): a stranger filled the firewall's table.
- [7](bug-07-a-replaced-key-stalled-a-validator.md): a replaced key stalled a starting validator for a whole window.
- [8](bug-08-blind-after-a-restore.md): after a restore, those who kept running were blind.
- [9](bug-09-ticks-lost-beside-a-sound-path.md): ticks were lost though a path was sound.
- [10](bug-10-stopped-command.md): a command that was stopped paid again.
- [11](bug-11-first-try-lives.md): a command paid again while its first try lived.
- [12](bug-12-a-backup-that-never-paid-again.md): a backup restored a chain that never paid again.
- [13](bug-13-a-backup-lost-its-blocks.md): backing up a refilled replica destroyed blocks that the backup held.
- [14](bug-14-five-empty-disks.md): five empty disks founded the chain again.
- [15](bug-15-blocks-lacking-unreported.md): an archive lacked blocks, and reported none.
- [16](bug-16-a-watcher-lost-verdicts.md): a watcher lost past verdicts.
- [17](bug-17-exchange-refund.md): the example exchange refunded an amended request.
- [18](bug-18-other-chain.md): another chain's money was listed, credited and sent.
- [19](bug-19-a-decoy-hid-a-theft.md): beside a decoy, a validator said that all was well.
- [20](bug-20-old-disks-and-foreign-tables.md): an old disk, or another replica's table, was believed.
- [21](bug-21-page-after-retention.md): after the retention the page swallowed a payment.
- [22](bug-22-not-made.md): "not made" was said of a withdrawal that was then sold.
- [23](bug-23-paid-called-rejected.md): the command called a paid withdrawal rejected.
- [24](bug-24-stored-limit.md): a stored payment lost its limit on an account's price.
- [25](bug-25-safe-to-stop-and-links.md): safe-to-stop agreed to stop the only replica that joined the others.
- [26](bug-26-a-false-state-without-an-alarm.md): a validator that was cut off took a false state without an alarm.
- [27](bug-27-unbond-again.md): `kestrel unbond` missed its order when it was run again.
- [28](bug-28-strangers-at-the-peers-port.md): a stranger at the peers' port ended replicas, or stopped the blocks.
- [29](bug-29-a-leader-that-cannot-commit.md): a leader that could not commit kept the lead.
- [30](bug-30-elections-that-never-end.md): with flushes of 2 s, no election ended.
- [31](bug-31-a-replica-that-cannot-dial.md): a leader that could not dial recorded no state, and a follower that could not forward held its callers.
- [32](bug-32-cheaper-hosts-kept-every-user-out.md): cheaper hosts kept every user out.
- [33](bug-33-short-bursts-stopped-every-tick.md): short bursts stopped every tick.
- [34](bug-34-longer-retention-and-outage.md): a longer retention and then an outage left all five replicas lost.
- [35](bug-35-lost-call.md): one lost call silenced a watcher.
- [36](bug-36-a-stranger-filled-the-outward-link.md): one stranger filled a replica's outward link.
- [37](bug-37-four-replicas-wait-for-the-fifth.md): with one replica gone, two restarts leave four sound ones waiting. It is a limit.
- [38](bug-38-catching-up-on-a-slow-link.md): on a slow link a replica never caught up.
- [39](bug-39-writes-behind-a-hung-log.md): a follower whose log hung queued writes without bound.
- [40](bug-40-a-retraction-guessed.md): a retraction kept false messages, and dropped true work.
- [41](bug-41-a-published-key-and-escape-codes.md): `init` published a key, and `kestrel game` printed a stranger's escape codes.
- [42](bug-42-defences-off-with-no-word.md): defences could be off with no word.
- [43](bug-43-copies-outlast-the-promise.md): seats that send copies outlast the promise.
- [44](bug-44-parked-calls-slowed-every-block.md): parked calls slowed every block.
- [45](bug-45-init-and-the-runbook-left-replicas-that-could-not-start.md): `init` and the runbook each left a replica that could not start.
- [46](bug-46-a-test-moved-the-main-thread.md): a test moved the main thread into another network.
- [47](bug-47-tests-on-crowded-cores.md): some tests failed on crowded cores.
- [48](bug-48-a-pool-that-expires-at-once.md): a full pool that expired at once made one block slow, and `sybils` failed.
- [49](bug-49-a-flood-and-no-badge.md): a flood of calls kept out a seat that could show no badge.
- [50](bug-50-full-blocks-fill-the-disk.md): hostile full blocks filled the runbook's disk.
- [51](bug-51-strangers-at-a-watchers-feed.md): strangers made a watcher's feeds unavailable while a replica hung.
- [52](bug-52-a-refused-move-counted-as-answered.md): a move that the lane took and a block refused counted as answered.
- [53](bug-53-manifest-write-panics.md): a failed write of a manifest ended the replica with a panic.
- [54](bug-54-what-the-checker-excuses.md): the checker excused too much.
- [55](bug-55-a-limit-left-the-readme.md): a limit had left the README.
- [56](bug-56-heads-and-turns-on-trust.md): a seat believed a head's sender, and dated a turn by its arrival.
- [57](bug-57-an-alarm-was-cleared.md): a restart, or any replaced key, cleared a true alarm.
- [58](bug-58-a-decoy-keeps-a-provider-quoting.md): a decoy kept a provider quoting until a lie had won.
- [60](bug-60-one-twin-used-against-the-other.md): whoever held one twin's paths could use it against the other.
- [65](bug-65-a-relay-that-is-only-slowed.md): a relay that was only slowed was not reported.
- [75](bug-75-lossy-bursts-stop-every-tick.md): bursts that lose packets stop every tick.
- [98](bug-98-a-thin-link-was-full-before-the-gate-opened.md): a thin link was full before the gate opened.
- [105](bug-105-timeout-fails-a-command-that-is-exiting.md): `timeout` failed a command that was exiting, and the retry paid again.
- [106](bug-106-a-callers-caller-was-killed.md): a command paid again when its caller's caller was killed.
- [107](bug-107-background-payments-were-swallowed.md): payments that were left to run in the background were swallowed.
- [108](bug-108-a-caller-that-leaves-no-trace.md): a caller that leaves no trace.
- [109](bug-109-payments-asked-for-anew-were-lost.md): payments that were made side by side with `--anew` were lost.
- [110](bug-110-lossy-bursts-became-ticks.md): bursts that lost the honest answers became ticks.
- [111](bug-111-forged-errors-stopped-the-probes.md): forged errors stopped the probes.
- [112](bug-112-one-uplink-before-most-replicas.md): one uplink before most replicas. What is left is a limit.
- [115](bug-115-a-refill-from-an-old-disk.md): a replica refilled itself from a disk from before an accepted loss.
- [116](bug-116-a-spent-word-came-back.md): a spent word that was copied back founded the chain again.
- [120](bug-120-a-false-alarm-replaced-a-true-one.md): a replaced key cleared a true alarm, by raising a false one.
- [121](bug-121-a-wiped-replica-vouched-for-a-thief.md): a replica that did not serve took up an old key's word.
- [125](bug-125-a-twin-was-always-too-soon.md): whoever held one twin could still keep the other from its sound path.
- [126](bug-126-ports-out-of-order.md): a validator lost paths to ports that were out of order, and said that it was ready.
- [127](bug-127-twins-share-a-badge.md): twins shared a badge, and so a lobby.
- [130](bug-130-followers-that-were-kept-behind.md): followers that were kept behind vouched for a leader that nobody could reach.
- [131](bug-131-accounts-that-were-held-back.md): a follower's word counted however old it was.
- [135](bug-135-a-leader-excused-for-too-long.md): a slow leader stayed after the others' links had recovered.
- [136](bug-136-false-hope-kept-a-user-out-of-the-draws.md): false hope kept a user out of the draws.
- [137](bug-137-a-slow-log-gave-way-too-late.md): a leader with slow flushes gave way too late.
- [138](bug-138-no-heir-could-lead-on-slow-links.md): on slow links no heir could lead.
- [139](bug-139-repeated-segments-shut-the-port.md): one stranger's repeated segments shut a public port.
- [140](bug-140-a-slow-start-lost-the-alarm.md): a disk that was slow or failed at a start lost the alarm.
- [143](bug-143-followers-that-were-never-asked.md): followers that were never asked for a relay vouched for their leader.
- [144](bug-144-the-doubt-ended-with-its-round.md): the doubt after a flood ended with its round.
- [145](bug-145-the-script-above-timeout.md): a command paid again when the script above `timeout` was killed.
- [146](bug-146-a-job-that-nobody-had-waited-for.md): a job that nobody had waited for was taken to have given up.
- [147](bug-147-an-earlier-word-came-back.md): a second word made copies of the first good again.
- [148](bug-148-tests-ran-out-of-files.md): the replica's tests ran out of open files.
- [149](bug-149-a-keeper-cannot-see-an-unreaped-failure.md): a keeper could not see a failure that nobody had waited for.
- [150](bug-150-a-damaged-list-of-spent-words.md): a damaged list of spent words was taken for an empty one.
- [151](bug-151-replicas-that-never-fall-quiet.md): after a storm of new keys, replicas never fell quiet.
- [152](bug-152-damage-that-was-miscounted.md): damage went uncounted, or was counted twice.
- [153](bug-153-a-second-link-to-a-key.md): a second link to a key lost the way to its orders.
- [154](bug-154-a-storm-of-calls-that-fed-itself.md): a storm of calls that fed itself.
- [155](bug-155-a-liar-chose-the-way-of-the-probes.md): a liar chose the way of the probes.
- [156](bug-156-an-older-copy-of-the-orders.md): a key that came with an older copy of its orders paid twice.
- [157](bug-157-a-slow-replica-was-taken-to-have-pruned.md): a slow replica was taken to have pruned.
- [158](bug-158-junk-excuses-a-delayed-tunnel.md): junk from helpers excuses a delayed tunnel.
- [160](bug-160-a-flood-that-waited-for-its-victim.md): a flood that waited for its victim.
- [161](bug-161-a-feed-that-ended-early.md): a feed that was paged newest first ended early.
- [162](bug-162-a-saved-page-was-called-expired.md): a saved page of the outbox was called expired.
- [163](bug-163-states-of-a-lost-history.md): replicas kept the states of a lost history.
- [164](bug-164-a-refusal-that-outran-its-block.md): a refusal that outran its block held the call.
- [159](bug-159-older-orders-in-the-same-place.md): older orders in the place of lost ones.
- [165](bug-165-a-free-rekey-hid-the-rate.md): a free rekey hid the going rate.
- [166](bug-166-the-page-promised-an-overdraft.md): the wallet's page promised an overdraft.
- [167](bug-167-an-address-that-changed-hands.md): the example exchange miscounted when an address changed hands.
- [168](bug-168-a-firewall-that-blinded-the-tools.md): the shipped firewall blinded an operator's commands.
- [169](bug-169-a-restart-hid-a-stalled-ledger.md): a replica that kept restarting hid a stalled ledger.
- [170](bug-170-probes-took-a-private-route.md): probes took a private route.
- [171](bug-171-ready-with-no-ticks.md): ready, with no ticks.
- [175](bug-175-liars-depose-a-starved-leader.md): liars could depose a leader that was starved.
- [176](bug-176-elections-that-could-not-help.md): with two replicas dead and one slow, the lead went round for nothing.
- [177](bug-177-a-block-late-after-fifteen-seconds.md): a block was still late 15 s after a fault.
- [180](bug-180-a-silent-liar-at-a-far-follower.md): a silent liar at a far follower outlasted the promise.
- [185](bug-185-a-watcher-behind-a-restore.md): a watcher that was behind gave verdicts that a restore had undone.
- [186](bug-186-verdicts-died-with-a-watcher.md): verdicts that the disk had not taken died with a watcher.
- [187](bug-187-an-order-with-a-second-name.md): a keeper did not put back an order whose file had a second name.
- [190](bug-190-five-new-machines.md): five new machines founded the chain again.
- [191](bug-191-a-backup-of-a-cut-archive.md): the backup of an archive that was cut short said that all was well.
- [192](bug-192-a-link-to-a-key.md): a key paid on another chain under the name of a link.
- [193](bug-193-a-dropped-request-stayed-debited.md): the example exchange kept the debit of a dropped request.
- [194](bug-194-a-question-to-a-page-that-reloads.md): a test asked a page that was reloading.
- [200](bug-200-a-copy-brought-back-the-stub.md): a copy of `founding/` brought back a spent word.
- [201](bug-201-clones-shared-a-machine-id.md): clones that shared a machine id founded the chain again.
- [202](bug-202-orders-went-with-a-links-target.md): a key's orders were lost with the target of its link.
- [203](bug-203-a-backup-without-the-oldest-file.md): a backup succeeded though the replica's oldest file had gone.
- [204](bug-204-a-planted-error-that-no-rule-read.md): the outside check failed a sound run of few themes.
- [205](bug-205-ready-on-a-state-that-was-not-checked.md): a node that had missed a lie bought and answered until its check found it.
- [210](bug-210-a-tunnel-that-opens-at-the-last-moment.md): a tunnel that opened at the last moment never failed.
- [211](bug-211-a-detour-that-nobody-judged.md): nobody judged a detour through a follower that had never heard its leader.
- [212](bug-212-liars-who-spend-moves-at-a-far-follower.md): liars who spend moves at a far follower outlast the promise.
- [213](bug-213-moves-that-fail-a-long-tunnel.md): a seat's moves could have a long tunnel fail.
- [214](bug-214-ticks-waited-for-a-follower-that-was-cut-off.md): ticks waited a second for a follower that was cut off.
- [215](bug-215-a-collection-in-every-round.md): a validator that had just started collected its garbage in every round.
- [220](bug-220-the-checks-crowd-delays-its-own-bids.md): the outside check's crowd delays its own bids.
- [225](bug-225-a-beacon-that-answered-by-a-private-network.md): a beacon that answered by a private network.
- [226](bug-226-probes-still-took-a-private-route.md): probes still took a private route.
- [227](bug-227-a-beacon-did-not-help-private-peers.md): a beacon did not help replicas that only a private network joins.
- [228](bug-228-small-datagrams-filled-a-beacon.md): small datagrams filled a beacon's queue.
- [230](bug-230-the-looser-bound-reached-two-checks.md): the looser bound of a chain with quick blocks reached a checker and a test.
- [240](bug-240-a-held-line-that-keeps-pace.md): a held line that keeps pace leaves out the end of a large turn.
- [250](bug-250-delay-hidden-between-markers.md): a path could hide delay between two markers.
- [260](bug-260-a-pace-that-came-too-late.md): a heap that grew quickly kept the pace of a small one.
- [270](bug-270-forged-errors-split-the-hails.md): a stranger could have every hail lost.
- [271](bug-271-a-firewall-that-came-later.md): a replica did not notice a firewall that was loaded after its seats had connected.
- [272](bug-272-a-stranger-whose-hails-were-too-old.md): the stranger in the firewall's reproduction had lost his teeth.
- [280](bug-280-a-queue-made-neighbours-seem-far.md): a queue within the site made its neighbours seem far.
- [281](bug-281-no-interface-was-checked-behind-a-nat.md): behind a NAT, an echo could come by any interface.
- [282](bug-282-echoes-that-could-not-leave.md): echoes that could not leave filled a beacon.
- [283](bug-283-a-fair-queue-passes-the-probes.md): a fair queue passes the probes, and starves a seat.
- [284](bug-284-a-leader-that-was-deaf-in-spells.md): a leader that was deaf in spells kept the lead.
- [290](bug-290-a-backup-without-the-newest-file.md): a backup succeeded though the replica's newest file had gone.
- [291](bug-291-a-backup-lost-its-own-blocks.md): a backup that had lost the last copy of some blocks said that all was well.
- [292](bug-292-an-exact-copy-of-a-word.md): an exact copy of `founding/`, or a clone, founded the chain again.
- [293](bug-293-the-words-of-init.md): the words of `kestrel init` could found a chain twice.
- [294](bug-294-a-word-for-a-running-chain.md): a word that was given to a running replica stayed good.
- [295](bug-295-a-copy-started-again.md): a copy of a state started again whenever its connection broke.
- [300](bug-300-a-liars-word-outlived-its-correction.md): a reference was paid again on a liar's old word.
- [301](bug-301-one-retry-held-every-order.md): one retry held the orders of all equal payments.
- [302](bug-302-a-keeper-that-was-told-to-stop.md): a keeper that was told to stop swallowed the next payment.
- [303](bug-303-a-kill-in-the-last-instant.md): a command that was killed in its last instant paid again.
- [304](bug-304-orders-were-found-by-a-files-name.md): a key's orders were found only by the name of its file.
- [305](bug-305-a-new-price-made-a-second-withdrawal.md): a new price made a second withdrawal.
- [310](bug-310-killed-between-an-order-and-its-minutes.md): a command was killed between its order and the minutes.
- [311](bug-311-a-planted-error-that-was-none.md): a planted error that was none.
- [312](bug-312-no-stream-began-among-distant-replicas.md): no stream began among distant replicas.
- [313](bug-313-a-span-of-the-epoch-before.md): a validator's status gave the span of the epoch before.
- [320](bug-320-handshakes-that-were-begun-in-vain.md): handshakes that were begun in vain still starved a leader.
- [321](bug-321-liars-on-a-cold-trunk.md): liars on a new and distant trunk can have its tunnels fail.
- [330](bug-330-a-sound-ledger-paid-nobody.md): a sound ledger without a beacon paid nobody.
- [331](bug-331-a-neighbour-ended-the-trial.md): a seat on the replicas' own network ended their trial.
- [332](bug-332-a-restart-forgot-a-near-beacon.md): a replica that restarted forgot which beacon was near.
- [333](bug-333-the-default-route-led-astray.md): behind a NAT, the default route led away from the seats.
- [340](bug-340-copies-without-end.md): whoever held a path could draw copies of knocks without end.
- [341](bug-341-one-cleared-lie-excused-another.md): a cleared alarm excused the same false end in another epoch.
- [342](bug-342-one-short-retention-ended-a-check.md): one replica with a short retention ended a validator's check.
- [343](bug-343-a-firewall-that-left-old-connections-alone.md): a strict firewall that was loaded late still went unnoticed.
- [350](bug-350-a-key-that-is-unpacked-for-each-job.md): a key that is unpacked for each job could pay only once.
- [351](bug-351-a-keeper-held-its-callers-lock.md): a keeper held its caller's lock.
- [352](bug-352-a-script-locked-the-directory-of-orders.md): a command waited for its own script's lock.
- [353](bug-353-a-backup-whose-disk-was-not-mounted.md): a backup whose disk was not mounted began again, and succeeded.
- [360](bug-360-a-busy-client-blamed-its-replica.md): a busy TypeScript client took its replica for silent.
- [361](bug-361-orders-deleted-under-a-command.md): a job whose orders were deleted under it paid beside its retry.
- [362](bug-362-a-call-before-the-party.md): a new copy of a key made a call before it joined its party.
- [363](bug-363-two-parties-held-one-order.md): two parties held one order.
- [364](bug-364-a-retry-beside-another-keys-orders.md): a retry beside another key's orders paid again.
- [365](bug-365-an-unbond-of-an-older-stake.md): `kestrel unbond` succeeded and left a stake.
- [366](bug-366-an-empty-reference.md): an empty `--reference` was no reference.
- [380](bug-380-a-seat-that-was-heard-and-had-no-parts.md): a seat was heard through a follower that had no parts to give it, and a lie was paid.
- [381](bug-381-a-follower-that-did-not-know-the-seat.md): a follower that was behind turned away a seat that it did not know.
- [390](bug-390-a-lie-took-the-seat-and-the-alarm.md): a validator whose seat a lie had taken raised no alarm, and said that it agreed. What is left is a limit.
- [391](bug-391-half-a-cure-for-a-lost-seat.md): the cure for a lost seat cleared the alert, and left the validator shut out.
- [420](bug-420-a-wait-that-gave-up-early.md): a wait of the outside check gave up early.
- [421](bug-421-paid-rekeys-set-the-rate.md): paid rekeys set the going rate.
- [422](bug-422-all-agreed-on-the-old-key.md): `kestrel generations` succeeded while all agreed on the old key.
- [423](bug-423-a-forgotten-consent.md): a forgotten consent excused a second restore.
- [424](bug-424-a-restore-brings-back-a-playing-key.md): the runbook did not say that a restore brings back a playing key.
- [425](bug-425-a-payment-hid-the-rate.md): a payment hid what was bid for room in the inbox.
- [426](bug-426-rounds-shorter-than-the-round-trip.md): a chain could have rounds that were shorter than the promised round trip. What is left is a limit of trials.
- [427](bug-427-the-same-lie-after-a-restore.md): a cleared alarm excused the same lie after a restore.
- [428](bug-428-two-wordings-of-one-refusal.md): one refusal had two wordings.
- [429](bug-429-a-refill-passed-for-pruning.md): a refill that was cut short passed for pruning.
- [400](bug-400-damage-passed-for-pruning.md): a damaged block passed for a pruned one, and took all older history with it.
- [401](bug-401-a-restart-forgot-what-was-forgone.md): a restart forgot what had been forgone, and waited for a dead peer.
- [402](bug-402-an-upgrade-with-no-note-of-the-floor.md): an upgrade that made the retention longer left all five replicas lost.
- [403](bug-403-lists-ended-at-the-shortest-floor.md): feeds and lists ended at the floor of whichever replica was asked.
- [410](bug-410-two-names-for-the-data-directory.md): under systemd, `kestrel found` looked for blocks in the wrong directory.
- [440](bug-440-anew-left-its-order-to-an-older-command.md): payments with `--anew` were swallowed while a new copy of the key looked for its orders.
- [441](bug-441-a-replaced-word-left-no-record.md): a word from `kestrel init` that `kestrel found` replaced could still found the chain.
- [442](bug-442-two-directories-of-one-key-overlapped.md): equal commands that overlapped paid twice if their key had two directories.
- [443](bug-443-jobs-that-had-yet-to-place-a-signpost.md): two jobs that each unpacked the key overlapped, and both paid.
- [444](bug-444-an-order-left-in-a-directory-that-was-deleted.md): an order that was left for another job was deleted with its directory, and its payment was refused from then on.
- [445](bug-445-a-trace-in-another-home.md): a command left its trace behind when one with another home deleted their order.
- [446](bug-446-references-that-are-not-utf-8.md): two references that were not UTF-8 counted as one.
- [411](bug-411-a-gate-that-needed-the-leaders-link.md): a replica that could not reach the leader never passed its gate.
- [430](bug-430-a-follower-behind-its-gate-relayed-nobody.md): a follower behind its gate relayed no seat, and the ticks went on.
- [431](bug-431-a-high-disk-kept-its-own-seats.md): a follower whose disk was from before an accepted loss turned away new seats.
- [460](bug-460-a-cut-file-passed-for-pruning.md): with no index, a file of blocks that was cut short still passed for pruning.
- [470](bug-470-an-order-that-expired-in-earnest.md): a test's order expired in earnest.
- [471](bug-471-the-messages-of-a-lost-chain.md): a follower gave a seat the messages of a lost chain.
- [472](bug-472-a-follower-that-reached-only-its-leader.md): a restarted follower that reached only its leader relayed no seat.
- [473](bug-473-nobody-judged-a-detours-first-leg.md): nobody judged the first leg of a detour.
- [474](bug-474-a-backup-noted-its-sources-floor.md): in a backup of a replica that prunes, damage passed for pruning.
- [475](bug-475-a-state-that-could-not-be-read.md): a replica that could not read its state called itself whole.
- [476](bug-476-a-peer-that-could-not-read.md): blocks that a peer could not read just then passed for pruned.
- [477](bug-477-a-follower-that-nobody-told.md): a follower that nobody told of its leader relayed no seat.
- [478](bug-478-a-leader-that-could-not-store-its-state.md): a leader that could not store its state again kept the lead.
- [479](bug-479-two-old-disks-waited-for-each-other.md): two old disks waited for each other.
- [480](bug-480-a-lost-order-took-its-trace-along.md): jobs that overlapped both paid, if a third had deleted the first one's order.
- [481](bug-481-a-refusal-that-nothing-records.md): the retry of a command that was refused for a copy's order paid again.
- [482](bug-482-anew-bequeaths-nothing.md): a job with `--anew` that deletes its directory could leave its payment refused.
- [490](bug-490-an-order-kept-for-another-chain.md): an order that is kept for a command on another chain passes for the next payment.
- [491](bug-491-anew-and-a-second-directory.md): a plain command in another directory paid beside one with `--anew`.
- [492](bug-492-two-heirs-of-one-order.md): two jobs with `--anew` could inherit one order.
- [493](bug-493-a-lost-order-and-two-homes.md): an order that was deleted under two commands left a trace in one of their homes.
- [494](bug-494-an-order-kept-for-a-command-that-was-exiting.md): an order was kept for a command that was exiting, and passed for the next payment.
- [495](bug-495-old-messages-that-were-kept-by-asking.md): a seat that kept asking kept a lost chain's old messages in service.
- [505](bug-505-a-seat-refused-a-leader-in-silence.md): a validator refused a leader whose key had been replaced, told nobody, and lost the game.
- [510](bug-510-the-rate-missed-a-crowd-at-the-inbox.md): the rate was 0 while a crowd waited for the inbox.
- [511](bug-511-a-payment-kept-its-tip-for-an-account.md): a payment that could afford the rate bid nothing.
- [512](bug-512-two-tabs-left-the-page-dead.md): two tabs and a hung provider left the wallet's page dead.
- [513](bug-513-room-that-the-blocks-do-not-show.md): the rate misses a wait for room that the last blocks do not show.
- [514](bug-514-an-expired-order-vanished.md): the page dropped an order as it expired.
- [515](bug-515-one-tip-set-the-rate.md): one transfer that beat nobody set the rate for every move.
- [516](bug-516-a-backup-missed-blocks-that-were-given-up.md): a backup missed blocks that had been given up.
- [517](bug-517-a-sound-backup-of-a-lost-history.md): a sound backup of a lost history passed for damaged.
- [520](bug-520-no-way-to-give-up-an-unpruned-block.md): the runbook's way to give up a block did nothing if no replica had pruned it.
- [521](bug-521-the-same-lie-won-unseen.md): a cleared alarm excused the same lie, if that won again while the validator was away.
- [525](bug-525-a-restore-forgot-the-roster.md): a restore forgot which keys had been replaced.
- [530](bug-530-the-refused-command-began-first.md): the retry of a refused command paid again, if that command had begun first.
- [531](bug-531-a-retry-that-named-the-directory.md): a retry with `--orders-dir` left the order, which passed for the next payment.
- [532](bug-532-a-named-directory-heeded-no-claim.md): a command with `--orders-dir` deleted an order that a refused one needed.
- [533](bug-533-two-commands-refused-each-other.md): two commands refused each other, and both retries paid.
- [534](bug-534-a-named-directory-that-had-gone.md): a retry that named a directory which had gone paid again.
- [535](bug-535-tests-shared-an-authority.md): tests shared an authority, and one stopped another's replica.
- [536](bug-536-a-host-was-dearer-than-itself.md): a swamped public port turned away the only host that was calling.
- [537](bug-537-a-peak-between-two-samples.md): `upkeep` sampled the disks too seldom to see their peaks.
- [565](bug-565-a-detour-through-a-former-leader.md): a follower could take no detour through its former leader, and a lie won.
- [570](bug-570-two-chains-with-one-id.md): two runs of `init` with the same keys founded chains that took each other's orders.
- [560](bug-560-a-watcher-gave-up-while-the-keeper-was-away.md): a watcher gave up the epochs that it had missed while the replica that kept them was restarting.
- [561](bug-561-a-new-playing-key-and-no-owner.md): the runbook's change of playing key shut out a validator whose key owned its seat.
- [562](bug-562-a-moved-replica-and-the-seat-ports.md): the runbook's move of a replica left out the validators' `seat_ports`.
- [563](bug-563-a-long-outage-of-a-keeper-without-the-first-block.md): a watcher gave up missed epochs after a long outage of a keeper that lacked the first block.
- [545](bug-545-a-made-up-epoch-replaced-the-claim.md): an epoch that an old key made up replaced a validator's last claim, and hid a true alarm.
- [546](bug-546-a-damaged-file-of-verdicts-stayed-so.md): a watcher never worked out again the verdicts of a damaged file.
- [547](bug-547-a-slowed-first-leg.md): nobody notices that a detour's first leg is slowed.
- [548](bug-548-a-catch-up-that-grows-with-the-absence.md): a watcher's or a provider's catch-up grows with its absence. It is a limit.
- [550](bug-550-a-lender-pays-twice.md): a borrower's seat still gets less than its share, if lenders are few or far.
- [551](bug-551-a-buffer-for-each-loan.md): each open loan kept half a megabyte.
- [555](bug-555-advice-to-name-another-directory.md): a retry that named another directory, as an error advised, paid again.
- [556](bug-556-a-reference-in-two-directories.md): one reference made a move for each directory that was named.
- [557](bug-557-an-heir-and-a-named-retry.md): an heir deleted the order that a retry with `--orders-dir` needed.
- [558](bug-558-a-plain-retry-of-a-named-order.md): an order in a directory that was named did not refuse a plain retry.
- [559](bug-559-two-homes-and-two-directories.md): commands that share neither a home nor a directory pay twice.
- [566](bug-566-a-leader-that-could-not-read-an-inbox.md): a leader that could not read an epoch's messages kept the lead, and a lie won.
- [567](bug-567-a-leader-that-could-not-store-an-upload.md): a leader that could not store a new state kept the lead, and no epoch closed.
- [575](bug-575-an-order-kept-for-one-that-had-its-own.md): an order was kept for a command that had its own, and swallowed the next payment.
- [576](bug-576-two-failed-orders-refused-each-other.md): failed orders in two directories refused each other for ever.
- [577](bug-577-killed-between-the-trace-and-the-order.md): a job that is killed between deleting its trace and its order pays again in another directory.
- [578](bug-578-a-trace-without-its-text.md): a command read another's trace before its text was written, and was refused.
- [579](bug-579-a-call-waits-for-two-questions.md): with distant replicas and quick blocks, a watcher failed many calls.
- [571](bug-571-a-leader-that-can-call-no-peer.md): a leader that has lost the recorded state, and can call no peer, cannot give it, and a lie won.
- [572](bug-572-a-leader-that-read-an-inbox-slowly.md): a leader that read an epoch's messages slowly kept the lead, and a lie won.
- [573](bug-573-a-disk-that-gave-no-part-back.md): a leader whose disk took every part and gave none back kept the lead, and a lie won.
- [574](bug-574-a-leader-that-gives-parts-slowly.md): a leader that gives every part slowly keeps the lead.
- [605](bug-605-a-stale-answer-made-an-overdraft.md): a fast exit was called an overdraft on a stale answer.
- [607](bug-607-a-bond-bid-nothing.md): a bond that came from unbonding bid nothing.
- [611](bug-611-calls-that-could-never-succeed.md): calls that could never succeed were made for ever.
- [608](bug-608-a-tilde-in-the-settings.md): a `~` in the settings named two directories.
- [612](bug-612-an-expired-certificate.md): an expired certificate was served in silence.
- [613](bug-613-a-byte-order-mark.md): files with a byte order mark were refused without the cause.
- [670](bug-670-ticks-stop-beside-four-sound-replicas.md): ticks stop beside four sound replicas.
- [640](bug-640-an-empty-path.md): an empty path meant the working directory.
- [740](bug-740-a-calls-steps-counted-twice.md): a call's steps were counted twice.
- [741](bug-741-a-reset-connection-starved-the-other.md): a connection that kept being reset starved the sound one.
- [742](bug-742-a-replayed-consent-held-the-gates.md): a replayed consent held up a recovery.
- [743](bug-743-a-key-without-its-record.md): a key without its record founded the chain again.
- [744](bug-744-unpaid-bids-set-everybodys-tip.md): bids that were never paid set everybody's tip.
- [746](bug-746-loopback-waived-the-beacon.md): a seats' port on loopback waived the beacon.
- [745](bug-745-seats-were-offered-deleted-epochs.md): seats were offered epochs that had been deleted.
- [614](bug-614-small-slips-of-the-command.md): ignored flags of a devnet, blocks too large for a drill, and `kestrel help`.
- [601](bug-601-two-commands-one-payment.md): two equal commands both exited 0 for one payment.
- [600](bug-600-a-stopped-guest-kept-a-deposit.md): a guest that stopped kept every later deposit of its epoch.
- [602](bug-602-a-feed-that-did-not-add-up.md): a feed did not add up when calls moved money, and a restart gave an older epoch's verdicts (650).
- [760](bug-760-a-skipped-record-made-money.md): a guest that skipped one deposit's record had the next both credited and refunded.
- [761](bug-761-a-cent-hid-the-lost-deposits.md): a lost cent hid every later lost deposit, and three more slips about deposits (762 to 764).
- [765](bug-765-a-full-page-was-too-long.md): the TypeScript client could not read a full page of a custom guest's feed.
- [800](bug-800-copies-deposed-a-leader.md): liars' copies could depose a leader.
- [801](bug-801-an-honest-move-behind-copies.md): an honest move waited behind copies or claims while the clocks ran (also 802).
- [803](bug-803-a-move-that-one-replica-kept.md): a move that only one replica kept was lost for the term.
- [804](bug-804-blocks-without-bbr.md): blocks crossed long links without BBR, and leaders handed over in turn.
- [830](bug-830-a-vacated-seat-was-asked-for-a-move.md): a seat that had been given up could be asked for a move.
- [831](bug-831-no-money-moved.md): a guest stopped half-way, and the verdict said that no money had moved.
- [832](bug-832-stale-verdicts-outlived-their-bug.md): verdicts that bug 650 had stored were still given out.
- [833](bug-833-a-slow-disk-kept-the-ports-shut.md): a replica that was reading its states kept its ports shut.
- [860](bug-860-repeats-were-worked-out-again.md): a validator worked out a repeated question again, on each of five ways.
- [840](bug-840-withdraw-all-reported-another-payment.md): `withdraw all` on an empty account reported an earlier payment as its own.
- [841](bug-841-a-row-that-was-only-seen.md): a machine that had found a row saved paid it again after the retention.
- [842](bug-842-two-memories-of-one-payment.md): a row and a named withdrawal did not know of each other.
- [843](bug-843-payments-taken-for-a-title.md): payments above a header were dropped as a title.
- [844](bug-844-a-formula-after-a-semicolon.md): a formula could follow a semicolon in the results.
- [845](bug-845-a-receipt-outlived-a-restore.md): a receipt of an earlier era held against a recent one.
- [630](bug-630-a-link-came-before-its-directory.md): a link to the orders came before their directory.
- [603](bug-603-a-stolen-withdrawal-was-called-paid.md): a stolen withdrawal was called paid, and alarms went unseen.
- [604](bug-604-the-validator-was-blamed.md): the validator was blamed for stopped ticks, and broken promises were repeated.
- [606](bug-606-results-unseen-and-fees-unshown.md): a move showed no result, and a free withdrawal was charged.
- [609](bug-609-a-newer-library-raised-the-format.md): a newer library would raise the stores' format.
- [610](bug-610-a-proxy-held-the-blocks-back.md): a proxy held the blocks back, and the watcher said that it was ready.
- [615](bug-615-keys-and-dead-buttons.md): the wallet took an id for a key, and its button was dead for no stated reason.
- [616](bug-616-the-explorer-misled.md): the explorer misled in four small ways.
- [722](bug-722-an-order-from-before-a-restore.md): a payment that a restore had lost could not be made again.
- [723](bug-723-a-replacement-outlived-what-it-replaced.md): after a restore, one reference paid twice. It also tells of 725.
- [724](bug-724-follow-was-turned-away-for-ever.md): `Follow` tried for ever behind a gateway that refused it.
- [726](bug-726-a-forger-dates-a-retry-far-ahead.md): a forger of answers has a retry signed for a date when its reference is forgotten.
- [820](bug-820-a-shorter-memory-paid-a-retry.md): a shorter memory let a retry pay again.
- [821](bug-821-a-new-record-founded-the-chain-again.md): a record that was begun late founded the chain again.
- [700](bug-700-pruned-just-after-an-outage.md): just after an outage, a payment was told that its reference was pruned.
- [701](bug-701-the-links-fill-a-thin-link.md): the links keep a wiped replica out, behind a thin link.
- [1160](bug-1160-a-watcher-that-had-found-a-lie-said-it-was-checking.md): a watcher that had found a lie said that it was still checking.
- [1320](bug-1320-a-start-passed-for-a-jam.md): each start counted a jam, and a slow peer could stop the clock for seconds.
- [1380](bug-1380-a-cent-held-back-an-exodus.md): a tip of one cent held back an exodus.
- [1381](bug-1381-a-validator-waited-for-memory-that-could-not-come.md): a validator waited for memory that could not come.
- [1382](bug-1382-one-host-kept-the-parking.md): one host could keep the whole parking.
- [1364](bug-1364-a-receipt-outlives-old-images.md): a receipt outlived a restore from images of the disks.
- [1420](bug-1420-one-payment-failed-a-batch.md): on short disks, one payment failed a gateway's whole batch.
- [1421](bug-1421-a-stalled-index-hid-the-health.md): an index that could not be written hid the replica's health.
- [1422](bug-1422-the-reserve-was-too-small-to-work-in.md): the disks' reserve for games was too small to work in.
- [1383](bug-1383-full-blocks-outlast-the-commit.md): users' full blocks outlasted the commit that the bound allows.
- [1400](bug-1400-a-stopped-load-looked-like-a-loss.md): a stopped load's record looked like lost moves.
- [1401](bug-1401-the-steady-rate-was-a-burst.md): the steady rate lasted for 158 s.
- [1402](bug-1402-a-crowd-was-turned-away-by-idle-machines.md): half-idle replicas turned a crowd away.
- [1403](bug-1403-a-dead-replicas-share-fell-on-one.md): a dead replica's whole share fell on its neighbour.
- [1404](bug-1404-a-lost-reset-cost-fifteen-seconds.md): a caller whose reset was lost waited for 15 s.
- [1140](bug-1140-short-bursts-kept-the-probes-down.md): short bursts kept the probes backed off, and the clock stopped. It also tells of 1141.
- [710](bug-710-a-promise-while-no-epoch-could-close.md): a time was promised while no epoch could close.
- [680](bug-680-rested-peers-stopped-the-ticks.md): with `hearing`, rested peers stopped the ticks after a death.
- [681](bug-681-five-seconds-between-blocks.md): five seconds between two blocks, on slow disks.
- [711](bug-711-a-copy-that-was-only-in-memory.md): a replica vouched for a copy that was only in memory.
- [790](bug-790-a-payout-outbid-itself.md): a payout that waited for the inbox raised its own tips to the limit.
- [850](bug-850-high-bits-made-an-epoch-late.md): an hourly chain refused an epoch with high bits for another reason.
- [851](bug-851-epochs-outran-the-ticks.md): after a stretch with no ticks, no epoch could close for a window.
- [852](bug-852-closes-outran-the-claims.md): valid constants let epochs close faster than they were claimed.
- [1040](bug-1040-the-first-record-took-the-first-state.md): the first record took the first state away.
- [1041](bug-1041-a-validator-waited-for-a-state-that-had-gone.md): a validator waited a window for a state that had gone.
- [1042](bug-1042-a-restore-that-the-leader-was-not-told-of.md): a restore that the leader was not told of.
- [1043](bug-1043-a-replica-behind-had-no-terms.md): a replica that was behind had no amended terms.
- [1060](bug-1060-a-starting-validator-denied-a-trial.md): a starting validator said that a trial was none.
- [1061](bug-1061-a-start-shortens-the-stated-memory.md): a replica that has just started understates how long references are remembered.
- [880](bug-880-a-late-firewall-went-unseen.md): a firewall that was loaded late went unseen.
- [1100](bug-1100-a-provider-bought-at-the-switch.md): a provider bought again just as an unapproved guest took over.
- [1101](bug-1101-new-seats-in-an-old-game.md): an amendment let more seats into a game that was open.
- [1102](bug-1102-a-shorter-window-let-a-state-go.md): a shorter window took a state away from the old games.
- [1103](bug-1103-the-forecast-at-a-switch.md): a withdrawal in the first epoch of new terms was told "seconds".
- [1104](bug-1104-an-agreement-overflowed-the-log.md): an agreement could make a block too long for the log.
- [1105](bug-1105-only-the-command-checked-timing.md): only the command refused unsafe timing.
- [1106](bug-1106-a-proposal-was-read-loosely.md): a proposal's file was read loosely.
- [1107](bug-1107-terms-filled-memory.md): terms could fill a validator's memory.
- [1120](bug-1120-the-explorer-knew-one-game.md): the explorer knew only the oldest game.
- [1121](bug-1121-a-refill-was-counted-twice.md): a refill for fees was counted twice.
- [1122](bug-1122-a-payout-dropped-its-tags.md): a payout dropped its tags.
- [1123](bug-1123-balance-receipts-took-every-core.md): one host's receipts for balances took every core.
- [1124](bug-1124-forecasts-beside-an-absent-seat.md): forecasts beside an absent seat.
- [1125](bug-1125-the-checker-called-an-opening-a-wrong-sale.md): the checker called an opening a wrong sale.
- [900](bug-900-a-wait-for-each-missed-epoch.md): a watcher waited for failing replicas anew in each epoch that it had missed.
- [1020](bug-1020-receipts-refused-a-crowd.md): a client with many expired orders never finished.
- [1050](bug-1050-a-record-cost-a-download.md): a record cost a validator its download.
- [1051](bug-1051-each-epoch-decoded-its-own-code.md): each epoch decoded its own code.
- [1052](bug-1052-a-thiefs-guest-fills-the-memory.md): a thief's guest fills a validator's memory.
- [1053](bug-1053-a-replica-behind-had-no-announced-terms.md): a replica that was behind had no announced terms.
- [1080](bug-1080-a-roll-could-follow-an-amendment.md): a roll could follow an amendment.
- [1081](bug-1081-most-wires-could-not-grow.md): most wires could not grow.
- [1082](bug-1082-a-watcher-gave-no-notice-that-it-was-too-old.md): a watcher gave no notice that it was too old.
- [1280](bug-1280-a-worklist-lost-the-new-guest.md): a worklist lost the new guest.
- [1480](bug-1480-a-mark-changed-old-rules.md): a liar's mark changed the rules of stored chains.
- [1481](bug-1481-a-crash-in-translated-code.md): a crash in translated code came back after each restart.
- [1482](bug-1482-a-guest-that-outlasts-the-clocks.md): a guest could outlast the honest validator's clocks.
- [1800](bug-1800-a-devnet-waited-for-silent-seats.md): a devnet waited for silent seats.
- [1360](bug-1360-a-row-saved-again-after-a-restore.md): a row that was saved again after a restore was paid twice.
- [1361](bug-1361-withdraw-all-and-another-tag.md): `withdraw all` still reported another payment as its own.
- [1362](bug-1362-a-file-of-results-paid-again.md): a file of results paid a row again.
- [1363](bug-1363-a-payment-inside-a-cell.md): a payment between two quotation marks was dropped.
- [1365](bug-1365-half-a-record.md): half a record was called accepted, and the feed lost the debit.
- [1366](bug-1366-a-switch-stopped-withdrawals.md): a switch of terms stopped withdrawals for a window, with no liar.
- [1440](bug-1440-a-forecast-that-a-fault-overtakes.md): the outside check blamed a forecast for a later fault.
- [1441](bug-1441-in-doubt-half-a-lifetime-early.md): a command was in doubt half a lifetime early.
- [1460](bug-1460-copies-of-an-append-filled-a-thin-link.md): copies of one append filled a thin link.
- [1500](bug-1500-tests-filled-the-lobbies-too-soon.md): tests filled the lobbies too soon.
- [1501](bug-1501-starved-counts-slow-liars.md): `starved` counts the time that its own liars take (open).
- [1520](bug-1520-a-fresh-start-led-back-to-the-liar.md): a fresh start led back to the replica that had lied.
- [1521](bug-1521-an-incomplete-record-passed.md): the outside check passed an incomplete record.
- [1502](bug-1502-a-disk-without-a-size-counted-as-full.md): a disk without a size counted as full.
- [1503](bug-1503-a-test-let-the-inboxes-through.md): a test let the inboxes through.
- [1720](bug-1720-a-waiting-row-was-called-refused.md): a row that was waiting to be paid was called refused.
- [1721](bug-1721-an-index-vouched-for-a-lost-payment.md): an index vouched for a payment that a restore had lost.
- [1640](bug-1640-the-watch-on-the-clock-starved-the-search.md): the watch on the simulated clock starved the search.
- [1641](bug-1641-a-time-limit-hid-a-planted-bug.md): a time limit hid a planted bug.
- [1722](bug-1722-a-missing-block-fails-a-batch.md): one envelope that needs a missing block fails its batch.
- [1700](bug-1700-liars-who-joined-lost-the-true-game.md): liars who joined a chain lost the true game.
- [1600](bug-1600-crash-had-too-few-games.md): `crash` no longer had 500 games running.
- [1601](bug-1601-a-reference-in-another-unicode-form.md): a row saved again in another Unicode form was a new payment.
- [1820](bug-1820-a-hostile-provider-kept-a-drill-going.md): a hostile provider kept a continuous drill going for ever.
- [1821](bug-1821-a-higher-bond-unseated-a-drill.md): an amendment that raised the bond left a drill with no validator.
- [1822](bug-1822-late-seats-never-joined.md): seats that were to join or leave after the load never did.
- [1823](bug-1823-a-drills-providers-approved-no-guest.md): a drill's providers stopped buying at a new guest.
- [1840](bug-1840-full-disks-kept-a-seat-short.md): full disks kept a seat short of a higher bond.
- [1841](bug-1841-a-notice-runs-on-full-disks.md): a notice runs on while full disks refuse every withdrawal.
- [1842](bug-1842-a-timed-guest-could-fill-its-memory.md): a timed guest could fill its memory.
- [1843](bug-1843-an-amendment-assumed-five-replicas.md): an amendment assumed five replicas.
- [1844](bug-1844-one-call-held-up-a-bounded-guest.md): one call held up every call of a bounded guest.
- [1860](bug-1860-a-late-return-with-over-a-lane.md): a validator that returns just before a block, owing over a lane, takes a tick more.
- [1880](bug-1880-two-survivors-split-the-vote.md): two survivors that stood in one tick split the vote.
- [1602](bug-1602-stuffing-fills-too-few-blocks.md): `stuffing` fills too few blocks.
- [2000](bug-2000-a-guest-inherited-planted-scratch.md): a new guest inherited scratch that strangers had written.
- [2001](bug-2001-a-restart-forgot-the-shortfall.md): a restart forgot that the escrow was short.
- [2002](bug-2002-a-won-lie-raised-no-alarm.md): a lie won, and the returning validator raised no alarm.
- [2003](bug-2003-a-founding-that-was-not-recorded.md): `found` exited 0 without recording the founding.
- [2004](bug-2004-the-runbooks-copy-founds-again.md): the copy that the runbook asked for could found the chain again.
- [2005](bug-2005-no-time-to-recover.md): a real chain could leave its validator no time to recover.
- [2006](bug-2006-ready-without-a-bond.md): a seat with no bond said that it was ready.
- [2007](bug-2007-not-known-was-all-is-well.md): "not known" counted as "all is well".
- [2008](bug-2008-join-copied-a-private-key.md): `join watcher --ca` copied a private key.
- [2009](bug-2009-a-second-amendment-dropped-the-first.md): a second amendment silently dropped the first.
- [2010](bug-2010-new-terms-while-the-escrow-was-short.md): new terms took effect while the escrow was short.
- [2011](bug-2011-a-fee-that-was-not-shown.md): a move paid a fee that its signer was never shown.
- [2012](bug-2012-a-public-id-in-a-key-file.md): the wallet page took a public id for a key, with no question.
- [2013](bug-2013-old-images-with-no-flag.md): after old images were put back with no flag, a stolen key could agree at once.
- [2014](bug-2014-a-round-before-the-seats-can-call.md): a restarted replica counts a round before the seats can have dialled it.
- [2015](bug-2015-a-restore-forgot-a-cancellation.md): a restore forgot a cancellation.
- [2020](bug-2020-a-height-was-taken-for-a-history.md): after a restore, feeds skipped new deposits.
- [2021](bug-2021-what-a-client-kept-outlived-its-history.md): what a client kept outlived its history.
- [2022](bug-2022-a-payout-pays-a-thousandfold.md): a payout pays a thousand times the sum.
- [2023](bug-2023-a-payout-pays-part-of-an-amount.md): a payout pays the first part of an amount.
- [2024](bug-2024-a-payout-pays-comments.md): a payout pays rows that are commented out.
- [2025](bug-2025-a-payout-drops-tags.md): a payout drops a column of tags.
- [2026](bug-2026-a-rejected-move-exited-0.md): a rejected move exited 0.
- [2027](bug-2027-settling-erased-tagged-deposits.md): the example exchange erased a customer's deposits.
- [2028](bug-2028-sweeps-and-repayments-were-credited.md): sweeps and repayments were credited as deposits.
- [2029](bug-2029-a-replaced-name-was-paid-again.md): a replaced name was paid again.
- [2030](bug-2030-kept-files-did-not-stop-a-second-payment.md): kept files did not stop a second payment.
- [2031](bug-2031-two-unicode-forms-were-two-payments.md): two Unicode forms of a name were two payments.
- [2032](bug-2032-two-tabs-paid-twice.md): two tabs of the wallet page paid twice.
- [2033](bug-2033-forgetting-a-key-put-off-its-moves.md): forgetting a key put off its moves, and later sent them unasked.
- [2034](bug-2034-false-figures-on-the-pages.md): false figures and sentences on the pages.
- [2035](bug-2035-verdicts-that-no-message-stored.md): watchers gave verdicts that the message had not earned.
- [2036](bug-2036-reference-taken-was-not-final.md): `reference_taken` was not final.
- [2037](bug-2037-libraries-could-not-check-a-receipts-era.md): the libraries could not check a receipt's era.
- [2038](bug-2038-withdraw-all-took-a-rejected-sum.md): `withdraw all --anew` took a rejected sum.
- [2039](bug-2039-empty-and-odd-arguments.md): empty and odd arguments were read as something else.
- [2040](bug-2040-a-rerun-erased-a-payouts-results.md): a rerun erased a payout's results.
- [2041](bug-2041-ok-twice.md): a saved order was answered `ok` again.
- [2042](bug-2042-a-feed-cut-short-in-silence.md): a feed left out a payment, and exited 0.
- [2043](bug-2043-stale-book-and-low-memory.md): `Status` gave too low a `reference_blocks`, and `Book` a lost balance.
- [2050](bug-2050-the-work-list-outgrew-a-link.md): the work list outgrew a link.
- [2051](bug-2051-void-rounds-stop-payouts.md): with both beacons down, nothing is paid.
- [2052](bug-2052-a-call-for-a-receipt-hung.md): calls for receipts hung, until a replica gave none.
- [2053](bug-2053-old-blocks-stopped-payments.md): one replica's old blocks stopped every payment.
- [2054](bug-2054-safe-to-stop-ignores-ticks.md): `safe-to-stop` lets a bad setting reach all five replicas.
- [2055](bug-2055-a-stopped-clock-is-not-told.md): users are promised a time while the clock is stopped.
- [2056](bug-2056-a-feed-waited-for-ever.md): `followFeed` waited for ever on errors that cannot pass.
- [2057](bug-2057-a-large-batch-was-sent-for-ever.md): a large batch was sent for ever.
- [2058](bug-2058-a-stalled-answer-in-node.md): in Node, an answer that stalled could not be ended.
- [2059](bug-2059-calls-and-payments-that-could-not-end.md): calls behind a portal, and payments after a long restore, could not end.
- [2060](bug-2060-a-growth-that-was-called-off.md): a growth that was called off blocked new keys, and ended receipts.
- [2061](bug-2061-many-changes-stopped-every-feed.md): one epoch with many changes stopped every feed.
- [2062](bug-2062-calls-kept-out-others.md): calls kept out other calls, and withdrawals.
- [2063](bug-2063-logs-that-could-not-be-mended.md): a replica could not mend a flipped marker, or a log on its own disk.
- [2064](bug-2064-what-grew-without-a-bound.md): an alarm's file and a validator's memory had no bound.
- [2065](bug-2065-commits-outlast-the-bound.md): commits outlasted what the bound allowed.
- [2066](bug-2066-any-amendment-can-cost-two-disputes.md): any amendment can cost two disputes.
- [2067](bug-2067-full-blocks-outgrow-the-advised-disk.md): full blocks outgrow the advised disk.
- [2068](bug-2068-an-order-expired-in-the-queue.md): a withdrawal's order expired in the queue.
- [2070](bug-2070-going-back-did-not-stop.md): going back too late did not stop the older release.
- [2071](bug-2071-moved-replicas-announced-dead-addresses.md): moved replicas announced their dead addresses.
- [2072](bug-2072-the-ledger-restarted-a-wait.md): the ledger restarted a stake's wait.
- [2073](bug-2073-a-free-account-could-not-be-opened.md): a free account could not be opened.
- [2074](bug-2074-a-payout-to-one-newcomer-was-partly-refused.md): a payout to one new recipient was partly refused.
- [2075](bug-2075-pruning-was-called-a-gap.md): plain pruning was called a gap.
- [2076](bug-2076-a-trailing-slash.md): `join --out /a/path/` failed, and blocked its retry.
- [2077](bug-2077-rot-in-a-backup-went-unseen.md): by default, rot in a backup went unseen.
- [2078](bug-2078-promises-were-dropped.md): promises were dropped from the documents, and pages contradicted each other.
- [2079](bug-2079-a-cleared-alarm-came-back.md): a cleared alarm came back, and daemons took only 1 KiB.
- [2080](bug-2080-a-holdout-keeps-a-bond-staked.md): a holdout keeps an honest bond staked.
- [2090](bug-2090-the-outside-check-demanded-blocks-that-it-had-destroyed.md): the outside check demanded blocks that it had destroyed.
- [2091](bug-2091-a-right-refusal-of-a-page-broke-p15.md): a right refusal of a page broke P15.
- [2100](bug-2100-a-payout-guesses-its-columns.md): a payout pays an invoice's number, or another currency's sum.
- [2101](bug-2101-data-forged-a-sender.md): a call's data forged a sender.
- [2102](bug-2102-a-lower-bond-disarmed-a-seat.md): a lower bond disarmed a seat.
- [2103](bug-2103-a-shorter-window-stopped-closes.md): a shorter window stopped all closes.
- [2104](bug-2104-pruning-stopped-a-watchers-feeds.md): pruning stopped a watcher's feeds.
- [2105](bug-2105-lost-places-outlast-a-stolen-key.md): lost places outlast a stolen key.
- [2106](bug-2106-a-new-leader-wakes-dormant-seats.md): a new leader wakes every dormant seat.
- [2107](bug-2107-results-went-with-their-guest.md): results were lost with their guest.
- [2108](bug-2108-closes-wait-for-records-with-no-pipeline.md): with no pipeline, closes can wait for a record.
- [2109](bug-2109-a-seat-outlasts-its-stake.md): a seat outlasts the return of its stake.
- [2120](bug-2120-ready-with-a-checked-epoch-on-trust.md): a watcher was ready, and named a checked epoch as trusted.
- [2130](bug-2130-one-bad-request-stopped-the-exchange.md): one mistyped address stopped the example exchange.
- [2141](bug-2141-commands-shared-one-refill.md): commands at once shared one refill.
- [2150](bug-2150-a-refused-move-made-after-all.md): the page repeated a refused move that was made after all.
- [2170](bug-2170-going-back-lost-the-recorded-state.md): going back lost the recorded state.
- [2171](bug-2171-unreadable-blocks-counted-as-mended.md): blocks that could not be read counted as mended.
- [2172](bug-2172-new-keys-erased-an-alarm.md): new keys for the replicas erased a validator's alarm.
- [2173](bug-2173-safe-to-stop-ignores-full-disks.md): `safe-to-stop` approves a stop that leaves no majority with room.
- [2174](bug-2174-a-lost-historys-file-hid-verdicts.md): a lost history's file hid verdicts.
- [2175](bug-2175-recover-without-the-state.md): `recover` went on from a copy without the recorded state.
- [2176](bug-2176-no-expired-receipt-with-mixed-retentions.md): no receipt for an expired order, with mixed retentions.
- [2177](bug-2177-an-unwritable-index-spun.md): an index that could not be written made a replica spin.
- [2178](bug-2178-a-hung-disk-at-a-start-keeps-seats-out.md): a disk that hangs at a start keeps the seats' port shut.
- [2190](bug-2190-a-late-watcher-skipped-the-first-custom-guest.md): a late watcher passed over money at the first custom guest.
- [2191](bug-2191-a-running-client-refused-a-restored-ledger.md): a running client refused a restored ledger.
- [2192](bug-2192-a-bond-was-staked-again-after-an-amendment.md): a bond was staked again after an amendment.
- [2193](bug-2193-a-bad-tag-stopped-a-payout-halfway.md): a bad tag passed a payout's check.
- [2194](bug-2194-a-quiet-account-fell-below-the-floor.md): a script that polled a quiet account fell below the floor.
- [2195](bug-2195-a-receipt-replaced-a-key.md): a receipt replaced a key.
- [2200](bug-2200-an-unheard-leader-stayed.md): a leader that nobody heard never handed over.
- [2201](bug-2201-a-thiefs-alarm-was-taken-up.md): the true replicas took up a thief's false alarm.
- [2160](bug-2160-no-illegal-move-was-tried-on-a-continuous-chain.md): no drill tried an illegal move on a continuous chain.
- [2161](bug-2161-an-outage-was-called-a-restore.md): an outage was called a restore.
- [2162](bug-2162-a-founding-was-taken-for-an-outage.md): a founding was taken for an outage.
- [2202](bug-2202-the-exchange-across-restores.md): the example exchange lost a settled credit, and gave back a paid withdrawal.
- [2203](bug-2203-a-pruned-restore-refuses-old-cursors.md): once a restore is pruned, every bare cursor is refused.
- [2210](bug-2210-a-hold-gave-a-guest-data.md): a hold gave data to a guest that was approved without any.
- [2211](bug-2211-an-upgrade-froze-an-application.md): an upgrade froze a working application.
- [2212](bug-2212-a-hold-stopped-a-rolling-upgrade.md): a hold stopped the ledger in a rolling upgrade.
- [2213](bug-2213-watchers-served-cleared-scratch.md): watchers served scratch that had been cleared.
- [2214](bug-2214-traffic-blocked-a-repair.md): traffic in a shortfall blocked the repair.
- [2215](bug-2215-a-notice-ran-while-calls-were-refused.md): a notice ran while an application's users could not leave.
- [2216](bug-2216-an-old-proposal-keeps-anothers-scratch.md): an earlier release's proposal keeps another application's scratch.
- [2217](bug-2217-a-short-budget-blocked-a-repair.md): a short budget blocked a repair.
- [2218](bug-2218-a-call-that-expired-kept-out-others.md): a call that expired before it could fit kept out all others.
- [2219](bug-2219-a-trial-clears-for-an-older-build.md): on a trial, an older build of an application clears its state.
- [2204](bug-2204-an-outage-with-no-beacon.md): after an outage of a majority, nothing is paid while the beacons are down.
- [2230](bug-2230-an-offline-page-renewed-a-withdrawal.md): a page that had been offline signed an expired withdrawal again.
- [2231](bug-2231-a-second-withdrawal-was-not-renewed.md): the page did not renew a withdrawal that waited behind another.
- [2232](bug-2232-the-page-told-of-a-restore-that-never-was.md): the page told of a restore that never was.
- [2233](bug-2233-the-page-remembered-a-lost-account.md): the page remembered an account that a restore had lost.
- [2234](bug-2234-the-page-promised-to-keep-trying.md): the page said that it would keep trying a payment, and gave up.
- [2235](bug-2235-a-payout-reported-results-that-were-no-longer-true.md): a payout reported earlier results that were no longer true.
- [2236](bug-2236-a-payout-repeated-an-older-replacement.md): a payout paid an earlier release's replacement again.
- [2237](bug-2237-a-waiting-command-called-a-lost-move-saved.md): a command that waited through a restore called its lost move saved.
- [2238](bug-2238-a-dead-watcher-slowed-a-payout.md): a watcher that died during a payout cost 5 s for each 16 rows.
- [2239](bug-2239-a-young-file-is-called-forgotten.md): a young file of `3fddd8af` is called older than the ledger's memory.
- [2250](bug-2250-same-lie-after-a-restore.md): a lie that won again after a restore raised no alarm.
- [2251](bug-2251-false-history-with-no-lie.md): a validator reported a false history though nobody lied.
- [2252](bug-2252-older-leader-hid-a-shortfall.md): under an older leader a validator forgot a shortfall.
- [2253](bug-2253-restore-stopped-providers.md): a restore of a pruned chain stopped every provider.
- [2254](bug-2254-fee-raised-an-alarm.md): a transfer no larger than the guest's fee stopped all deposits.
- [2255](bug-2255-trust-up-to-lapsed.md): `trust_up_to` lapsed at each restart while the keeper was away.
- [2256](bug-2256-provider-logged-one-reason.md): a provider did not log why it would not buy.
- [2257](bug-2257-verdicts-of-pruned-epochs.md): a restarted watcher lost the verdicts of pruned epochs.
- [2270](bug-2270-an-undone-verdict-was-given.md): a watcher called an overdraft accepted and confirmed.
- [2271](bug-2271-a-paid-row-was-called-unsent.md): a payout called a paid row `unsent`.
- [2272](bug-2272-the-fee-accounts-own-cent.md): a fee account's own transfer raises the alarm.
- [2321](bug-2321-no-ticks-space-the-closes.md): with no ticks, closes came to be spaced though every seat signed.
- [2340](bug-2340-one-restore-began-two-eras.md): one restore could begin two eras.
- [2341](bug-2341-a-linked-index-left-its-disk.md): a damaged index that was a link left its disk.
- [2342](bug-2342-four-answers-to-can-withdrawals-be-paid.md): four answers to "can withdrawals be paid?".
- [2343](bug-2343-forecasts-followed-the-lie.md): forecasts followed the leading lie.
- [2344](bug-2344-status-hid-full-disks.md): the status promised a payout while the disks refused every withdrawal.
- [2345](bug-2345-withdraw-outlasted-its-timeout.md): `withdraw` outlasted a long timeout.
- [2346](bug-2346-an-arriving-block-passed-for-damage.md): a block that arrived while it was read passed for damage.
- [2347](bug-2347-a-mounted-archive-had-no-reserve.md): an archive on a disk of its own had no reserve.
- [2380](bug-2380-a-lost-cursor-was-called-malformed.md): just after a restore, a lost cursor was called malformed.
- [2381](bug-2381-the-checker-did-not-know-fee-raised.md): the lab's checker did not know `fee_raised`.
- [2382](bug-2382-a-test-called-before-the-lobbies-were-open.md): a test called before the lobbies were open.
- [2361](bug-2361-the-exchange-paid-an-undone-deposit.md): the example exchange paid out a deposit that a restore had undone.
- [2362](bug-2362-changes-kept-their-lost-heights.md): after a restore, a watcher's feed left out an application's payment.
- [2363](bug-2363-an-early-sweep-was-credited.md): the example exchange credited an early sweep.
- [2364](bug-2364-a-feed-blamed-honest-watchers.md): a feed with no cursor blamed honest watchers.
- [2365](bug-2365-a-fresh-payment-was-too-old.md): the wallet page called a fresh payment too old.
- [2366](bug-2366-old-scripts-broke-with-no-step.md): scripts of `3fddd8af` failed, and the changelog had no step.
- [2460](bug-2460-a-power-cut-broke-old-cursors.md): a power cut broke the feeds of older programs.
- [2461](bug-2461-a-guess-accepted-a-lost-cursor.md): a guess accepted a lost cursor.
- [2462](bug-2462-a-returned-transfer-was-accepted.md): a transfer that moved nothing was called accepted.
- [2463](bug-2463-the-good-spare-was-replaced.md): after a restore, a provider replaced its only good spare.
- [2464](bug-2464-older-commands-misread-long-cursors.md): after a restore, older commands misread cursors.
- [2465](bug-2465-a-spares-path-was-freed.md): a spare's path was freed while in use.
- [2500](bug-2500-a-cleared-loss-hid-its-repeat.md): a cleared alarm hid the same loss after a restore.
- [2501](bug-2501-a-replaying-watcher-vouched.md): a watcher that had yet to check the chain vouched for it.
- [2502](bug-2502-a-pool-hides-made-money.md): money that an application holds hides as much that it makes.
- [2503](bug-2503-a-balance-lacked-its-epochs-end.md): a balance lacked what its own block had done at an epoch's end.
- [2466](bug-2466-tests-shared-one-thread.md): the package's tests let one another's orders expire.
- [2360](bug-2360-an-older-watcher-handed-on-a-cursor.md): a feed through an older watcher skipped deposits.
- [2205](bug-2205-a-watcher-missed-a-restore.md): a running watcher missed a restore.
- [2300](bug-2300-a-notice-ran-while-no-call-had-room.md): a notice ran while no call had room.
- [2320](bug-2320-a-false-alarm-after-undone-terms.md): a restore that undid new terms raised a false alarm.
- [2400](bug-2400-a-backing-named-no-terms.md): an honest validator claimed a history of undone terms.
- [2440](bug-2440-a-sold-out-hour-kept-terms-out.md): a sold-out hour kept every amendment out.
- [2441](bug-2441-a-full-guard-stopped-a-repair.md): withdrawals in a shortfall stopped a repair's notice.
- [2442](bug-2442-a-guess-froze-an-application.md): a guess about a guest froze its users' money.
- [2443](bug-2443-the-pool-had-no-room-for-calls.md): a notice ran while the pool took no call.
- [2444](bug-2444-busy-hid-a-shortfall.md): `busy` hid a shortfall.
- [2445](bug-2445-a-new-leader-forgot-a-repair.md): a new leader let messages reach a broken guest.
- [2520](bug-2520-a-thief-followed-a-top-up.md): a thief's messages followed a top-up.
- [2521](bug-2521-a-thief-stalls-a-clearing-repair.md): a thief stalls a repair that clears scratch.
- [2522](bug-2522-a-new-leader-presumed-a-shortfall.md): a new leader presumed a shortfall.
- [2523](bug-2523-a-proposal-waited-for-a-state-that-was-gone.md): `amend propose` waited for a state that was gone.
- [2524](bug-2524-nothing-could-cover-a-shortfall.md): nothing could cover a shortfall while a repair was due.
- [2620](bug-2620-a-queued-move-outlived-its-check.md): a queued call gave data to a guest that takes none.
- [2621](bug-2621-a-guess-withheld-data.md): a guess withheld a right guest's data.
- [2622](bug-2622-a-flood-kept-out-the-cover.md): a flood kept out the deposit that would cover a shortfall.
- [2480](bug-2480-the-relay-took-a-replaced-key.md): the relay took a replaced key.
- [2481](bug-2481-a-stoppage-of-the-open-epoch.md): operators did not hear of an epoch that could not close.
- [2482](bug-2482-an-hourly-ration-broke-the-free-wait.md): an hourly chain's ration broke the wait for a free withdrawal.
- [2483](bug-2483-an-empty-disk-was-rationed.md): an almost empty disk was rationed.
- [2484](bug-2484-a-formatted-disk-was-too-small.md): the advised disk was too small once formatted, and nothing said so.
- [2485](bug-2485-recover-hid-a-lost-older-block.md): `recover` did not mention an older block that every copy lacked.
- [2580](bug-2580-lower-calls-wait-38-blocks.md): a lower call can wait 38 blocks, where 29 were promised.
- [2581](bug-2581-gateways-misses-its-cost.md): `gateways` misses its limits on CPU.
- [2582](bug-2582-upkeep-misses-its-growth.md): `upkeep` can miss its limit on the disk's growth.
- [2583](bug-2583-a-small-exodus-was-saved-late.md): `exodus-small` was saved too slowly.
- [2584](bug-2584-a-test-deleted-a-file-in-mid-read.md): a test deleted a file while a block was being mended in it.
- [2420](bug-2420-a-thief-vouched.md): after old disks were put back, a thief ended the wait and had a lie agreed.
- [2421](bug-2421-a-fresh-key-could-follow-only-eight-epochs.md): a fresh key could follow only eight epochs, and a lie won the ninth.
- [2422](bug-2422-the-same-key-got-a-second-share.md): naming a stolen key again gave it the rest of the quota.
- [2401](bug-2401-one-outage-counted-twice.md): after a power cut, the last replica stopped the ledger for 9 s.
- [2423](bug-2423-the-whole-stake-was-shown-as-dollars.md): an unstake of the whole stake was shown as 184 quadrillion dollars.
- [2424](bug-2424-a-watcher-skipped-replayed-histories.md): a watcher skipped the histories of epochs that a restore had played again.
- [2425](bug-2425-a-late-validator-missed-its-burnt-bond.md): a validator that came back late missed the false history that had burnt its bond.
- [2426](bug-2426-a-thief-named-a-guest-for-each-epoch-again.md): a thief could again name a guest for each pending epoch.
- [2402](bug-2402-a-snapshot-kept-old-replicas-out.md): a new section of the snapshot kept an old replica out.
- [2403](bug-2403-a-replayed-winner-goes-uncompared.md): now and then a replayed epoch's winner went uncompared.
- [2404](bug-2404-an-alarm-names-a-later-epoch.md): now and then an alarm named a later epoch than the first.
- [2540](bug-2540-a-payout-paid-an-unshown-fee.md): a payout paid a fee that it had not shown.
- [2541](bug-2541-a-deposit-was-signed-under-an-alarm.md): a deposit was signed under an alarm that rose during its question.
- [2542](bug-2542-a-full-disk-erased-results.md): a full disk erased a payout's earlier results.
- [2543](bug-2543-the-exchange-credited-under-an-alarm.md): the example exchange credited made money under an alarm.
- [2544](bug-2544-the-page-called-a-new-move-too-old.md): the wallet page called a new move too old, and it was paid twice.
- [2545](bug-2545-a-late-watcher-stopped-withdraw-all.md): one late watcher stopped `withdraw all`.
- [2546](bug-2546-going-back-refuses-a-resume.md): after going back to `3fddd8af`, a stored `resume` is refused.
- [2560](bug-2560-a-power-cut-delays-payouts.md): after a power cut, payouts wait a window though every seat signs.
- [2561](bug-2561-a-late-director-censored-on.md): a drill whose director lagged censored more blocks than it noted.
- [2564](bug-2564-a-restart-forgot-a-restore.md): a restart behind the gate forgot `--restored`.
- [2565](bug-2565-a-race-in-the-load-generator.md): a data race in the load generator.
- [2600](bug-2600-restarts-in-turn-stop-the-clock.md): followers that restart in turn stop the clock.
- [2601](bug-2601-cuts-in-turn-stop-the-clock.md): followers that are cut off in turn stop the clock.
- [2602](bug-2602-a-restarted-leader-waited-twice.md): a restarted leader waited a second block time.
- [2603](bug-2603-an-unbond-raced-a-claim.md): `kestrel unbond` lost a race with the seat's claim. It also tells of 2604.
- [2605](bug-2605-a-snapshot-skipped-a-hold.md): an old replica skipped a hold by a snapshot.
- [2640](bug-2640-a-lost-payment-stayed-debited.md): the example exchange kept a lost payment's debit after a rise of the fee.
- [2641](bug-2641-a-stage-went-back.md): a withdrawal's stage went back from disputed to claimed.
- [2642](bug-2642-a-refill-paid-a-raised-fee.md): `--fee-from-kestrel` refilled before it checked for a raised fee.
- [2643](bug-2643-a-full-disk-blocked-a-retry.md): `key new` and `init` left files that blocked their retry.
- [2644](bug-2644-an-older-page-outlived-a-restore.md): the wallet's older page called lost payments final.
- [2645](bug-2645-a-dead-order-held-the-free-place.md): short disks refused a free withdrawal that was signed again.
- [2646](bug-2646-a-lost-checkpoint-ignored-its-spares.md): a provider with a damaged `checked-state` ignored its spares.
- [2647](bug-2647-a-quiet-chain-outran-the-checkpoint.md): a provider that was away across a quiet chain's record stopped buying.
- [2648](bug-2648-the-disks-guard-ignored-amendments.md): rations and reserves went by the genesis's constants.
- [2649](bug-2649-an-old-snapshot-hid-a-rise.md): an earlier release's snapshot hid a rise of the fee.
- [2650](bug-2650-a-record-hides-a-rise.md): an earlier release's snapshot hides a rise that it has recorded past.
- [2660](bug-2660-a-history-was-skipped.md): a watcher skipped a false history while its keeper was away. It also tells of 2665.
- [2661](bug-2661-one-dead-replica-stopped-deposits.md): one dead replica kept a new watcher checking.
- [2662](bug-2662-done-before-the-histories.md): a watcher was done checking before it had hashed the histories.
- [2663](bug-2663-a-fee-or-a-lost-transfer.md): a fee outside the balances raised the alarm. It also tells of 2664 and 2666.
- [2667](bug-2667-kept-epochs-have-no-start.md): a new watcher of a pruned chain checks no kept epoch before the record.
- [2680](bug-2680-a-payout-took-its-results-from-their-owner.md): a payout took its results from their owner.
- [2681](bug-2681-pruning-came-before-the-search.md): pruning came before the search for replacements.
- [2682](bug-2682-zeros-said-less-than-a-stamp.md): a cursor's zeros said less than the stamp that they replaced (partly open).
- [2683](bug-2683-padding-was-taken-for-a-mark.md): padding was taken for a run's mark (partly open).
- [2684](bug-2684-an-older-watcher-was-called-a-liar.md): an older watcher was called a liar.
- [2700](bug-2700-a-refused-start-left-a-restore.md): a refused start left word of a restore.
- [2701](bug-2701-a-carrier-chose-the-majority.md): a carrier chose a relay's majority.
- [2702](bug-2702-a-censor-noted-an-open-block.md): a drill's censor noted a block that it had left open.
- [2703](bug-2703-safe-to-stop-agreed-too-soon.md): `safe-to-stop` agreed before the last replica's rounds counted.
- [2704](bug-2704-a-mended-label-forgot-a-hold.md): a mended label forgot a hold.
- [2720](bug-2720-the-last-quarter-kept-out-the-cover.md): the steps kept for withdrawals kept out the covering deposit.
- [2721](bug-2721-a-saved-move-kept-its-place.md): a saved free withdrawal kept out a free rekey.
- [2722](bug-2722-a-later-try-keeps-the-place.md): a later try of a saved free move keeps its place.
- [2890](bug-2890-a-validator-vouches-for-a-deposit.md): a validator vouches for an unsafe deposit.
- [2891](bug-2891-a-provider-buys-while-checking.md): a provider buys before it has checked past histories.
- [2730](bug-2730-an-init-deleted-anothers-keys.md): an `init` deleted another's keys.
- [2731](bug-2731-a-live-keeper-was-taken-for-a-dead-one.md): a watcher took a live keeper for a dead one.
- [2732](bug-2732-a-payout-dropped-an-acl.md): a payout dropped its results' ACL.
- [2800 and 2801](bug-2800-a-keeper-came-back-too-late.md): a watcher gave up an epoch that a returning replica kept.
- [2802](bug-2802-a-stopping-replica-said-canceled.md): a stopping replica answered `canceled`.
- [2820](bug-2820-an-init-replaced-a-genesis.md): an `init` replaced a genesis.
- [2821](bug-2821-two-inits-without-a-lock.md): without locks, two `init`s mixed their clusters.
- [2822](bug-2822-results-with-an-acl-could-tear.md): a crash could tear results with an ACL.
- [2823](bug-2823-linked-results-can-tear.md): a crash can tear results that cannot be replaced.
- [2824](bug-2824-a-snapshot-lost-its-mark.md): an emptied replica's snapshots lacked the mark of a hold.
- [2826](bug-2826-a-failed-init-blocked-its-retry.md): a failed `init` blocked its retry.
- [2892](bug-2892-a-full-queue-keeps-out-the-cover.md): a full queue keeps out the deposit that covers a shortfall.
- [2893](bug-2893-a-restart-refills-the-ration.md): restarting every replica refilled the ration.
- [2825](bug-2825-an-old-client-cannot-read-a-refusal.md): an old client cannot read a new refusal.
- [3260](bug-3260-a-new-line-could-not-follow-an-old-call.md): a new connection could not follow an old call, so a round could count without the seat.
- [3340](bug-3340-wrong-ends-refill-a-bucket.md): votes for wrong ends refill an empty bucket.
- [3360](bug-3360-a-refused-vote-kept-out-the-true-one.md): a vote that the ledger refused kept out the seat's true one, so an honest seat could be outvoted.
- [3420](bug-3420-a-fast-clock-was-an-outage.md): a leader with a fast clock called every block an outage, so nothing was settled.
- [3400](bug-3400-a-recall-blamed-the-sound-twin.md): a recall blamed the twin that worked, and handed the other the round that counted.
- [3401](bug-3401-a-queue-stopped-the-spare-calls.md): a queue that the probes allow made every spare call fail.
- [3500](bug-3500-a-failing-move-ended-every-read.md): in TypeScript, a move that every replica failed ended each read beside it.
- [3700](bug-3700-go-ended-every-read-too.md): in Go too, a move or a stream that every replica failed ended each read beside it.
- [3820](bug-3820-abandoned-copies-refused-a-waiting-move.md): copies that clients had abandoned got a waiting move refused as busy.
- [3501](../the-default-chain.md#a-second-reading): a raw guest for a chain with the kernel was refused with a reason about `block_fuel`.
- [3502](../the-default-chain.md#a-second-reading): on a continuous chain, `games_500` fired only once the dispute was ending.
- [3402](bug-3402-spare-calls-waited-for-names.md): every spare call waited for the name server.
- [3421](../attacking-witnesses.md#what-did-not-hold): a wait for the witnesses succeeded though images from before their list had undone its block.
- [3760](../attacking-assets.md#what-did-not-hold): after a faulty kernel was repaired, a deposit needed no watcher.
- [3761](../attacking-assets.md#what-did-not-hold): `kestrel debts` said "no debts" while another asset was owed.
- [3762](../attacking-assets.md#what-did-not-hold): the example issuer minted every lock again under a new key.
- [3763](../attacking-assets.md#what-did-not-hold): a new watcher vouched for assets whose escrows it had not seen.
- [3764](../attacking-assets.md#what-did-not-hold): every feed failed once a block that had settled its own epoch was pruned.
- [3840](../outside-check-on-offers.md#bugs-3840-and-3841-most-withdrawals-took-two-blocks): an offer's pages were asked of seats that never prove one.
- [3841](../outside-check-on-offers.md#bugs-3840-and-3841-most-withdrawals-took-two-blocks): a validator that had voted passed the epoch's pages until it had the history.
- [4000](../one-decision-to-pay.md#the-page-had-a-decision-too-bugs-4000-to-4002): the wallet page did not ask about an equal move that was over a day old, or too old to tell.
- [4001](../one-decision-to-pay.md#the-page-had-a-decision-too-bugs-4000-to-4002): the wallet page repeated a call with no warning.
- [4002](../one-decision-to-pay.md#the-page-had-a-decision-too-bugs-4000-to-4002): TypeScript's payout paid a forgotten row again if its first try was at height 0.
- [4003](../one-decision-to-pay.md#a-deposit-slipped-in-under-a-notice-bug-4003): the wallet page stored a deposit just after it had said that no watcher vouches.
- [3980](../a-strangers-first-day.md#bug-3980-a-rehearsal-made-no-tick-that-counts): a rehearsal's round clock stood for ever.
- [3981 to 3983](../a-strangers-first-day.md#the-other-stumbles-worst-first): three messages misled a first user.
- [3984](../a-strangers-first-day.md#bug-3984-a-payout-in-dollars-lost-the-ids-of-earlier-results): a payout in dollars named an asset, and lost the ids of earlier results.
- [4020](../timing-the-features.md#faults): a payout went on asking a signer that had failed.
- [4021](../timing-the-features.md#faults): a TypeScript wait did not say that a restore had undone its withdrawal.
- [4022](../timing-the-features.md#faults): a TypeScript payout sent no batch until it had signed them all.
- [3900](../tests-that-failed-now-and-then.md#bug-3900-a-call-ended-without-its-result): `call` and `read` asked only once of a watcher that was behind.
- [4060](../the-tests-that-ci-leaves-out.md#bug-4060-the-worst-attack-falls-a-block-short): the lab's worst attack falls a block short (open).
- [4100](../the-whole-check-on-edition-5.md#bug-4100): giving up a recent block waits for the next snapshot (open).
- [3013, the rest](bug-3013-letters-that-look-alike.md): a reference that only looked like a paid one was a new payment.
- [3015, the rest](bug-3015-a-second-key-without-the-results.md): a second key paid a file again if its results were gone.
- [5000](bug-5000-a-slow-seat-was-outvoted.md): a validator that was 52 ticks behind, and never away, was robbed.
- [5001](bug-5001-a-seat-that-returned-was-outvoted.md): two honest seats took turns, and the one that had returned was robbed.
- [5002](bug-5002-a-validator-that-stayed-behind-gave-no-vote.md): a validator that had been passed over, and stayed a little behind, gave no vote.
- [5003](bug-5003-a-higher-budget-cut-the-grace.md): raising a budget cut the grace, and nothing said so.
- [5004 to 5008](bug-5004-what-only-an-edition-can-mend.md): what the leader's policy cannot mend.
- [5010](bug-5010-a-returned-disk-stopped-the-ledger.md): one recovered disk stopped the ledger, and served lost balances.
- [5011](bug-5011-a-kept-backup-revived-a-payment.md): a kept backup called a lost payment final.
- [5012](bug-5012-a-backup-took-lost-blocks.md): after a recovery, the scheduled backup took in the lost blocks.
- [5013](bug-5013-a-strangers-verdict.md): 5013: after a restore, a waiting client got a stranger's verdict and result.
- [5014](bug-5014-the-exchange-debited-another-sum.md): 5014: the example exchange debited $10 for a payment of $90.
- [5015](bug-5015-a-retry-measured-from-a-lost-height.md): 5015: Go's `Retrying` paid an invoice twice after a restore.
- [5016](bug-5016-the-highest-era-was-kept.md): 5016: a running Go client refused every receipt once the era had gone down.
- [5017](bug-5017-a-symbol-named-another-asset.md): 5017: after a restore, a symbol could name another asset.
- [5018](bug-5018-a-first-list-is-founded-twice.md): a first list of witnesses can be founded twice (open).
- [5019](bug-5019-a-lost-cursor-can-pass.md): a lost block's height or cursor can still pass (open).
- [5020](bug-5020-a-peers-old-retention.md): a replica went by what a peer once kept, and paid a reference twice.
- [5021](bug-5021-recorded-rows-were-paid-again.md): `payout` paid rows again that its own record called paid.
- [5022](bug-5022-an-overlapping-payout-erased-ids.md): a payout that had lost its link erased the ids that another run had written.
- [5023](bug-5023-results-lost-another-keys-ids.md): `payout` erased another key's ids when the user followed its advice.
- [5024](bug-5024-an-empty-currency-was-the-runs-asset.md): a row with an empty currency was paid in the run's asset.
- [5025](bug-5025-a-title-in-yen-was-paid-in-dollars.md): a file whose title said yen was paid in dollars.
- [5026](bug-5026-anything-was-taken-for-dollars.md): 5026: in plain JavaScript, `sumOf` turned 0.5 WETH into $500,000.
- [5027](bug-5027-own-euros-were-credited-again.md): 5027: an address's own euros came back from an application as a credit.
- [5028](bug-5028-a-limit-of-zero-was-none.md): 5028: a limit of 0 on the price of room was no limit.
- [5029](bug-5029-one-percent-was-rounded-up.md): 5029: a fast exit of "at most 1%" cost 50%.
- [5030](bug-5030-a-public-key-was-read-as-a-secret.md): `key show` took a public key for a secret.
- [5031](bug-5031-a-build-overwrote-a-key.md): `app build -o` overwrote a secret key.
- [5032](bug-5032-forgetting-relied-on-a-reload.md): the page erased a key while it said that the key was kept, and still paid.
- [5033](bug-5033-a-key-was-sent-as-an-id.md): a secret key was sent in place of an id.
- [5034](bug-5034-a-slow-signer-never-paid.md): with a slow signer, a payout signed for ever and paid nothing.
- [5035](bug-5035-the-exchange-never-started-on-an-old-chain.md): 5035: on a chain that had pruned, the example exchange never credited a deposit.
- [5036](bug-5036-one-lock-stopped-every-mint.md): 5036: one mistyped lock stopped all the example issuer's mints.
- [5037](bug-5037-units-were-bare-numbers.md): `balance --json` and `payout --json` gave units that JavaScript rounds.
- [5038](bug-5038-a-go-state-held-a-pointer.md): a Go application's stored slice was rewritten by the next caller.
- [5039](bug-5039-an-alarm-showed-a-password.md): 5039: `gatherAlarms` gave out a watcher's password.
- [5040](bug-5040-newest-first-left-out-payments.md): a watcher's feed, newest first, left out what applications had paid.
- [5041](bug-5041-typescript-fell-back-to-the-ledgers-page.md): TypeScript's feed, newest first, fell back to the ledger's page.
- [5042](bug-5042-an-applications-feed-was-cut-short.md): an application's feed was cut short in silence.
- [5043](bug-5043-a-second-execution-erased-the-lists.md): a second execution erased the lists that let a feed skip epochs.
- [5044](bug-5044-pruning-took-the-blocks-of-debts.md): pruning deleted the blocks of open debts.
- [5045](bug-5045-the-pages-hid-other-assets.md): the pages hid a holder's euros, and a payment of them.
- [5046](bug-5046-a-book-mixed-two-moments.md): a provider's `Book` gave figures that its account never had.
- [5047](bug-5047-a-failed-fetch-was-unknown.md): 5047: `apps.call` paid, and then threw with no id while a watcher restarted.
- [5048](bug-5048-a-reset-was-not-unavailable.md): 5048: a watcher that reset its connection was not asked again.
- [5050](bug-5050-a-long-block-ended-each-leader.md): a long block ended each leader in turn.
- [5051](bug-5051-one-sale-stopped-all-transfers.md): one sale stopped all transfers.
- [5052](bug-5052-calls-starved-at-a-rate-of-zero.md): calls starved at a rate of zero.
- [5053](bug-5053-the-rate-was-too-low-for-a-sale.md): the rate was too low for a sale.
- [5054](bug-5054-full-blocks-delayed-payouts.md): full blocks delayed every payout.
- [5055](bug-5055-deposits-at-an-epochs-limit.md): a deposit passed an epoch's limit, or stopped all transfers there.
- [5056](bug-5056-a-forged-vote-counted-as-a-reply.md): a forged vote on an offer counted as a reply.
- [5065](bug-5065-a-host-waits-behind-its-own-calls.md): a host that overloads a port is neither answered nor refused (open).
- [5070](bug-5070-safe-to-stop-asked-another-chain.md): `safe-to-stop` approved stopping a chain's only validator.
- [5071](bug-5071-an-admission-took-a-key-away.md): both of a seat's validators dropped its playing key.
- [5076](bug-5076-a-paused-leader-reported-a-restore.md): a leader that woke from a pause logged that old disks had been put back.
- [5200](bug-5200-a-validator-that-was-too-slow-kept-coming-back.md): a validator that could not keep up would have cost a window again and again.
- [5201](bug-5201-an-old-leader-undid-the-policy-unseen.md): one replica of the last release undid the policy, and nothing showed it.
- [5202](bug-5202-more-hashing-broke-a-stored-budget.md): counting the new hashing put a stored chain over its absence budget.
- [5220](bug-5220-a-backup-of-a-lost-disk-that-was-never-started.md): a backup takes the blocks of a lost disk on which no replica has started.
- [5240](bug-5240-a-full-guard-stops-calls.md): a full guard stops calls, and a drain slows all traffic.
- [5241](bug-5241-sales-passed-higher-bids.md): sales passed higher bids that were larger.
- [5260](bug-5260-a-balance-was-one-watchers-word.md): 5260: `balance` and `withdraw all` went by one watcher, though several were named.
- [5280](bug-5280-a-signer-outlived-its-timeout.md): a signer that timed out at a terminal was not ended.
- [5300](bug-5300-a-second-unbond-exits-3.md): a second `kestrel unbond` exits 3, and says "holds no seat" (open).
- [5301](bug-5301-a-provider-trusted-a-notice-that-began-again.md): after an outage, a provider bought under a guest that it had not approved.
- [5302](bug-5302-a-stipend-spoils-unbond.md): a defender that earns a stipend is often refused `unbond` (open).
- [5303](bug-5303-an-amendment-gives-a-joiner-a-veto.md): an amendment of the window gives a veto to a seat that has never voted (open).
- [5304](bug-5304-an-amendment-of-fees-costs-a-block.md): an amendment of the fees alone delays its block's withdrawals (open).
- [5305](bug-5305-the-present-key-is-named-again.md): `playing-key` makes a move though the seat has that key (open).
- [5320](bug-5320-a-restore-erased-surviving-ids.md): a payout that met a restore erased the ids of rows that had survived it.
- [5321](bug-5321-status-called-a-lost-move-saved.md): 5321: `status --wait` exited 4, "saved", for a transfer that a restore had lost.
- [5322](bug-5322-the-issuer-burned-for-a-lost-redemption.md): 5322: the example issuer burned for a redemption that a restore had undone.
- [5323](bug-5323-a-sale-counted-an-old-fee.md): 5323: after a rise of the fee, Go's `SellOnce` gave up more than `MostCost`.
- [5324](bug-5324-a-gap-credited-a-sweep.md): 5324: after a gap, the example exchange credited a sweep to a customer.
- [5325](bug-5325-a-dropped-address-kept-a-lost-credit.md): 5325: the example exchange kept a lost credit of an address that was no longer listed.
- [5326](bug-5326-a-question-without-its-warning.md): 5326: with its output redirected, `unbond 10` asked about $10 and gave up the whole seat.
- [5327](bug-5327-a-check-passed-an-unpayable-row.md): 5327: TypeScript's `checkPayout` passed a row to an address that can have no account.
- [5328](bug-5328-a-restore-shortened-a-retry-span.md): 5328: after a restore, TypeScript dropped the guard from a retry that Go had stored.
- [5329](bug-5329-an-order-was-given-back-to-another-customer.md): 5329: the example exchange gave an expired order back to the wrong customer.
- [5330](bug-5330-transfer-exited-0-for-a-lost-move.md): 5330: `transfer` exited 0 after the ledger had told it of the restore that lost the transfer.
- [5331](bug-5331-an-undone-sweep-still-counted.md): 5331: after a restore had undone a sweep, the example exchange no longer credited that address.
- [5340](bug-5340-a-new-authority-blinds-watchers.md): certificates that are reissued by the runbook cut off every watcher and provider (open).
- [5341](bug-5341-a-leader-without-witnesses-keeps-the-lead.md): a leader that alone cannot reach the witnesses keeps the lead (open).
- [5342](bug-5342-a-recovery-passed-over-the-backup.md): the runbook's recovery passed over a newer backup.
- [5343](bug-5343-a-backup-dropped-its-oldest-state.md): a backup deleted the state from which its oldest blocks can be checked.
- [5360](bug-5360-a-first-page-ended-below-the-floor.md): a feed's first page could end below the floor that it named.
- [5361](bug-5361-ready-with-a-replaced-key.md): a validator said "ready" while a replaced key held its seat.
- [5380](bug-5380-another-key-was-opened.md): loading a key opened another one.
- [5381](bug-5381-another-browser-paid-again.md): a payment that was retried in another browser was made twice.
- [5382](bug-5382-small-slips-of-the-pages.md): small slips of the pages.
- [5383](bug-5383-a-named-payment-beyond-the-feed.md): the page does not warn of a named payment that many events have followed.
- [5400](bug-5400-redemptions-held-up-every-mint.md): 5400: the example issuer's burns could hold up every mint.
- [5420](bug-5420-a-restart-forgot-a-dead-peers-retention.md): after a restart, nobody knew what a dead replica kept.
- [5421](bug-5421-no-receipt-of-an-expiry.md): with mixed retentions and one replica down, no expiry had a receipt.
- [5422](bug-5422-the-last-handshake-named-the-key.md): validators stayed "not ready", and named a replaced key.
- [5423](bug-5423-a-refill-passed-for-a-loss.md): with `keep_from`, a replaced replica gave up the blocks of open debts.
- [5424](bug-5424-a-dead-machine-stayed-connected.md): a successor whose machine had gone off counted as connected.
- [5430](bug-5430-a-mixed-cluster-took-lost-entries.md): during an upgrade, the new gate took a lost history's entries on trust.
- [5440](bug-5440-a-noted-key-was-not-asked-about.md): a second key paid again what a noted key had paid.
- [5441](bug-5441-an-id-outside-its-column-was-dropped.md): an id outside its column was dropped from the results, and its row was paid again.
- [5442](bug-5442-a-users-folder-was-taken-for-a-store.md): no output could be written in a folder named `invoices.issued`.
- [5443](bug-5443-an-empty-signer-flag-was-not-heeded.md): `--signer-command=''` did not override the variable.
- [5444](bug-5444-a-windows-title-had-no-flag.md): a title with an accent, as Excel saves it, could not be acknowledged.
- [5445](bug-5445-key-new-made-an-unreadable-key.md): `key new me.pub` made a key that no command read.
- [5446](bug-5446-the-state-check-read-other-files.md): the check of a Go application's state read other files than the build.
- [5450](bug-5450-stalled-downloads-began-a-probation.md): a validator whose downloads had stalled was put on probation, and robbed.
- [5451](bug-5451-a-quiet-chain-ended-no-probation.md): on a quiet chain a probation never ended.
- [5452 and 5453](bug-5452-a-gap-in-the-heads-stopped-a-replay.md): a gap in the heads stopped a returning validator's replay.
- [5460](bug-5460-withdrawals-tipped-the-price-of-sales.md): ordinary withdrawals tipped the price of sales.
- [5461](bug-5461-an-unpaid-call-raised-the-rate.md): a call that paid nothing raised everyone's rate without end.
- [5462](bug-5462-a-call-at-the-rate-starved-between-two-bids.md): a call at the rate starved between higher and lower bids.
- [5463](bug-5463-the-advised-tip-was-for-one-unit.md): the advised tip was for one unit.
- [5464](bug-5464-a-payout-bid-for-its-first-row.md): a payout bid only for what its first row needed.
- [5465](bug-5465-the-first-transfer-was-told-too-little.md): the first transfer was told too little.
- [5466](bug-5466-slot-is-a-block-behind-when-the-inbox-reopens.md): `slot` is a block behind when the inbox reopens.
- [5470](bug-5470-a-kept-blocks-receipt-was-refused.md): the receipt of a block that a restore had kept was refused.
- [5480](bug-5480-a-pruned-move-was-called-lost.md): TypeScript called a pruned move lost in a restore.
- [5481](bug-5481-an-old-watcher-refuses-the-message.md): a watcher of `727021fe` refuses an upgraded ledger's message in JSON.
- [5482](bug-5482-most-of-a-key-was-published.md): the commands published a key that lacked a digit.
- [5483](bug-5483-a-slow-link-left-no-time-to-sign.md): over a slow link, the page could not repeat a payment.
- [5484](bug-5484-a-later-payment-passed-for-an-old-one.md): the page took a later payment for one that had expired long before.
- [5485](bug-5485-a-feed-failed-at-the-floor.md): a watcher's feed failed if an application had paid in the oldest kept block.
- [5490](bug-5490-one-key-is-the-whole-council.md): a chain for real money begins with one key as its whole council (open).
- [5491 and 5492](bug-5491-an-unwitnessed-rekey-is-lost-with-no-wait.md): the witnesses can vouch for images that have lost a rekey (open).
- [5493](bug-5493-a-resent-call-pays-a-stranger.md): after a restore, a call that names an account by its index pays a stranger (open).
- [5494](bug-5494-a-restore-loses-an-issuers-stop.md): a restore lets a stopped issuer mint again at once (open).
- [5500](bug-5500-unbond-named-the-old-rule-for-a-hand-over.md): `unbond` named the old rule for a hand-over.
- [5520](bug-5520-a-lookup-for-each-old-directory.md): a payout looked up all its rows once for each directory that another key had used.
- [5530](bug-5530-a-receipt-before-the-first-block.md): a receipt from before the first new block vouched for lost ones.
- [5531](bug-5531-a-small-call-held-the-rate-up.md): one small call with no tip kept a large call out.
- [5532](bug-5532-a-cent-over-the-rate-climbs.md): callers who add a cent make the rate climb.
- [5540](bug-5540-a-fetched-vote-on-a-busy-chain.md): a validator on probation votes for a fetched state on a busy chain.
- [5541](bug-5541-a-late-seat-ends-a-probation.md): beside a late seat, a slow validator's probation soon ends.
- [5550](bug-5550-the-rate-fell-below-a-steady-tip.md): the rate fell below a steady tip.
- [5551](bug-5551-a-short-replica-called-a-move-lost.md): TypeScript called a move lost that one replica had pruned.
