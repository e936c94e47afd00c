# Every change up to the continuous chain

This was the changelog, while that still listed each fix.

## Unreleased

**To upgrade from `1bacc1fe`,** stop all nodes and start them again, since the wires between them have changed.

### Stored data

- The stores keep to one format of Pebble's. A store in a later one stops the start and is left alone, where it used to be taken for damage (bug 609).
- A replica syncs its data directory when it starts, so a power cut cannot undo a restore that it has served from (bug 711).
- A replica that is starting waits at most 3 s for its stored states, and then reads them while it serves seats (bug 833).
- A replica reports the blocks that it would keep and cannot get, as `Disk.gaps` and with the alert `HistoryHasAGap`, and no longer calls them pruned (bug 460). To give blocks up, set `keep_from`.

### Continuous settlement

- **A continuous chain pays within seconds if every awake seat signs, and otherwise after one window.** Its honest validator must be up nearly all the time, so run two. A stored chain stays hourly until it is amended.
- **`kestrel init`, `devnet` and `params` now mean a continuous chain.** A script that needs an epoch of `epoch_blocks` must pass `--preset hourly`.
- `Status.forecast.awaited`, `kestrel status` and the explorer name the seats that are waited for. The explorer shows the pending epochs, and `Game` tallies them if it is given `later_ends`.
- After a restore that the replicas cannot detect, start them with `--restored`. A watcher has the setting `trusted_seats`, and a provider `approved_guests`.
- A part of an inbox packs a withdrawal into 16 bytes. Upgrade any program that reads those from `Parts`.

### Amendments

- **A council can amend a running chain:** its constants, its guest and the council itself, after a week's notice. A stored chain becomes continuous in this way.
  **On every stored chain the authority's key is now that council,** so tell your users what it can do. A program that keeps `Status.constants` must read them afresh.
- The council can keep seats for defenders, and pay them out of the fees. On a continuous chain a seat lapses once it has been absent for `lapse_ticks`.
- Messages between nodes can now grow, so later releases can be rolled out one node at a time. A drill can amend its chain and roll its nodes.

### Joining

- `kestrel join` sets up a watcher or a validator from one replica's address and the chain's id.

### Payments

- **A move may carry a reference, and the ledger saves one move for each,** on every chain. Both clients have `SendOnce` and `SellOnce`, the feed shows the hash, and `Move` finds a move by it.
  Such a move may sign conditions. So a forged height or a restore makes no retry pay twice, nor does a shorter retention if the first try is known (bugs 723, 726 and 820), and a withdrawal that the page shows as free is free or is refused (bug 606).
  Once a block holds one, earlier releases cannot read the chain, so upgrade every program that decodes blocks. A replica's disk for the worst case grows from 6,500 GB to 7,000.
- **`kestrel payout rows.csv` withdraws to each row once,** from any machine. Both clients have the same as a call, and the API has `SubmitBatch` and `Lookup`.
- **Receipts.** `kestrel receipt` has a majority of the replicas sign what became of a move, or a confirmed balance, and `kestrel verify` checks that with no network. Both clients can do both.
- The command, the page and both clients say that an order has expired only once a majority of the replicas has signed that. One address is enough, since a replica gathers the signatures.
- **With `rules` of 1, a move can carry a tag and open its recipient's account.** A payout's rows and the wallet page send tags too. The example exchange serves all its customers from one address. `--fee-from-kestrel` serves a sender with no ledger money.
  `kestrel deposit`, `transfer` and `withdraw` then pay for a new recipient's account, where they were refused. To keep the refusal, pass `--max-account-fee 0`.
- **Applications.** `kestrel call` sends up to 240 bytes and shows the result, and `kestrel read` shows an application's state. A swap, on a header for guests in C, replaces the miner as the example.
  `guesttest` accepts a guest that rejects calls. Founding refuses a guest that is seen to store too widely for a validator to defend it.
- `kestrel feed` takes `--follow` and `--csv`, both clients follow a feed, and `kestrel withdraw all` empties an account in Kestrel.
- A fast exit is called an overdraft only by providers that are not behind (bug 605). A stake that comes from unbonding, and an unstake, bid the going rate (bug 607).
- A call that cannot succeed ends with an error: `OtherChain`, `GatewayError` or a `TypeError` in TypeScript, and `ErrGateway` in Go (bug 611). The TypeScript client refuses an empty `chain`, so leave it out instead.
- The going rates count bids that wait for room in the inbox, also at a close and in an overdue epoch (bug 513). Those set the new `withdrawal_slot` and `transfer_slot`, and no other move's tip (bug 744).
- `Follow` in Go ends with `ErrGateway` or `ErrOtherChain` once every address has refused it, where it used to try for ever (bug 724).
- The wallet page shows the address of pasted digits, and asks before it takes them for a key (bug 615).
- **A script that repeats an equal payment must now name it.** A command pays nothing and exits 3 if the ledger has a payment of the same key, kind, recipient and amount. That goes for a second `bond` too.
  Give each payment a `--reference`, or pass `--after ID` or `--anew`. A loop that retries must stop at exit 3. See Paying by command.
- **A command pays once from any machine,** whatever its caller heard (bugs 108, 490, 559, 575, 576 and 577), and no two commands exit 0 for one unnamed payment (bug 601). It leaves no process behind, and writes nothing to the home.
  An order that has expired is signed again without `--anew`. Orders and references that earlier releases stored are honoured, but only where their files are, so keep `KEY.orders` and `~/.local/state/kestrel/orders`.
- A first command that is killed under a link to its key no longer leaves every later one refused (bug 630).
- `--print` takes `--reference`, and `kestrel status --reference` finds a payment by its name.
- Off a terminal, or with `--yes`, a withdrawal or a transfer that a watcher calls an overdraft is not sent (bug 614). Nor is a partial `unbond` that gives up the seat (bug 607). Pass `--force` to send either.
- Amounts, addresses and ids may have spaces, a carriage return or a byte order mark around them (bug 613).

### Operators

- **Give each beacon, and each path between replicas, at least 20 Mbit/s.** The probes now measure that rate, and the game's clock slows below it, so a flood behind a fair queue is noticed (bug 283).
- **`kestrel found` is now a call that the authority makes, once all the replicas run** (bug 441). In place of `kestrel found --config` on each machine, run `kestrel found --authority-key FILE --replicas ...` once.
  Run it once on an existing chain too, while that is up. It then only notes that the chain has begun, and so refuses empty disks later. Delete each `founding/`, the `kestrel-spent-word-*` and `kestrel-accepted-loss-*` files in `/var/tmp`, and `~/.local/state/kestrel/words`.
- **`kestrel recover` replaces `accept_loss_after`** (bug 423), so a restore needs the authority's key. That setting and `founding_dir` are ignored with a warning. Delete them.
- **`kestrel certify` records what it issues** in `FILE.issued/` beside the key, or in `--issued`, and issues no generation twice. A restore refuses any key that the record has replaced (bug 525).
  For an existing chain, make that directory and copy each replica's `certificate.json` into it, under any name that ends in `.json`.
- **A trial is declared in its genesis,** and `Status` gives `trial` (bugs 112 and 426). Beyond loopback, `kestrel init` needs `--trial`, or else safe timing and either `--beacons` or `--without uplink`.
  A trial starts by itself on the `data/` that `init` writes. On any other data directory it needs `kestrel found`.
- **No running replica takes its chain for a trial.** An existing ledger with no beacon needs `"uplink"` in `without`, unless it has a devnet's quick blocks and its seats' ports are on loopback (bug 746). Otherwise it is not ready, and ticks only while every seat is heard.
- **A path in a file of settings cannot begin with `~`,** which named two directories (bug 608). Write the whole path of the one that holds the data. An empty path is no longer the working directory, so write `.` for that (bug 640).
- A node warns for three weeks before its certificate expires, and is not ready afterwards. There is a metric, and two alerts (bug 612).
- Settings, keys, certificates, scenarios and `genesis.json` may have a byte order mark, and lists may have spaces after their commas (bug 613).
- `kestrel devnet` refuses flags that ask for another chain than the one in its directory. A drill refuses a `block_moves` that no replica can carry. `kestrel help` works (bug 614).
- Every replica holds the newest states and inboxes in memory, and fetches from its peers what it lacks of them. A wiped validator that reaches only one replica gets them whatever that replica's disk does (bugs 550, 571 and 574).
  **Allow a replica up to 256 MiB more memory for each of two states,** though a state of account balances packs to far less. A leader no longer hands over for a disk that refuses or loses parts.
- Replicas send blocks with BBR, whatever the system's default. On long links that lose packets, large blocks used to make each leader hand over (bug 804).
- **Every replica hears the seats, and none relays them to the leader** (bugs 43, 75, 158, 212, 240, 321, 547 and 670). A flood of the leader no longer stops withdrawals. This needs the one stop of all nodes.
  Give every replica a leader's gigabit and processor, allow BBR on replicas and validators, and let each validator reach at least three replicas. `kestrel params` derives `slow_blocks` anew, so chains with other constants may state another wait.
- A block may hold a split or a proof whose sender has since given up its seat. The public port still refuses those moves.
- A validator has a setting `link_mbit`, and warns if that is below 20 for each replica.

### Watchers, providers and guests

- **A deposit that the guest does not accept is refunded** (bug 600), on new chains with the built-in guest or any that declares it. There a shortfall is covered by a top-up, and no longer by a deposit. A program that pays pages must take their numbers from `unpaid_pages`.
- A watcher raises an alarm when a guest stops early or mishandles a deposit, with the alerts `GuestStopped` and `DepositMishandled`. A message that the guest never reached has the verdict `unanswered`, and no longer stops a feed. `kestrel deposit` signs nothing during an alarm, unless it is given `--despite-alarm` (bugs 761 to 764).
- A verdict is `lost` if a message that was not accepted has moved money all the same, or a recorded deposit was never credited. A debit that paid nobody raises `DepositMishandled` (bug 831).
- With a custom guest, a watcher works out again the verdicts that earlier releases stored, since some may be an older epoch's (bug 832). If the first block is pruned it answers "not found" for those, so read what you need before you upgrade.
- A watcher is ready only once two new blocks have reached it in time, which makes its start two blocks longer (bug 610).
- **A watcher's feed adds up for any guest** (bug 602). Feeds have two new kinds of event, `REFUND` and `ADJUSTMENT`. With a custom guest, a watcher executes the chain again for a feed of epochs from before the upgrade.
- A watcher checks the epochs that it missed however long their only keeper is away (bug 563), answers beside distant replicas (bug 579), and works behind nginx (bug 610). It is not ready while blocks reach it late.

### The command and the pages

- `kestrel status` and both pages show the alarms of the ledger, the watchers and the providers, and a false claim that is ahead. The page takes no deposit during an alarm. Programs call `GatherAlarms` or `gatherAlarms` (bugs 603 and 660).
- A withdrawal in whose place a false state paid less, or paid someone else, is `REJECTED` as `mispaid`, and no longer `PAID`. `payout` says what moved (bug 603).
- `Status` and `Epoch` have a `forecast`. A delay is given its true cause, and no time is promised while it lasts (bugs 604 and 710).
- The wallet page shows each move's result, and holds a move to the price that it showed. It warns of a key with no account, checks the saved copy of a new one, and says why its button is dead (bugs 606 and 615).
- The wallet page pays by a reference, so a move that it called "not made" is paid once however often it is made again (bug 661). Close its old tabs after the upgrade. `kestrel feed` and `status` show references.
- The explorer finds an account by the number that it shows, and tells an overdraft from a withdrawal that is on the way (bugs 606 and 616).

## 1bacc1fe

### The game

- A follower that takes no calls can relay seats through its former leader (bug 565).
- **The seats have a port of their own, on which the ledger asks and they answer.** It replaces two earlier designs, in which seats sent or offered their moves. Blocks keep a fixed schedule,
  and each header says whether it is a tick. Overload or a jammed link (`seat_interface`) can stop the game's clock, but cannot help a lie. The public port refuses claims, splits and proofs.
- Seats that send copies of each other's moves slow the game far less: credit follows the settled front of a shuffled turn (part of bug 43). After a slow round a block may come up to a quarter of a block early.
- `dispute_bound` now follows from the seats and the block time too, so a chain with quick blocks or many seats states a looser one. The reference's is still 340. `kestrel init` prints it, and `kestrel params` adds `drill_bound` and takes account of a slow link.
- A validator that is short of processor time no longer takes its links for silent, so a hiccup starts no lasting storm of calls (bug 154).
- No crowd of expired or void moves in the pool makes a block slow to build, and replicas no longer all scrub their disks in the same block. A scrub and a snapshot rest after each megabyte (bug 48).
- One move publishes up to seven levels of halves (`split_levels`), so a path is 6 moves instead of 34. The dispute bound falls from 540 blocks to 340, and is now promised in seconds too.
- A seat's owner holds its stake, and replaces its playing key with `kestrel playing-key`, also during a game. Money that leaves a seat waits `unbond_blocks`, a week.
- An epoch closes only once the one before it is paid and the replicas have its state. It holds at most 2^21 messages.
- Constants that one validator could not defend are refused. `kestrel params` gives `wait_bound_s`, `worst_recovery_s` and the price of squatting.
- **`kestrel init` refuses blocks of under 2 s on the Internet,** since a lie could then beat a distant validator (bug 426). On private addresses it warns, and for a trial elsewhere there is `--unsafe-timing`. A replica of such a chain whose seats' port is not on loopback starts only with `without = ["timing"]`.

### Validators, watchers and providers

- A validator that has seen a replica's new key hands its certificate to the replicas, and the old holder stops. It used to refuse that one in silence, so a lie could win while it led. Sign no certificate in advance. **The seats' port is now of version 9,** so upgrade validators and replicas together (bug 505).
- An alarm that was cleared no longer excuses the same lie on a restored ledger, even if the validator was away for all of the second game (bug 521).
- A validator raises the alarm even if the lie that won has taken its seat, and keeps it across a restart with no seat. While it is turned away, `agrees` is false and `game_open` is 0. That changed the version of the seats' port (bug 390).
- A validator with no seat learns of replaced keys from any replica, and drops a false alarm that an old key raised (part of bug 390).
- Epochs that the thief of an old key makes up no longer replace a validator's last true claim, so it still raises the alarm if a lie beat that. The file `claim` gains records, and each release reads the other's (bug 545).
- A watcher whose file of verdicts is damaged or gone works them out again from the genesis, and answers `unavailable` meanwhile. It used to answer `not_found` for ever (bug 546).
- A validator gives up its check of missed epochs only once every replica has said that it has pruned them (bug 342).
- A replica with a disk from before an accepted loss no longer holds up a validator's check with its old messages once it has caught up (bug 495).
- `ValidatorSeatless` also fires while the seat has another playing key. `/readyz` and `kestrel bond` say that a new seat needs `kestrel playing-key` (bug 391).
- A watcher gives up the epochs that it missed only once every replica has said that it has pruned them. It waits up to 30 s for one that does not answer before it is ready. The Go client tells the two cases apart with `ErrUnheard` (bug 560).
- `kestrel playing-key` says which `owner` the validator's settings need. The runbook says what to do first if the old key owns the seat (bug 561), and every setting that a replica's new IP address must go into (bug 562).
- A validator keeps no copy of the game, never waits for its disk, and catches up from the replicas alone. It needs `key`, `chain`, `authority` and `seat_ports`, and serves only its status and metrics.
  The settings `genesis`, `replicas`, `peers` and `doors` are gone, and so are the metrics `false_claims`, `agrees`, `moves_in_flight` and `moves_missed_total`.
- A validator with a small heap collects its garbage less often, so that collections do not hold up each round after a restart (bug 215).
- `kestrel watcher` serves balances, verdicts, pages' proofs, the explorer and the wallet page. `kestrel provider` is a watcher that buys withdrawals.
- States and inboxes are fetched in checked parts from every replica at once, through the service `Parts`.
- A follower that is out of date, or whose disk hangs, gets parts and the list of seats from its peers. A validator that reached only such followers used to count as heard and be unable to play, so a lie could win (bugs 380 and 381).
- A validator leaves a path to the leader, direct or through a follower, as soon as it costs a tick, falls silent or falls behind.
- **`seat_ports` must be in the order of the replicas' numbers,** with `none` for one that is skipped. An older `kestrel init` began the list of each validator but the first elsewhere, so put those in order.
  Whoever holds some of a validator's paths, or once did, can no longer keep it from the others (bugs 1 and 2).
- A forged ICMP error can no longer have a validator's hails lost (bug 270). A replica notices a firewall that begins to track its seats' port while it runs (bug 271).
- A flood of calls no longer keeps out a validator whose path drops UDP, or SYNs that carry data (bug 49). A replica whose kernel sends no SYN cookies reports the defence `badges`.
- Copies of knocks have an allowance for each address, so that whoever holds a path cannot draw them without end (bug 340). With `nf_conntrack_tcp_loose` at 0, a full table of flows always stops the ticks (bug 343).
- Two validators that share a key have a queue each for their calls, so whoever reads the packets of one cannot keep the other out (bug 127).
- Once ticks are at stake in a game, a validator keeps a relay through every follower, and the leader repeats a stalled turn's questions on all of them. Four held paths then cost about one tick, where they cost 16 for each break of the fifth (bug 9). Heads, questions and backings are a few bytes longer.
- A new leader, a leader that stalls, and a hung validator that shares the key no longer cost a seat tick after tick (part of bug 9). Nor does whoever holds that other validator's paths (bug 60),
  or a head in another replica's name (bug 56). A seat may now hold 12 playing connections at the leader, where it had 4.
- Two validators that share a key have a ticket each, and neither can use up the other's calls or end its downloads (bug 125). A validator with some `seat_ports` out of order sets `kestrel_defence_off` (bug 126).
- The holder of a replaced key can cost a validator at most one rebuild, and an honest change of key costs it nothing (bugs 7 and 40).
- Validators, watchers and providers follow a ledger that has been restored from a backup, without a restart (bug 8). The files of verdicts have version 2, and older ones are not read.
- `ticks_left` counts the ticks that the true claim has lost, so a decoy cannot hide a theft. A validator whose moves are kept out is not `ready` (bug 19).
- A validator that was cut off checks the epoch that it missed (bug 26). **A restart no longer clears its alarm:** delete the file `alarm` in its data directory (bug 57). That file is synced, and no replaced key can clear it (bugs 120 and 121), nor can a disk that is slow or fails at a start (bug 140).
- A validator that is restarted or returns after a record checks that epoch, for which replicas keep a third inbox (bug 26). **A watcher keeps a state on its disk,** `checked-state`, and executes the epochs that it missed, so it has their verdicts and finds a lie that won one (bugs 26 and 186). Until it has, it is not ready and buys nothing (bug 205).
- **A validator or a watcher checks every epoch that it missed, even from an empty disk,** unless that is pruned, and `trusted_epoch` in its status says what is left (bug 26). A watcher so gets back the verdicts that it lost. `checked-state` has version 2.
- Neither a lie that was cleared nor one replica with a short retention keeps a validator from raising the alarm (bugs 341, 342 and 427).
- No quote outlasts the first block in which a lie could win, so **a provider pauses at the end of a disputed game** (bug 58).
- A replica that hangs no longer lets strangers make a watcher's feeds unavailable (bug 51). A watcher that is behind gives no verdict that a restore has undone (bug 185).
- If a block ever refuses a move that the lane took, no later block of that round is a tick either (bug 52).
- Execution is no longer several times slower on Intel processors with AVX-512.

### Users

- **`kestrel withdraw --fast` pays in one block.** A withdrawal carries up to four providers' quotes, and needs nothing on the ledger. Open offers and the `buy` move are gone, and `--max-offer` is now `--max-cost`.
- A fast exit asks a provider again if its answer is lost. Providers read a tally of the claims after every block, and so keep buying through any attack within the budgets.
- **No payment is made twice.** A move's id does not cover its tip, so an order can be stored, and signed and sent any number of times. Commands keep theirs in `--orders-dir`, and pay anew only with `--anew`.
- **`--reference` names a payment,** which is then made once whatever its caller heard (bug 108). A failure of `timeout` that nobody has waited for no longer makes a retry pay again (bug 149), nor does a draft that a killed try left behind (bug 187).
- A command pays once though `timeout` fails it as it exits (bug 105, on Linux 6.15 or later), or its caller's caller is killed (bugs 106 and 145). Payments that are left in the background (bugs 107 and 146), or made side by side with `--anew` (bug 109), are all made.
- A copy of a key finds the key's orders, by way of a link in `~/.local/state/kestrel/orders`, and **refuses to repeat a payment whose order has been deleted with them** (bugs 304 and 350).
  So it does if they are replaced by an older copy, also with `--orders-dir`, or if the order is unfinished in another copy (bug 159). After deleting an order by hand, delete the file that the error names too.
- Equal commands make one move though one has `--anew` or a new copy of the key, or has its directory deleted under it (bugs 361 to 364). `kestrel unbond` also takes what was staked since its first try (bug 365). An empty `--reference` is refused (bug 366).
- A command with `--anew` leaves its order only to one that has joined it (bug 440). Of two equal commands that overlap, with copies of a key that each have a directory, the slower is refused (bug 442).
  If the quicker has deleted its directory by then, the slower reports its move (bugs 443 and 444), also if a third job deleted the order while the quicker ran (bug 480). Commands with two homes that share an order leave no trace behind (bug 445). A `--reference` that is not UTF-8 is refused (bug 446).
- An order also stays for an equal command in another directory that was refused or killed, so its retry does not pay again (bugs 481 and 491). Jobs with `--anew` that delete their keys neither leave a payment refused nor share one (bugs 482 and 492).
  Commands that all succeed leave no trace or order to stop the next payment (bugs 444, 493 and 494).
  The order stays for a refused command even if that began first, or one with `--orders-dir` ends last, and two commands no longer refuse each other (bugs 530, 532 and 533). A retry with `--orders-dir` leaves no order to pass for the next payment (bug 531).
- **A directory that is named with `--orders-dir` no longer has payments of its own** (bugs 555 to 558). An equal command with another directory is refused, where it used to pay again, and the error says which to name.
  To make equal payments side by side, use `--anew` or two references. A reference's text cannot be used again in another directory. No error advises another directory in place of one that has been used.
- A TypeScript client whose own thread is busy no longer takes its replica for silent (bug 360).
- A command pays once though it is killed as it exits (bug 303, on Linux 6.15 or later). For that it leaves a short process behind, which **a container's first process must reap**. Stopping that process swallows no payment (bug 302).
- On the wallet's page, "Get a new price" makes no second withdrawal if the first has gone ahead meanwhile (bug 305).
- Equal payments with `--anew` can be retried side by side (bug 301). A reference is not paid again on a watcher's old word (bug 300).
- A command that is killed just as it stores its order no longer lets an equal one that is running make a second (bug 310).
- Neither client takes a slow replica to have pruned an answer (bug 157). A key that is unpacked elsewhere with an older copy of its orders does not repeat a payment (bug 156).
- `Follow` waits longer for a stream if no replica begins one in time, so watchers and providers keep up with distant replicas and quick blocks (bug 312). A validator's status gives no span of another epoch (bug 313).
- **Equal commands that overlap make one move,** unless the later has `--anew`. A command that is stopped, or whose parent has ended, keeps its order for the next try.
- A key file that is named by a link shares its target's chain and orders (bug 192), and keeps them though the target is made anew (bug 202). The example exchange follows an order whose request was dropped (bug 193).
- A signed order that is refused or not sold is said to be possible until its expiry. The page calls one from before the retention "too old to tell". The ledger's word on a withdrawal goes before a watcher's.
- A stored payment keeps its limit on an account's price, in format 2. In TypeScript a limit of `0n` now means nothing, and `sell` throws the refusal `expired` once it is true.
- Clients name their chain in the header `Kestrel-Chain`, which nodes check; upgrade nodes before the pages that call them. A key is pinned to its first chain even if that was named. The example exchange requires `-chain`.
- A call that has had no answer for 15 s is made again at the next replica. A call to a watcher or a provider ends after 30 s.
- Moves may carry a tip, and clients bid the going rate by themselves. Free withdrawals are sure of half of the users' lane.
- Each account has one feed, which replaces `Payments`. It lists fees, tips and new playing keys, and adds up to the ledger balance. Any move can be looked up by its id. Clients give a verdict only if every watcher gives it.
- There are a TypeScript package, a wallet page, and an example exchange. Both clients sign through an interface, and start at a random replica unless told `InOrder`.
- Clients refuse plain text to another machine, and `--trust-network` is gone. On a terminal, a command shows its terms and asks before it signs, unless given `--yes`.
- Amounts on the command line are dollars, not cents. Addresses have a checksum. Keys that anyone can sign for get no account.
- There is room for 8,388,608 accounts. Past 5 million their price rises from $1 to $60, and a payment names the most that it will pay (`--max-account-fee`).
- In both clients, feeds and lists of withdrawals go as far back as the replica that keeps most (bug 403).
- A feed that is paged newest first refuses a cursor below the floor (bug 161). A page of the outbox that is sent again is told its block (bug 162). A replica that is cut off just after its leader has refused a move no longer holds the call (bug 164).
- Neither a free rekey nor a payment hides the going rate (bugs 165, 421 and 425). The wallet's page promises no withdrawal on which it has no verdict (bug 166).
- The going rate counts transfers and deposits that wait for the inbox, and outlasts the close of a full epoch (bug 510). A payment may tip the money that it used to set aside for an account that exists (bug 511).
- A second tab can no longer leave the wallet's page dead, and a page that was left so works again (bug 512). An order that was not made stays in the page's list (bug 514).

### Guests

- A record in the outbox names its epoch, so a guest that stops early no longer has old withdrawals paid again. The balances have moved too, so guests must be rebuilt.
- A guest has a contract, on which `kestrel init` tries it.

### Operators

- `kestrel init --authority` adds a random ending to the chain's name. Two runs with the same keys used to found chains with one id (bug 570).
- A backup holds the certificates that have replaced keys, so a restore no longer trusts the old ones. **Take a backup after each replacement** (part of bug 525).
- A replica that is restored from a backup which has lost a whole file reports damage, and no longer calls those blocks pruned (part of bug 460).
- **`accept_loss_after` takes a number that is new for each loss,** and no longer the entry. The gate gives it in the same words as before. A setting that is left in a file does not fit a later restore, even on a new machine (bug 423).
  Raft's protocol is now `kestrel-stream/9`, so upgrade all five replicas together.
- A used `accept_loss_after` stays used under a new `data_dir` or `peer_listen` (part of bug 423). Founding with `kestrel found` voids that replica's words from `kestrel init` on the same machine, even those that it never saw (part of bug 441).
- A swamped public port lets some callers in by lot, and resets those that it would not reach (bugs 32 and 136). It charges for headers and repeats, and refuses segments under 500 bytes. A validator's port gives strangers 5 Mbit/s (bugs 36 and 139).
- A watcher syncs its verdicts, and holds them until its disk has taken them (bug 16). Calls that cannot fit no longer slow the building of blocks (bug 44).
- `kestrel init` refuses blocks that no replica could carry (bug 45), and copies no private key into `ca.pem` or `tls.crt` (bug 41). **If you gave it a file that held both, replace that key.**
- **The leader probes its link,** by UDP between the replicas' seats' ports, so a flood that is pulsed or upstream helps no lie, if the probes cross it. A burst that loses nothing no longer voids a round, unless most replicas are close together and some seat was not heard. That doubt lasts for 6 s after the burst (bug 144). A replica that listens on every address needs `seat_address`, which `kestrel init` writes.
- A leader that is deaf in spells hands over (bug 284).
- **Every ledger but a trial on one machine needs a beacon** (bug 112), so set that before you upgrade. Run `kestrel beacon` at another site, and name it in `beacons`, or with `kestrel init --beacons`. Without one the replicas are not ready, and tick only while every seat is heard, unless `without` lists `uplink` (bugs 330 and 331). Probes leave by the seats' interface, whatever the routes say, and a beacon's echoes must return by it (bugs 170, 225 and 226). With a beacon, peers may be probed over a private network (bug 227). Small datagrams take no room at a beacon, and nor do echoes that cannot leave (bugs 228 and 282). A beacon or a peer that has been near stays so, and the replicas at a site tell each other of such a beacon (bugs 280 and 332). Behind a NAT, echoes must come by `seat_interface`, or with beacons by the interface at which a seat has called from the Internet, and until then by the default route's (bugs 281 and 333).
- A replica's `/readyz` fails while the probes allow no tick, though it still answers its clients (bug 171).
- A follower on a thin link is spared the probes and heartbeats that a majority can do without (bug 98).
- `deploy/` has firewalls that track no open port, and the replica's unit allows netlink. A node whose defence against lies cannot work does not start, unless `without` names it. The alerts `DefenceOff` and `LinkJammed` are new.
- **Empty disks no longer found the chain again.** `kestrel init` gives each replica a word in `founding/`, which it deletes at its first start and which lapses after a week. `kestrel found` gives another.
- `kestrel safe-to-stop` also wants the other replicas to reach each other, and sees files of blocks that are cut short. A longer retention survives an outage.
- A replica that loses a block which its peers have pruned keeps its floor, counts as a lost disk, and asks for the block from a backup (bug 400), also if it has no index and the file is cut short or has lost slots (bug 460). One that has settled for less history than its retention does not wait for a dead peer after a restart, which a new file, `archive/settled`, tells it (bug 401).
  An upgrade from a release that wrote no `archive/floor` may also make the retention longer (bug 402).
- A spent word that is copied back does not count (bug 116), even after a later one was given (bug 147), or if the `.spent` file is damaged (bug 150).
- **A word counts only on the machine where it was given** (bug 190), so a first start on several machines needs `kestrel found` on each.
  Clones that share a machine id are told apart by their host names (bug 201), and a copy of `founding/` that is laid over it brings no word back (bug 200).
  No copy of a word from `kestrel found` counts, and it lapses at the next boot (bug 292, version 3). That command refuses a replica that has blocks, and a running replica spends a word that comes late (bug 294).
  Of all the copies of a word from `kestrel init`, only the first to be used counts, and none after the next boot (bug 293, version 4). The replica's unit has a second state directory for that. A word that `kestrel found` replaces counts as used (bug 441).
- **The replica's unit no longer passes `--data-dir`.** Before you install it, set `data_dir = "/var/lib/kestrel/ledger"` in `config.toml`. `kestrel found` did not see the flag, and so gave a word to a replica that had blocks (bug 410).
- A follower that is behind borrows each piece of a part from one peer. Beside liars, a validator that reached only that follower got a quarter of its share of the link (bug 380). **The request is now `/loan/2`,** so a follower borrows only from replicas of its own release.
- A follower relays seats while its gate is shut. Whoever held the leader's link could keep a validator out once the followers that it reached had restarted, and have a lie confirmed (bug 430). It also admits them by its peers' list, even if its disk is from before an accepted loss (bug 431), and borrows the messages that such a disk has wrong (bug 471). Upgrade validators with the replicas.
- The runbook's way to give up a block now also works if no replica has pruned it, or if several have lost it (bug 520).
- Damage to the old blocks of a backup no longer passes for pruning when it is restored. Run `kestrel backup` once more to mend an existing one (bug 474).
- A replica that cannot read a part of a state counts it as lacking (bug 475). An emptied one no longer gives up blocks that a peer cannot read for a moment (bug 476).
- A replica that knows no leader asks its peers, so it relays seats though it takes no calls (bug 477). A leader that cannot store a recorded state again hands over (bug 478).
- A leader that cannot read an epoch's messages, or store an uploaded state, hands over. A file of blocks that cannot be read is named in the log, and counts as lacking (bugs 566 and 567).
- A leader that lacks some of the recorded state or of the newest inboxes for 16 block times hands over, if a peer can help. A part that is mended is read back (bugs 572 and 573).
- A restarted follower that reaches only its leader relays seats, and a detour that loses moves between two followers is given up. Either let a lie be confirmed (bugs 472 and 473).
- A replica that restarts while it cannot reach the leader passes its gate through a follower, and `/readyz` no longer says that it is fetching when it is not (bug 411). Raft's protocol is now `kestrel-stream/8`, so upgrade all five at once.
- `kestrel backup` fails if its directory is on a disk that `/etc/fstab` or a mount unit names, and that is not mounted (bug 353).
- `kestrel backup` fails if the replica has lost its newest blocks or is still being refilled (bug 290), and for as long as the backup lacks blocks that it once held (bug 291).
- A copy of a state goes on where it was if its connection breaks (bug 295).
- A disk from before an accepted loss gives no wrong answer, and no other replica takes its blocks (bug 115). The index has a new format, and is built again at the first start. A failed write of its manifest no longer ends the replica.
- `kestrel ledger` is now `kestrel replica`. Daemons read only variables that start with `KESTREL_DAEMON_`. `--doors` is now `--seat-ports`.
- **Replicas delete blocks after 30 days,** unless `retention` says otherwise. A question about older ones is answered "pruned".
- **Open the seats' port for UDP too.** A flood of calls then cannot keep a validator out, wherever it calls from.
- **The peers' port needs no firewall.** A caller without a key can no longer end a replica, slow it or keep a peer out, and running out of open files ends none.
- **A leader that its followers cannot relay seats to makes no tick, and hands over** (bug 3). So does one that they cannot forward to, or that cannot ask them who holds a state, though it still ticks.
  A follower that is behind still relays, and one that is behind or heard late does not vouch for its leader (bugs 130 and 131). One that no longer hears its leader still relays to it (bug 143).
  A follower that cannot forward is not ready (bug 31). Relays stay inside TLS between replicas. The alert is `LeadersUnfit`.
  A round waits for a relay that is slowed or delayed on its way to the leader, and one that would need over a second for each round trip counts as failed (bugs 65, 213 and 250). A small turn must first use its spare time (bug 180), and a follower that is cut off holds up a round for at most two blocks (bug 214).
  While handshakes with the leader are slow, relays share a standing connection, `kestrel-tunnels/1`, so seats that all ask at once do not depose it (bug 175). Only eight handshakes with a near leader are under way at once (bug 320).
  A tunnel fails unless its knock is answered within 2.5 s of the dial (bug 210), and no detour leads through a follower that has never heard the leader (bug 211).
  A follower whose tunnels fail, or that has never heard its leader, relays through another follower, so a validator needs to reach only one (bug 143). The protocols are now `kestrel-stream/8`, `kestrel-tunnel/5` and `kestrel-detour/1`.
- A leader that cannot commit, or whose links are slow, hands over. Replicas that are equally slow keep their leader, and can elect one though each flush takes seconds. A log that hangs no longer fills the memory.
- A replica catches up over a slow link. While it copies a state, every peer keeps the log for it, up to 256 MiB and the size of that state.
- Followers time their links to each other. So a slow leader goes once the others' links recover, its heir has good links, and two dead replicas cause no useless elections (bugs 135, 176 and 177).
- A booting replica no longer asks without end for an entry that its leader has compacted away (bug 151).
- `kestrel safe-to-stop N` says whether the ledger can do without a replica and its disk. Going by `/readyz` could destroy old blocks.
- The authority gives a replica's place to a new key with `kestrel certify`, also while the chain is halted. `credentials/` now holds `replica.key` and `certificate.json`.
- `kestrel init` sets up TLS or takes your certificates. It writes `authority.key` and the owners' keys, or takes addresses alone. It gives each owner $100 for fees (`--owner-funds`), and refuses a key that is given for two accounts.
- A replica mends a damaged disk from its peers, and stops serving and leading while its disk hangs. A leader does not wait for its own flush, and hands over if its disk falls behind. No node waits for its log, or dies of SIGHUP.
- A replica's settings name its `chain`, as a validator's do. Without that it cannot start on a peer's genesis. On a full disk it stops with one sentence.
- The public port gives its callers timed turns. Strangers get HTTP/1.1 and requests of 96 KiB, and HTTP/2 and gRPC are for `exempt` callers. Its metrics have new names.
  A host goes ahead of others only for the cost of one call. The Go client finds out by itself whether it may use HTTP/2.
- There are alerts for a validator that is not defending, a short escrow, a guest that makes money, and disks that hang or fill. `ProviderAtRisk` is now `LieWinning`, and `FalseClaimLeading` is gone.
- **Back up with `kestrel backup`, and no longer with rsync,** whose copies could lose old blocks, or restore a chain that never paid again. It takes over a directory that rsync has made.
- `kestrel backup` fails if the replica's oldest or newest file of blocks is cut short, and the backup lacks those blocks (bug 191). So it does if the oldest has gone without being pruned (bug 203).
- **A replica needs 6500 GB, and not 600,** to hold 30 days of the fullest blocks (bug 50). It shows the size as `kestrel_ledger_disk_needed_bytes`, and a smaller disk fires `DiskTooSmall`.
- There are `kestrel --version`, a Grafana dashboard, and steps for a backup, a restore and a rollout.
- A disk from before an accepted loss can no longer have other replicas drop their recorded state, or have `safe-to-stop` refuse them all (bug 163).
- The replica's firewall lets its machine call the others' public ports, as `safe-to-stop` does; load it again (bug 168). A replica that keeps restarting no longer silences `LedgerStalled` (bug 169).
- `kestrel generations ADDRESS` succeeds only once that key holds a place (bug 422). `accept_loss_after` counts once, until the replica is started without it (bug 423).

### Testing

- `tools/test` runs the tests, and says in a few lines what it skipped.
- `proofs/check` searches models of the game, the tick rule, the boot gate, the founding and replaced keys, and requires each to fail when a rule is taken out.
- Drills can flood both ports, hang and damage disks, replace keys, run hostile providers, and keep a rate with a connection for each request.
- `kestrel load`, `attack` and `flood` can join a pruned chain.
- The checker fails a true move that misses its second tick, blocks that stop ticking, and a payout that is late in seconds. It excuses starvation only as far as a drill has measured it.
  Of the elections that no fault explains it excuses only the first in full, and reports `unexplained_elections` (bug 54).

## The first version (5865837)

The ledger, the game by plain bisection, the validator, the explorer and the drills.
