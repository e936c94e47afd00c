# Bug 547: nobody notices that a detour's first leg is slowed

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**How it showed.** The author of the fix for [bug 473](bug-473-nobody-judged-a-detours-first-leg.md) found it, by reading. No game has been played against it.
It needs a seat that reaches only one follower, harm to that follower's own tunnels to the leader, and a hold on its link to the next follower.

**The cause.** Accounts and asides find a tunnel that has all but stopped. One that trickles is found only by the leader's markers, which cannot pass what was sent before them.
But a detour is two tunnels, and the follower in the middle sends each marker back itself. So the marker is on time while the move is still on the first leg.
The leader takes the seat for slow, gives it no time back, and fails no tunnel. The route then keeps to that detour, though others may be sound.

**The test.** `TestAMarkerDoesNotPassAMoveThatIsSlowedOnADetoursFirstLeg` is expected to fail. It has three replicas whose Raft never ticks, holds a move on the first leg, and sees the marker come back. With no detour it does not.
So it shows the cause, and not how many ticks a lie would gain.

**What a fix needs.** The follower in the middle would pass each marker on, and so the first leg would be timed too. But a late marker counts against that follower and its leader, and a link between two followers must not be able to depose a sound leader.
So the leader would have to learn which leg was slow, which changes the tunnels' protocol. That has not been tried.
