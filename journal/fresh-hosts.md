# How much a fresh host may spend ahead of a user

**The problem.** The public port serves light hosts first, and a host that it has never seen is light. Its allowance covered a few withdrawals. So 4,000 fresh hosts that all spent theirs at once
[let no user in for ten seconds](stealing-turns.md). `mob.toml` missed that, since its users come when the allowances are long spent.

**The choice.** The port cannot tell a fresh attacker from a fresh user, so it can only make the head start small. The allowance now covers one connection, its handshake and one withdrawal.
A turn is shorter, so that a host cannot go far beyond that. A host also gets one stay a minute, where it could renew its place by connecting again.

That allowance is too small to decide who is put out of a full port: a crowd whose members each made a few calls would put each other out. So a second, higher threshold does that.

**Measured.** In `burst.toml` 100 users a second come together with the 4,000 hosts, for half a minute, and each tries once. One run at `a213a99` saved 92% of them, with a p99 of 1,995 ms.

**What is left.** Each fresh host still goes once, so the users who come in the first seconds may be turned away, and more hosts make that longer. A client then tries another replica.
Our own clients cost more than this allowance, until [an attack](stealing-turns.md#the-second-attack-real-clients-were-never-light) showed it.
