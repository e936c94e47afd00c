/* The boot gate of internal/replica/consensus, round a small Raft.

   Replicas elect leaders and commit entries while some restart, lose their disks, or have their keys replaced.
   The holder of a replaced key runs on, and never learns of it. Those that have lost a disk and not yet passed
   the gate, a newcomer among them, are always a minority.

   A request and its answer are one step. Acting on the answer is another, which may come at any later time
   or never. So an old vote, acknowledgement or report can count long after its sender has forgotten it.

   The chain has been founded already; founding.pml shows that it is founded only once.

   Each WITHOUT_ name takes out one rule.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/proofs.md.
   That script also sets the names that narrow or split a search. */

#ifndef PLACES
#define PLACES 3
#endif
#ifndef TERMS
#define TERMS 2 /* At most 3. */
#endif
#ifndef ENTRIES
#define ENTRIES 2 /* At most 3. */
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
/* These masks say which replicas may stand for election, and which may restart or lose a disk. */
#ifndef STANDING
#define STANDING 255
#endif
#ifndef FAILING
#define FAILING 255
#endif
#ifndef REPLACEMENTS
#define REPLACEMENTS 1 /* At most 1. */
#endif

/* The last place has two holders, if its key is replaced. */
#define OLD (PLACES - 1)
#define NEW PLACES
#define HOLDERS (PLACES + 1)
#define PLACE(r) (r == NEW -> OLD : r)
#define BIT(r) (1 << PLACE(r))
#define ALL ((1 << PLACES) - 1)
#define MAJORITY(s) (2 * ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1)) > PLACES)

/* A log is a byte that holds the terms of its entries, two bits each, the first lowest. */
#define LENGTH(l) (l == 0 -> 0 : (l < 4 -> 1 : (l < 16 -> 2 : 3)))
#define LAST_TERM(l) (l < 4 -> l : (l < 16 -> l >> 2 : l >> 4))
#define PREFIX(l, length) (l & ((1 << 2 * length) - 1))
#define HOLDS(l, other) (PREFIX(l, LENGTH(other)) == other)
#define BEHIND(l, other) (4 * LAST_TERM(l) + LENGTH(l) < 4 * LAST_TERM(other) + LENGTH(other))
#define MAX(a, b) (a > b -> a : b)

mtype = { absent, shut, follower, candidate, leader };
mtype role[HOLDERS];
/* These are on the disk. A replica that knows of the newcomer refuses the old holder. */
byte log[HOLDERS], term[HOLDERS];
bit voted[HOLDERS], knows[HOLDERS];
/* These are a candidate's or leader's: the places that voted, and for each entry those that acknowledged it. */
byte votes[HOLDERS], acks[HOLDERS * ENTRIES], commit[HOLDERS];
/* These are the gate's. The first round of probes takes only nonces, so the model begins with the second. */
byte heard[HOLDERS], goal[HOLDERS], goalTerm[HOLDERS];
byte rejoin[HOLDERS]; /* This is a leader's log up to the Rejoin entry with this boot's nonce. */
/* The rest only serves the assumptions and the assertions. */
byte faults, lost, termsLed, committed;
hidden byte i, j, holding;

#define OPEN(r) (role[r] != absent && role[r] != shut)
#define REPLACED (role[NEW] != absent)
#ifdef WITHOUT_REFUSAL
#define REFUSES(a, b) false
#else
#define REFUSES(a, b) (knows[a] && b == OLD)
#endif
#define TALK(a, b) (b < HOLDERS && PLACE(a) != PLACE(b) && role[b] != absent && !REFUSES(a, b) && !REFUSES(b, a))

inline probeAfresh(r) { heard[r] = 0; goal[r] = 0; goalTerm[r] = 0 }

inline become(r, next) {
	role[r] = next; votes[r] = 0; commit[r] = 0;
	for (i : 0 .. ENTRIES - 1) { acks[r * ENTRIES + i] = 0 }
	skip
}

/* Every message carries its sender's roster. */
inline tell(from, to) {
	if
	:: knows[from] && !knows[to] -> knows[to] = 1; probeAfresh(to)
	:: else
	fi
}

inline meet(a, b) { tell(a, b); tell(b, a) }

inline follow(r, newer) {
	voted[r] = voted[r] && term[r] == newer; term[r] = newer;
	become(r, follower)
}

inline append(r) {
	acks[r * ENTRIES + LENGTH(log[r])] = BIT(r);
	log[r] = log[r] | term[r] << 2 * LENGTH(log[r])
}

/* Taking another's log removes only entries that conflict with it. */
inline adopt(r, other) { log[r] = (HOLDS(log[r], other) -> log[r] : other) }

inline boot(r) {
	faults++;
#ifdef WITHOUT_GATE
	become(r, follower); lost = lost & ~BIT(r);
#else
	become(r, shut);
#endif
	probeAfresh(r);
#ifndef WITHOUT_NONCE
	rejoin[r] = 0;
#endif
}

/* A gate that has yet to hear from this replica will find its nonce changed since the first round. */
inline reboot(r) {
#ifndef WITHOUT_SECOND_ROUND
	for (i : 0 .. HOLDERS - 1) {
		if
		:: !(heard[i] & BIT(r)) -> probeAfresh(i)
		:: else
		fi
	}
#endif
	boot(r)
}

inline open(r, target, targetTerm) {
#ifndef WITHOUT_LOG
	adopt(r, target);
#endif
#ifndef WITHOUT_TERM
	term[r] = MAX(term[r], targetTerm);
#endif
#ifndef WITHOUT_OWN_VOTE
	voted[r] = 1;
#endif
	probeAfresh(r); become(r, follower);
	lost = (r == OLD && REPLACED -> lost : lost & ~BIT(r));
#ifndef WITHOUT_NONCE
	rejoin[r] = 0;
#endif
	checkHeld()
}

/* What is committed is held by a majority of the places, counting those that will fetch it before they vote. */
inline checkHeld() {
	holding = lost;
	for (j : 0 .. HOLDERS - 1) {
		holding = holding | (HOLDS(log[j], committed) && !(j == OLD && REPLACED) -> BIT(j) : 0)
	}
	assert(MAJORITY(holding))
}

#define MAY_FAIL(r) (faults < FAULTS && (FAILING >> r & 1) && role[r] != absent && !(r == OLD && REPLACED))
#define MAY_LOSE(r) (!MAJORITY((lost | BIT(r))))

#define GET_VOTE(r) :: d_step { \
	role[me] == candidate && TALK(me, r) && OPEN(r) && !BEHIND(log[me], log[r]) && \
	(term[r] < term[me] || term[r] == term[me] && !voted[r]) -> \
	meet(me, r); follow(r, term[me]); voted[r] = 1; votes[me] = votes[me] | BIT(r) }

#define REPLICATE(r) :: d_step { \
	role[me] == leader && TALK(me, r) && OPEN(r) && term[r] <= term[me] -> \
	meet(me, r); follow(r, term[me]); adopt(r, log[me]); \
	for (i : 0 .. LENGTH(log[me]) - 1) { acks[me * ENTRIES + i] = acks[me * ENTRIES + i] | BIT(r) }; skip }

#define COMMIT(n) :: d_step { \
	role[me] == leader && n <= LENGTH(log[me]) && n > commit[me] && \
	LAST_TERM(PREFIX(log[me], n)) == term[me] && MAJORITY(acks[me * ENTRIES + n - 1]) -> \
	commit[me] = n; j = PREFIX(log[me], n); \
	assert(HOLDS(committed, j) || HOLDS(j, committed)); /* No two entries commit at one index. */ \
	committed = MAX(committed, j); checkHeld() }

#define GET_REPORT(r) :: d_step { \
	role[me] == shut && TALK(me, r) && !(heard[me] & BIT(r)) -> \
	meet(me, r); heard[me] = heard[me] | BIT(r); \
	goalTerm[me] = MAX(goalTerm[me], term[r]); goal[me] = (BEHIND(goal[me], log[r]) -> log[r] : goal[me]) }
#ifdef WITHOUT_EVERY_REPORT
#define REPORTS_SUFFICE MAJORITY((heard[me] | BIT(me)))
#else
#define REPORTS_SUFFICE ((heard[me] | BIT(me)) == ALL)
#endif

#define ASK_TO_REJOIN(r) :: d_step { \
	role[me] == shut && TALK(me, r) && role[r] == leader && LENGTH(log[r]) < ENTRIES -> \
	meet(me, r); append(r); rejoin[me] = log[r] }
#ifdef WITHOUT_COMMITTED_REJOIN
#define REJOINED(r) true
#else
#define REJOINED(r) (commit[r] >= LENGTH(rejoin[me]))
#endif
/* The leader's answer is a goal. It is marked by hearing from ALL, which a cold goal, lacking its own place, never does. */
#define WARM_EXIT(r) :: d_step { \
	role[me] == shut && TALK(me, r) && role[r] == leader && LAST_TERM(rejoin[me]) == term[r] && REJOINED(r) -> \
	meet(me, r); heard[me] = ALL; goal[me] = rejoin[me]; goalTerm[me] = term[r] }

/* A follower f may carry both steps. Rosters then pass through it, and it supplies the log. */
#define CARRIES(f, r) (role[me] == shut && TALK(me, f) && role[f] == follower && TALK(f, r) && \
	role[r] == leader && term[f] == term[r] && PLACE(me) != PLACE(r) && !REFUSES(me, r))
#define PLEAD(f, r) :: d_step { \
	CARRIES(f, r) && LENGTH(log[r]) < ENTRIES -> \
	meet(me, f); tell(f, r); append(r); rejoin[me] = log[r] }
#define GRANT(f, r) :: d_step { \
	CARRIES(f, r) && !REFUSES(r, me) && LAST_TERM(rejoin[me]) == term[r] && REJOINED(r) && HOLDS(log[f], rejoin[me]) -> \
	meet(me, f); meet(f, r); tell(f, me); heard[me] = ALL; goal[me] = rejoin[me]; goalTerm[me] = LAST_TERM(rejoin[me]) }
#define THROUGH(f, r) PLEAD(f, r) GRANT(f, r)
#if PLACES == 5
#define CARRIED(r) THROUGH(0, r) THROUGH(1, r) THROUGH(2, r) THROUGH(3, r) THROUGH(4, r) THROUGH(5, r)
#else
#define CARRIED(r) THROUGH(0, r) THROUGH(1, r) THROUGH(2, r) THROUGH(3, r)
#endif

#define WITH(r) GET_VOTE(r) REPLICATE(r) GET_REPORT(r) ASK_TO_REJOIN(r) WARM_EXIT(r) CARRIED(r)

proctype replica(byte me) {
end:
	do
	:: d_step {
		OPEN(me) && term[me] < TERMS && (STANDING >> me & 1) ->
		become(me, candidate); term[me]++; voted[me] = 1; votes[me] = BIT(me)
	}
	:: d_step {
		role[me] == candidate && MAJORITY(votes[me]) ->
		assert(!(termsLed >> term[me] & 1)); /* No term has two leaders. */
		termsLed = termsLed | 1 << term[me]; become(me, leader)
	}
	:: d_step { role[me] == leader && LENGTH(log[me]) < ENTRIES -> append(me) }
	COMMIT(1) COMMIT(2) COMMIT(3)
	WITH(0) WITH(1) WITH(2) WITH(3)
#if PLACES == 5
	WITH(4) WITH(5)
#endif
	:: d_step {
		role[me] == shut && REPORTS_SUFFICE ->
		j = (heard[me] != ALL && BEHIND(goal[me], log[me]) -> log[me] : goal[me]);
		open(me, j, goalTerm[me])
	}
	:: d_step { role[me] == shut -> probeAfresh(me) }
	:: d_step { MAY_FAIL(me) -> reboot(me) }
	:: d_step {
		MAY_FAIL(me) && MAY_LOSE(me) ->
		log[me] = 0; term[me] = 0; voted[me] = 0; knows[me] = me == NEW; lost = lost | BIT(me); reboot(me)
	}
	:: d_step {
		me == NEW && !REPLACED && REPLACEMENTS > 0 && faults < FAULTS && MAY_LOSE(me) ->
		knows[me] = 1; lost = lost | BIT(me); boot(me)
	}
	od
}

/* With ELECTED, replica 0 already leads the first term, which keeps a search of five places small. */
init {
	byte r;
	atomic {
		role[NEW] = absent;
		for (r : 0 .. OLD) {
			role[r] = follower;
#ifdef ELECTED
			role[r] = (r == 0 -> leader : follower); term[r] = 1; voted[r] = 1; termsLed = 2;
#endif
			run replica(r)
		}
		run replica(NEW)
	}
}
