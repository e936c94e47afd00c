/* The rosters of internal/replica/consensus, among five places, with a thief who holds a replaced key.

   It begins where a newcomer's gate leaves things at worst: three of the other four have stored its
   certificate, and the fourth has never heard of it. From then on the thief must give no replica its goal,
   and be part of no quorum. Replicas restart and lose their disks without number, but those that have lost
   one and not yet passed the gate are a minority. Logs are left to gate.pml.

   Each WITHOUT_ name takes out one rule. Sets of replicas are masks of bits.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/proofs.md. */

#define NEWCOMER 16 /* The thief has the same place, and so the same bit. */
#define ALL 31
#define HAS(s, r) (s >> r & 1)
#define MAJORITY(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) >= 3)

byte running = ALL, lost; /* Those that are running have passed the gate. */
byte knowing = ALL & ~8;  /* These refuse the thief. */
/* These are the round of each gate that does not know: who has reported, and who of those counts towards a quorum. */
byte heard[5], counted[5];
hidden byte i;

inline probeAfresh(r) { heard[r] = 0; counted[r] = 0 }

inline forget(r) { knowing = knowing & ~(1 << r) | NEWCOMER }

inline boot(r) {
	running = running & ~(1 << r); probeAfresh(r);
#ifdef WITHOUT_STORED_ROSTER
	forget(r);
#endif
#ifndef WITHOUT_SECOND_ROUND
	/* A gate that has yet to hear from this replica will find its nonce changed, which shuts the cold exit. */
	for (i : 0 .. 4) { heard[i] = (HAS(heard[i], r) -> heard[i] : 0) }
#endif
	skip
}

inline open(r) {
	/* Only the thief can have reported for the newcomer's place to a replica that does not know. */
	assert(!((heard[r] | counted[r]) & NEWCOMER));
	running = running | 1 << r; lost = lost & ~(1 << r); probeAfresh(r);
	assert(!MAJORITY((running & ~knowing | NEWCOMER)))
}

#define me _pid
#define SHUT (!HAS(running, me))
#define UNAWARE(r) (!HAS(knowing, r))
#ifdef WITHOUT_OPEN_REPORTERS
#define COUNTS(r) 1
#else
#define COUNTS(r) HAS(running, r)
#endif
#ifdef WITHOUT_QUORUM_OF_REPORTS
#define WARM_EXIT (counted[me] != 0)
#else
#define WARM_EXIT MAJORITY(counted[me])
#endif
#define REPORT(r) :: d_step { SHUT && UNAWARE(me) && UNAWARE(r) && r != me -> \
	heard[me] = heard[me] | 1 << r; counted[me] = counted[me] | COUNTS(r) << r }

active [5] proctype replica() {
end:
	do
	REPORT(0) REPORT(1) REPORT(2) REPORT(3)
	/* The thief reports an open gate and a committed Rejoin, and tells of no newcomer. */
	:: d_step { SHUT && UNAWARE(me) -> heard[me] = heard[me] | NEWCOMER; counted[me] = counted[me] | NEWCOMER }
	/* Any message from one that knows carries the certificate, which discards what was reported. */
	:: d_step { UNAWARE(me) -> knowing = knowing | 1 << me; probeAfresh(me) }
	/* One that knows is in no danger, so it may open whenever it likes. */
	:: d_step { SHUT && (!UNAWARE(me) || WARM_EXIT || (heard[me] | 1 << me) == ALL) -> open(me) }
	:: d_step { boot(me) }
	:: d_step { !MAJORITY((lost | 1 << me)) -> lost = lost | 1 << me; forget(me); boot(me) }
	od
}
