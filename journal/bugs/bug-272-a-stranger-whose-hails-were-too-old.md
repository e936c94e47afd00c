# Bug 272: the stranger in the firewall's reproduction had lost his teeth

**How it showed.** By reading. The stranger of `tools/repro/full-firewall.sh` sent hails of version 4, and the knock's version has since become 6. No replica answers those, and a full table forgets first the flows that have had no reply.
So the script could have passed with a firewall that tracks the port.

**The fix.** The script reads the version from the source. Behind a firewall that tracks, 261,427 of the table's 262,144 flows were then ones that it does not forget. Behind the shipped one the table stayed empty, and the truth won.

**What it cost.** Nothing. Only the script's program changed.
