/* The tick rule of internal/replica/round: a true move is in the game by the second tick after it fell due.

   There is one honest seat, with three moves that fall due in any blocks. It is connected and backs the truth.
   Time passes in sweeps, each as long as a round trip. Liars may make the same moves first, give up their
   seats, fill the lane, and hold or jam the link. The leader may be slow, and may be deposed at any moment,
   in which case the block that it has proposed may commit or not. Blocks and terms are without number.

   Each WITHOUT_ name takes out one rule. Sets of moves are masks of bits.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/proofs.md. */

#define MOVES 3
#define GROWTH 2 /* An answer earns credit for this many questions. */
/* One sweep asks for the first move, the next for the other two, and the third reads those. */
#ifdef WITHOUT_LONG_ROUND
#define ROUND 2
#else
#define ROUND 3
#endif

/* This is the ledger, as of its last committed block. */
byte future = 7, due, ticksWhileDue[MOVES];
bit liarSeated = 1;
/* This is the leader's lane, by who answered, and the block that it has cut and not yet applied. */
byte laneHonest, laneLiar;
bit building, tick;
byte block;
/* This is the round. */
byte clock, taken;
bit laneFull, jammed;
/* This is the honest seat's turn. Overdue questions were asked in an earlier round, and earn no credit. */
bit begun;
byte toAsk, asked, overdue, credit;
hidden byte m, gap, over;

#define HAS(set, i) ((set >> i) & 1)
#define ENDED (clock >= ROUND || laneFull)
#ifdef WITHOUT_CAPPED_GAP
#define HEARD true
#else
#define HEARD (begun && toAsk == 0 && asked == 0)
#endif
#ifdef WITHOUT_PAUSED_JUDGING
#define JUDGING true
#else
#define JUDGING !building
#endif
#ifdef WITHOUT_PAUSED_CLOCK
#define BUILDING_TAKES_TIME true
#else
#define BUILDING_TAKES_TIME false
#endif

inline beginRound() {
	clock = 0; taken = 0; laneFull = 0; jammed = 0;
	begun = 0; toAsk = 0; credit = 0; overdue = overdue | asked; asked = 0
}

inline readAnswers() {
	for (m : 0 .. MOVES - 1) {
		if
		:: laneFull || !HAS((asked | overdue), m)
#ifndef WITHOUT_CREDIT_FOR_COPIES
		:: !laneFull && HAS(asked, m) && HAS(taken, m) -> credit = credit + GROWTH
#endif
		:: !laneFull && HAS((asked | overdue), m) && !HAS(taken, m) && HAS(due, m) ->
			taken = taken | 1 << m; laneHonest = laneHonest | 1 << m;
			credit = credit + GROWTH * HAS(asked, m)
		:: else
		fi
	}
	asked = 0; overdue = 0
}

inline ask() {
	if
	:: !begun -> begun = 1; toAsk = due; credit = 1
	:: else
	fi;
	toAsk = toAsk & ~taken;
	for (m : 0 .. MOVES - 1) {
		if
		:: HAS(toAsk, m) && credit > 0 && !laneFull -> credit--; toAsk = toAsk & ~(1 << m); asked = asked | 1 << m
		:: else
		fi
	}
	skip
}

inline advance(by) { gap = by; clock = (clock + gap > ROUND -> ROUND : clock + gap) }

inline cut() {
	tick = true;
#ifndef WITHOUT_ENDED_ROUND
	tick = tick && ENDED;
#endif
#ifndef WITHOUT_FULL_LANE
	tick = tick && !laneFull;
#endif
#ifndef WITHOUT_JAM
	tick = tick && !jammed;
#endif
	/* A block refuses the moves of a seat that an earlier block has vacated. */
	block = laneHonest | (liarSeated -> laneLiar : 0);
	laneHonest = 0; laneLiar = 0; building = 1
}

/* A block's other moves may make any true moves due, and may seat or unseat the liar. */
inline commit() {
	d_step {
		due = due & ~block;
		for (m : 0 .. MOVES - 1) {
			ticksWhileDue[m] = (HAS(due, m) -> ticksWhileDue[m] + tick : 0);
			assert(ticksWhileDue[m] < 2)
		}
		skip
	}
	do
	:: HAS(future, 0) -> future = future & ~1; due = due | 1
	:: HAS(future, 1) -> future = future & ~2; due = due | 2
	:: HAS(future, 2) -> future = future & ~4; due = due | 4
	:: liarSeated = 0; break
	:: liarSeated = 1; break
	od
}

inline endTerm() {
	building = 0; tick = 0; block = 0; laneHonest = 0; laneLiar = 0;
#ifndef WITHOUT_NEW_ROUND_IN_NEW_TERM
	beginRound(); overdue = 0
#endif
}

#define LIAR_MAKES(i) :: d_step { JUDGING && liarSeated && !laneFull && HAS(due, i) && !HAS(taken, i) -> \
	taken = taken | 1 << i; laneLiar = laneLiar | 1 << i }

active proctype leader() {
	do
	/* In a plain sweep, the answers to all earlier questions have arrived. */
	:: d_step { !building -> readAnswers(); ask(); advance(1) }
	/* So they have after a long gap, but the seat has had only one round trip. It counts only if the turn is over. */
	:: d_step { !building -> readAnswers(); over = HEARD; ask(); advance((over -> ROUND : 1)) }
	/* Other seats' answers have held the link, so none of the honest seat's came. */
#ifdef WITHOUT_HELD_LINK
	:: d_step { !building -> ask(); advance(1) }
#else
	:: d_step { !building -> ask() }
#endif
	/* Bytes that nobody asked for have held the link, and the clock gives back more than that time. */
	:: d_step { !building -> ask(); clock = (clock > 0 -> clock - 1 : 0) }
	/* The link has lost packets, as the probes show. */
	:: d_step { !building -> jammed = 1; ask(); advance(1) }
	:: d_step { building && BUILDING_TAKES_TIME -> advance(1) }
	LIAR_MAKES(0) LIAR_MAKES(1) LIAR_MAKES(2)
	:: d_step { JUDGING -> laneFull = 1 }
	/* A block may be cut at any moment, which covers every schedule. */
	:: d_step { !building -> cut() }
	:: atomic {
		building -> commit(); building = 0; tick = 0; block = 0;
		if
		:: ENDED -> beginRound()
		:: else
		fi
	}
	/* The term ends, and the lane is lost. The next leader, who may be the same replica, first applies all that commits. */
	:: atomic { building -> commit(); endTerm() }
	:: d_step { endTerm() }
	od
}
