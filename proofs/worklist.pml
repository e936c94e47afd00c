/* Calls that carry the work list: a true move is in the game by the second tick after it fell due.

   There are three replicas and one move, which is a split, or with -DCLAIM a claim. No follower sees a block. The honest seat
   reaches replicas 0 and 1, so each majority has a sound path. A round there ends only once the move has been settled, if the call
   lists it. Time is left to the simulations.
   Any call, move or report that was ever sent may arrive at any time, or never. Replicas restart with nothing, and may then take an old call.
   A liar may make a split first at any replica, and may lose his seat in any block. He may give each replica the true claim or
   another, and a block may refuse either.

   -DCLAIM also stands for a vote on every closed epoch. The liar's claims are then the seat's own older votes, which have a slot apart.

   With -DMOVING the replica that the seat cannot reach may be another in each call.
   -DGATHER is a rule that was rejected: a tick's majority may have ended their rounds on different calls. See journal/bugs/bug-2600.

   Each WITHOUT_ name takes out one rule. It is off by default, since the model must hold. With -DCLAIM add -DLAST=3, or the search is very long. */

#ifndef LAST
#define LAST 4
#endif
#ifndef TERMS
#define TERMS 2
#endif
#define NEVER 9
/* A pool or a queue is a set of these: the move from the honest seat, the same from the liar, and another claim of the liar's. */
#define HONEST 1
#define LIAR 2
#define OTHER 4

/* These are heights: the last block, and those after which the move was due, and was made. */
byte height, due = NEVER, made = NEVER, ticked, missed;
/* A replica holds the call of this term and height. Term 0 is none. */
byte term[3], at[3], pool[3];
bit owed[3], paid[3];
/* For each term, there is a bit for each height that was called. */
byte sent[TERMS + 1];
/* The leader's state. A report for the open call is a bit for the set that it names. One for each replica will do, since that may be any. */
byte leader, era, call, heard, queue, reports[3];
bit closed, out;
/* The honest seat's answer has been flooded. For a claim, that is its answer to the open call. */
bit flooded;
/* The honest seat has no path to this replica. */
byte deaf = 2;
#ifdef GATHER
/* For each replica, this is one more than the newest call of the term on which the leader has held all that it reported. */
byte kept[3];
#define KEPT(r) (kept[r] && kept[r] >= ticked)
#endif
hidden byte h;

#define LISTED(block) (due <= block && made > block)
#define HOLDS(r) (out && term[r] == era && at[r] == call)
#define ASKS(r) (term[r] && LISTED(at[r]))

/* A split is named by its node. A claim is named by its seat, so the two of the liar's have one name. */
#ifdef WITHOUT_TWO_SLOTS_FOR_VOTES
#define NAMES(r) (pool[r] != 0)
#elif defined(CLAIM) && !defined(WITHOUT_CLAIMS_BY_SEAT)
#define NAMES(r) ((pool[r] & HONEST) | ((pool[r] & (LIAR | OTHER)) != 0) << 1)
#else
#define NAMES(r) (((pool[r] & (HONEST | LIAR)) != 0) | ((pool[r] & OTHER) != 0) << 1)
#endif
#define SETTLED(r) (NAMES(r) & 1)

#ifdef WITHOUT_NAMES
#define REPORTED(r) (reports[r] != 0)
#else
#define SUBSETS (1 | (NAMES(leader) & 1) << 1 | (NAMES(leader) & 2) << 1 | (NAMES(leader) == 3) << 3)
#define REPORTED(r) ((reports[r] & SUBSETS) != 0)
#endif

inline take(move) {
#ifndef CLAIM
	assert(!paid[_pid]); /* No move adds debt twice in a term. */
	paid[_pid] = 1;
#endif
	pool[_pid] = pool[_pid] | move;
	owed[_pid] = owed[_pid] && !SETTLED(_pid);
	queue = (_pid == leader && term[_pid] == era -> queue | move & ~OTHER : queue)
}

inline hold(r, newTerm, block) {
#ifdef CLAIM
	pool[r] = 0;
#else
	pool[r] = (term[r] == newTerm && LISTED(block) -> pool[r] : 0);
	paid[r] = paid[r] && term[r] == newTerm;
#endif
	term[r] = newTerm;
	at[r] = block;
	owed[r] = r != deaf && LISTED(block) && !SETTLED(r)
}

inline open(block) {
	call = block;
	out = 0;
#ifdef CLAIM
	flooded = 0;
#endif
#ifndef WITHOUT_THE_REPORTS_CALL
	reports[0] = 0; reports[1] = 0; reports[2] = 0
#endif
}

#define NEWER(T, H) (T <= era && H <= LAST && (sent[T] >> H) & 1 && (T > term[_pid] || T == term[_pid] && H > at[_pid]))
#define HEAR(T, H) :: d_step { NEWER(T, H) -> hold(_pid, T, H) }
#define HEAR_TERM(T) HEAR(T, 0) HEAR(T, 1) HEAR(T, 2) HEAR(T, 3) HEAR(T, 4) HEAR(T, 5)

active [3] proctype replica() {
	do
	HEAR_TERM(1)
	HEAR_TERM(2)
#if TERMS > 2
	HEAR_TERM(3)
#endif
#ifdef CLAIM
	/* A claim for an old call is never reported, and so matters only at the leader. */
#define MATTERS (HOLDS(_pid) || _pid == leader)
	:: d_step { MATTERS && owed[_pid] -> take(HONEST); flooded = flooded || HOLDS(_pid) }
	:: d_step { flooded && HOLDS(_pid) && !SETTLED(_pid) -> take(HONEST) }
	:: d_step { MATTERS && ASKS(_pid) && !(pool[_pid] & (LIAR | OTHER)) -> take(LIAR) }
	:: d_step { MATTERS && ASKS(_pid) && !(pool[_pid] & (LIAR | OTHER)) -> take(OTHER) }
#else
	:: d_step { owed[_pid] -> take(HONEST); flooded = 1 }
	:: d_step { flooded && ASKS(_pid) && !pool[_pid] -> take(HONEST) }
	:: d_step { ASKS(_pid) && !pool[_pid] -> take(LIAR) }
#endif
	:: d_step { HOLDS(_pid) && !owed[_pid] && !reports[_pid] -> reports[_pid] = 1 << NAMES(_pid) }
	:: d_step { (_pid != leader || era == 0) -> pool[_pid] = 0; term[_pid] = 0; at[_pid] = 0; owed[_pid] = 0; paid[_pid] = 0 } /* It restarts. */
#ifdef GATHER
	:: d_step { out && REPORTED(_pid) -> kept[_pid] = call + 1 }
#endif
	:: d_step { era < TERMS -> /* It leads, perhaps after a restart. */
#ifdef GATHER
		kept[0] = 0; kept[1] = 0; kept[2] = 0;
#endif
		era++; leader = _pid; closed = 0; heard = 0; queue = 0; open(height)
	}
	od
}

active proctype lead() {
	do
	:: d_step { era && !out && call <= height -> out = 1; sent[era] = sent[era] | 1 << call; hold(leader, era, call) }
	:: d_step { out && REPORTED(0) + REPORTED(1) + REPORTED(2) >= 2 -> heard = call; closed = 1; h = (heard + 1 > height -> heard + 1 : height); open(h) }
#ifdef MOVING
	:: d_step { !out -> deaf = (deaf + 1) % 3 }
#endif
	/* It gives up a call whose rounds are void. Here it may do so at any time. */
#ifdef WITHOUT_CLOSING
	:: d_step { out && height > call -> heard = call; closed = 1; open(height) }
#else
	:: d_step { out && height > call -> open(height) }
#endif
	:: atomic { era && height < LAST -> height++;
		if
		:: !LISTED(height - 1) || !(queue & (HONEST | LIAR))
		:: LISTED(height - 1) && queue & HONEST -> made = height
		:: LISTED(height - 1) && queue & LIAR -> made = height
#if defined(CLAIM) || defined(WITHOUT_SEATLESS_MOVES)
		:: !(queue & HONEST) && queue & LIAR /* The block refuses it. */
#endif
		fi;
		queue = 0;
		if
#ifdef WITHOUT_THE_NEWEST_ROUND
		:: closed && heard + 2 >= ticked
#elif defined(GATHER)
		:: KEPT(0) + KEPT(1) + KEPT(2) >= 2
#else
		:: closed && heard + 1 >= ticked
#endif
			-> ticked = height; missed = missed + (due < height && made == NEVER); assert(missed < 2)
		:: skip
		fi;
		if :: due == NEVER -> due = height :: skip fi
	}
	od
}
