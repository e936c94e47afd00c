# Bug 32: cheaper hosts kept every user out

**How it showed.** 65,536 hosts made 1,000 calls a second at each replica. Of 40 users who knew all five and kept trying, none was saved in two minutes. One IPv6 /40 holds that many hosts.

**The cause.** Heavy hosts were served strictly cheapest first. A withdrawal costs a little more than each host of the flood chose to, so its turn never came, and each try made its host dearer.

**The fix.** No ranking by address can tell the user from the flood, so a lottery bounds his wait (`internal/sys/daemon/draws.go`). The port is *swamped* once heavy callers have waited for a second without a break.
It then turns away at once a heavy newcomer who is dearer than any that it has lately reached, so that he can try again soon. About every 80 ms, at a secret time, one who would be turned away is let in, and goes before the other heavy callers for 10 ms.
The winners' time comes out of the heavy callers' quarter, so light callers lose nothing, and `TestThousandsOfFreshHostsSpendLittleAheadOfUsers` passes unchanged.

**The tests.** `TestFreshHostsCannotKeepAWithdrawalOutOfEveryReplica`, on real processes, one run of each. `TestAUserIsServedHoweverManyHostsAreCheaper` plays the schedule alone.

| the flood | saved before | saved after | slowest |
|---|---|---|---|
| uploads, over IPv4 | 0 of 40 | 40 | 16 s |
| uploads, from one IPv6 /40 | not run again | 40 | 17 s |
| unread answers, at one replica | not run again | 40 | 3 s |

**What it cost.** Under a flood, winners take up to half of the heavy callers' time, and most winners are the flood's. A dear host, such as a watcher's, is then reset where it used to wait.

**What failed.** The first trial put the winners ahead of light callers, which let fresh hosts spend more ahead of users. It also counted the port as swamped by the length of its queue, which an attacker can keep short.
One run over IPv6 saved nobody because its namespace did not let the users bind their addresses, so they never called. The flag's help now names that setting.

**What is left.** The wait is a matter of chance, and grows with the flood's calls a second. A caller who does not try again gains nothing, and a call for a list or a stream gets no prize.
IPv6 is still charged only by 56 bits: charging a whole provider's prefix would let one of its customers make all the others heavy.

**The attack on the fix.** In the schedule's simulation, two floods kept a user out of the draws: [bug 136](bug-136-false-hope-kept-a-user-out-of-the-draws.md). One that let the queue drain in every second did not, since each drain gave him a turn.
A flood from endless IPv6 prefixes was only reasoned about. Its hosts are all light, so it may hold every place without swamping the port, and there are then no draws.
But no place is held for much over 3 s, and a user's call is as likely as any other to get one that falls free. No promise was seen to break.
