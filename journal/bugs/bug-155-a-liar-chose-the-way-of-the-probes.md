# Bug 155: a liar chose the way of the probes

**How it showed.** By reading the fix of [bug 333](bug-333-the-default-route-led-astray.md), which caused it. No theft was run.
It needs a NAT, a second way in from the Internet, and no `seat_interface`. A liar calls a new replica first, by the second way, and the probes follow him. He then floods the uplink that honest seats use, and no probe sees it.

**The cause.** A seat's call was believed, and most seats may lie.

**The fix.** No call moves the probes. If any seat from the Internet has come by another interface than the one that was guessed, the replica allows no tick from its next look, which comes within 10 s, and gives up the lead. If no other replica can do better, `/readyz` asks for `seat_interface`. That covers bug 333 too.

**The tests** are `TestASeatsCallFromTheInternetDisputesTheGuessBehindANAT` and `TestNoTickIsAllowedWhileTheWayInIsDisputed`. The first replaces bug 333's, which demanded that the probes follow the first call. Neither was run on the old code, which lacks what they ask about.

**What it cost.** On such a machine one call stops the replica's ticks until its operator names the interface. That is so even where the corrected guess would have been right.
A replica that listens on every address is in the same case while its `seat_address` cannot be looked up.

**The attack on the fix** was by reading. An interface without multicast, such as WireGuard's, disputes nothing.
