# What the hearing still lacks

The design is in [hearing](hearing.md), the attacks on it in [stealing-hearing](stealing-hearing.md), and what went in [deleting-the-relays](deleting-the-relays.md).

## Open

- A block of 4 MB takes about 0.9 s to commit at 100 ms and 0.1% loss, and the bound assumes 0.5 s. Simulated liars then [reach 696 of the 700 blocks](links.md#on-real-tcp). No lane of 8 MiB was timed.
- A replica that restarts reports a round after 1.25 s, though no seat may have dialled it again. It counts as one of the two bad paths.
- A start reads the log and the archive before it opens its ports. A follower that is behind gives no annals or old inboxes.
- Pooled moves are held both decoded and encoded, which is up to 250 MB.
- No metric counts rounds, void rounds or closes.

## Where to attack

- [The trains of probes](bugs/bug-283-a-fair-queue-passes-the-probes.md#what-is-left), with a pulsed flood behind a fair queue.
- The bound. [About thirty of the greedy liars' plans](changed-tests.md#the-bound) were tried, each in a single game. The liars on the real ledger are much weaker.
- The cap on debt, and late claims.
- A head's `Claimed`, `Rival` and `Ticks` come from the followed call, which can be a long round old.
- `go run -C tools ./mutate hearing` was run only on its first 750 edits, and on [196](mutation.md#a-sample-of-the-hearing) of the 1,139 in `pool`, `round`, `seat` and `turn`.
- Scenario files cannot aim the liars at one replica. `kestrel attack --leech --seat-ports none,ADDR,none,none,none` can.
