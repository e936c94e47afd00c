# Bug 4: the rule on jams was off, and nothing said so

**How it showed.** Under `deploy/kestrel-replica.service` a flood let a lie win, and no replica counted a jam. Four ordinary networks had the same effect: a name on a host
with only IPv6, a name whose seats come by a second interface, an address on the loopback device, and a container.

**The cause.** The unit forbade netlink, so the interfaces could not be listed. The code dropped that error, and took every doubt about the interface to mean that none need be watched.

**The fix.** Doubt now means that every interface but loopback is watched, which needs no netlink. The unit allows netlink too, so that the right one is usually found. A replica that cannot read
the counter does not start, unless `seat_interface` is `none`. The counter's file stays open, so a replica that has run out of files still reads it.
No counter inside a container shows a flood of the machine's other ports; [the probes](bug-05-floods-that-no-counter-showed.md) do. A ledger of one replica has nobody to probe, and starts only
if `without` says so. Package `defence` holds the list of what is off, for the log, the metric `kestrel_defence_off` and the alert `DefenceOff`.

**The tests.** `TestAReplicaWatchesItsLinkUnderItsSystemdUnit`, `tools/repro/unwatched-links.sh` and `tools/repro/jam-under-systemd.sh`. `tools/repro/as-shipped.sh` plays a game with unprivileged replicas behind the shipped firewalls. A seccomp filter that is built from the unit's line stands in for systemd.

**What it cost.** Where the interface is in doubt, heavy traffic on another one, such as a backup, slows the game's clock until the operator names the right one. There are two new settings, `seat_address` and `without`.

**What failed.** The first form took a malformed address for one that strangers can reach, and refused to start the tests' lone replicas.

**The attack on the fix.** The code was read, and `unwatched-links.sh`, `jam-under-systemd.sh` and `as-shipped.sh` were played again. No way was found to turn the counter off without a word.
