# Bug 880: a firewall that was loaded late went unseen

**How it showed.** [Deleting the relays](../deleting-the-relays.md) left `recheckTracking` with no connections to look at.

**The cause.** Once a second the port looks whether a firewall has begun to track its seats' connections. It went through the relays' list of those, which the hearing left empty.
So no connection ever showed the port untracked. A replica then gave no warning of a late firewall, and any full table voided its rounds, even behind the shipped rules. No lie could gain.

**The fix.** There is one list.

**The tests** are `TestAReplicaNoticesAFirewallThatIsLoadedAfterItsSeatsHaveConnected` and `TestAConnectionThatAStrictFirewallNeverTookUpDoesNotShowThePortUntracked`. They had passed because they filled the relays' list by hand.
