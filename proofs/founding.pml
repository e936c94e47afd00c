/* How the boot gate of internal/replica/consensus founds a chain, which gate.pml takes as done.

   Five replicas start with empty disks, and each has an operator's word, which is not on its disk. Any number of them
   lose power or their disks, at any time. A gate sees all the others at one moment, which its two rounds of probes provide.

   Each WITHOUT_ name takes out one rule.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/proofs.md. */

#define COUNT(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1))
#define ALL 31
#define ME (1 << me)

/* Each of these is a set of replicas. The first two are on the disks: the log is vouched for, and it has an entry. */
byte vouched, begun;
byte word = ALL;
/* A replica is sealed once its last write behind the gate is durable. */
byte sealed, open;
/* These only serve the assertions. */
bool committed, diskLost;

#define SHUT (!((sealed | open) & ME))
#define LOST (ALL & ~vouched)
#if defined WITHOUT_WORD
#define MAY_FOUND true
#elif defined WITHOUT_EVERY_WORD
#define MAY_FOUND (COUNT(LOST) <= 2 || (LOST & word) != 0)
#else
#define MAY_FOUND (COUNT(LOST) <= 2 || (LOST & ~word) == 0)
#endif

active [5] proctype replica() {
	byte me = _pid;
end:
	do
	:: d_step {
		SHUT && begun == 0 && MAY_FOUND ->
		assert(!committed); /* No chain is founded twice. */
		vouched = vouched | ME;
		sealed = (vouched == ALL -> sealed | ME : sealed)
	}
	/* Power cuts alone never leave the first start waiting for an operator. */
	:: d_step { SHUT && begun == 0 && !MAY_FOUND -> assert(diskLost) }
	/* A replica joins a chain that has begun with no word. */
	:: d_step { SHUT && begun != 0 && COUNT(LOST) <= 2 -> vouched = vouched | ME; begun = begun | ME; sealed = sealed | ME }
#ifdef WITHOUT_VOUCHING_FIRST
	:: d_step { SHUT -> word = word & ~ME }
#endif
	:: d_step {
		sealed & ME ->
#ifndef WITHOUT_SPENDING
		word = word & ~ME;
#endif
		sealed = sealed & ~ME; open = open | ME
	}
	:: d_step { (open & ME) && COUNT(open) >= 3 -> begun = begun | ME; committed = committed || COUNT(begun) >= 3 }
	:: d_step { sealed = sealed & ~ME; open = open & ~ME }
	:: d_step { sealed = sealed & ~ME; open = open & ~ME; vouched = vouched & ~ME; begun = begun & ~ME; diskLost = true }
	od
}
