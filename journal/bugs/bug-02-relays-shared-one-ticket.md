# Bug 2: whoever held two paths could keep a validator from every relay

**How it showed.** He cut the path to the leader, and drew knocks for the leader on the path to one follower. Whenever the seat had fetched the leader's ticket through another follower, he spent it.
The lie was confirmed with three paths sound.

**The cause.** All relays shared what the seat knew of the leader, the leader's ticket, and its limit on calls.

**The fix.** [Ways share nothing](../../docs/protocol.md#the-seats-port). A notice counts only at its own address. The knock for the leader names its follower and repeats that follower's ticket, and the follower checks both.
So each way has its own ticket and limit, which its follower keeps. That knock shows no badge, so a follower's path does not open the seat's lobby at the leader.

**One more thing was shared.** A new relayed line replaced the last relayed line, through whichever follower. With a limit for each way, one kept knock could then have pushed out each sound relay before it had sent its backing.
Each way now has places of its own: four if it is direct, and two for each follower.

**The tests.** `TestWhoeverHoldsThePathsToTheLeaderAndOneFollowerCannotHaveALieConfirmed`, on real processes: before, he spent 50 knocks and the lie was confirmed; now he has none to spend, and the truth wins.
Also `TestARelayedKnockShowsNoBadgeAndIsGoodOnlyForItsOwnCall` and `TestCallsPushOutNoLineOfAnotherWayOrOfATwin`.

**What it cost.** A knock is 5 bytes longer. A seat can hold 12 lines at the leader where it had 4, and make it do six handshakes a second where it did three.
Where no hail is answered, each call for a relay takes one more try, to fetch the ticket.

**What failed.** With nothing shared, the first call through each follower would fetch the leader's notice, and the second would be too soon. So the seat takes the leader's certificate from its roster.

**The attack on the fix.** It held for a lone validator. We read it for a relayed knock that is good twice or at another follower, and found none. Its reproduction passes on real processes.
With a twin, a lie was confirmed beside a sound path: [bug 125](bug-125-a-twin-was-always-too-soon.md). The cost of twice the handshakes was not measured.

It also held on real processes in [the second attack on bug 1](bug-01-knocks-kept-for-later.md), whose knocks for relays were replayed at the one sound follower. Its own reproduction still passes after the fix of bug 49, with no knock to spend.
