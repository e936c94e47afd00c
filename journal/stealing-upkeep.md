# An attack on replaced keys, owners, pruning and the feed

Someone who had written none of these tried for a quarter of an hour to steal, to halt, or to be paid twice. Most of that was reading.
Both attacks that could let a lie win used a key that had been properly replaced, and outlasted its replacement.

## What worked, and was mended

**One head killed a validator.** A validator stores no roster, so at every start it believes whichever replica answers first. It then began a run for each epoch from the recorded one to the open one.
A thief with a replica's old key said that epoch 1 was closed and epoch 2^40 open. The loop that would have heard of the retraction was the one that never ended.

We played this against a real validator and three real replicas, all of which knew the new key. The thief sat at one address, and the others answered each call 50 ms later than it did.

| | the validator |
|---|---|
| before | It logged that the key had been replaced, never became ready, and ran out of memory at 3 GB within 12 s, under a limit of 8 GB on its address space. |
| after | It was ready in 164 ms. |

The thief can do the same at each restart, and the promises do not survive a validator that stays down. A head must now name epochs that follow each other, and the epoch that is believed never falls.
So a thief has at most a few runs going at once.

**A thief's alarm and its messages outlived it.** A false head could raise the alarm for a confirmed lie, and the validator then said that it was not ready until it was restarted.
It also keeps the messages of each epoch that a head names, and nothing deleted those of later epochs. Each would have been executed when its epoch came, and found false only at the close, which costs a rebuild in mid-game.
A retraction now clears both. The alarm was shown in a test; for the messages, the test only plants a file.

**A stolen playing key took the seat's [lobby](stealing-rounds.md) with it.** The lobby follows the last call, and the thief calls last. The owner then replaces the key, which resets the seat's connections.
Its validator has only the common queue, and a flood of calls can keep it out for good. We had the lobby go back to where the old key first called from, and [later](badges.md) tied it to the key itself.

**A customer could drain the example exchange.** A payment to a new key opens an account at the payer's expense, and the exchange debited only the amount. So each cent that was withdrawn to a new key cost it an account's price.
Against real processes it paid such a cent. It now waits until the recipient has an account.

## What did not work

- A state with wild registers, under a thief's head, was executed and proved like any other. An inbox longer than the limit is cut short before it can overflow a history.

These were only read:

- **Paying twice after pruning.** "Expired" is said only after a search from the first block that could hold the move, and the floor is read after the keys.
- **A feed that skips.** A cursor below the floor is refused, and a page ends before the first event that has no verdict. A seller who buys its own overdraft credits an address only with what arrived.
- **Escaping a burn.** A claimed bond is not free, so it cannot be unstaked. Money that is unbonding can go back into a seat, and nowhere else.
- **A false log from one old key.** Any three running replicas but one's own include one that knows of the newcomer.
- **Naming another seat's playing key.** The knock's MAC covers the owner.

## What is still open

None of these was tried.

- A thief who is heard first can still have a validator download a state of its choice, and delete the true one from its disk. If no game is open, its messages can stay in the open epoch's run until the close. Each costs one rebuild.
- Any replaced key clears a true alarm too, as a restart does. The log keeps it.
- The example exchange still bears each withdrawal's fee and tip, and does one thing at a time, so a withdrawal that waits for a block holds up its books for as much as 30 s. Strangers who can reach its watcher compete for that one's four calls to the ledger.
