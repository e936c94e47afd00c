# Bug 1: whoever once held one path could keep a restarted validator out

**How it showed.** Someone held the path to one follower for 75 s. He answered each call with a notice in another replica's name, for a ticket that was yet to come, and kept
134 knocks for each of the five. Later he held no path, and the validator restarted. He spent a knock whenever a replica would admit a call, so every true call was too soon. The lie was confirmed.

**The cause.** A seat took any replica's notice at any address, and tickets counted up.

**The fix.** `seat_ports` is in the order of places, and a seat knocks at an address only for that place. The next ticket is a MAC of the last.
So he is left with one knock for each purpose, at the one replica whose path he held, and it dies with the seat's next call there. That can cost one call, once.

**Other ways to gather knocks,** which we looked for:

| by way of | why it fails |
|---|---|
| a notice that says that a relay's knock was passed on | The seat used to move to the follower's next ticket on that word, which would have given the MAC away. It no longer does. |
| a welcome from a thief with the leader's key | Only a replica's own welcome moves its ticket, and only from the ticket that the knock had. |
| a replica that restarts, or has a new key | Its tickets start at random. |
| a validator that restarts | Tickets are the replica's, and do not go back. |
| a new playing key | The old key's knocks fail their MAC, and the next tickets are made with the new one. |
| a twin | That worked, and is [bug 60](bug-60-one-twin-used-against-the-other.md). |

**The tests.** `TestWhoeverOnceHeldOnePathCannotKeepARestartedValidatorOut`, on real processes: before, he spent 278 knocks and the lie was confirmed; now he has one, and the truth wins.
`TestNoKnockForOneReplicaIsSentOnThePathToAnother` and `TestOfTheKnocksThatAreKeptOnAPathOnlyOneIsEverGood` need no sockets.

**What it cost.** The knock's version is 5. A list in another order no longer works, and the log and the status say why. `kestrel init` used to begin each validator's list at another replica, so older settings must be put in order.

**What we did not take.** Tying an address to the first place that answers there needs no order. But the first notice may be the attacker's, and he would name the replica on the sound path.

**The attack on the fix.** It held. We read it for a way to learn the next ticket, from another purpose, process or replica, and found none. Its reproduction passes on real processes.
But a list that was only partly out of order lost paths while the validator said `ready`, which is [bug 126](bug-126-ports-out-of-order.md).

**A second attack, on real processes,** was on bugs 1, 2, 60 and 125 together. He held all five paths of one twin, through three restarts, and four of the other's. He answered their calls with notices for other purposes and from other replicas,
some with the sound replica's ticket, salt and grant under the held one's certificate. He kept 2,077 knocks, and replayed them 7,215 times at the leader and the sound follower, as calls and as hails. The truth won, in one run with a window of 35 ticks.
