/* The boot gate of internal/replica/consensus, among the disks of two histories. gate.pml has the gate within one.

   All replicas start cold from one image, and make a history. That is lost, and they start from the image again, told of it or not.
   So both histories can have the same terms and indexes. One disk of the first is kept, and comes back at any later time.
   A witness may show a conflict though nothing is lost, and a leader that was deposed while it was paused always sees one.

   An election, and each exit from the gate, is one step, since gate.pml shows that their parts may be spread out.

   Each WITHOUT_ name takes out one rule, and proofs/check shows that the model then fails. With NAMES, COUNTING and ERA
   all out it is the gate of 727021fe. See journal/lost-histories.md. */

#ifndef PLACES
#define PLACES 3 /* Or 5. */
#endif
#ifndef ENTRIES
#define ENTRIES 3 /* At most 4. */
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef TERMS
#define TERMS 2 /* This many in each era, and at most 3. */
#endif
#define ERA(term) ((term) >> 2)
#define QUORUM (PLACES / 2 + 1)
#define NOBODY PLACES
#define LOST 0
#define PRESENT 1

/* A log is a number that holds its entries, five bits each, the first lowest. An entry is its term, and then the history that made it. */
#define ENTRY(l, n) ((l) >> 5 * ((n) - 1) & 31)
#define LENGTH(l) ((l) == 0 -> 0 : ((l) < 32 -> 1 : ((l) < 1024 -> 2 : ((l) < 32768 -> 3 : 4))))
#define PREFIX(l, n) ((l) & ((1 << 5 * (n)) - 1))
#define LAST_TERM(l) ((l) == 0 -> 0 : ENTRY(l, LENGTH(l)) >> 1)
#define BEHIND(l, other) (8 * LAST_TERM(l) + LENGTH(l) < 8 * LAST_TERM(other) + LENGTH(other))
#define HOLDS(l, other) (PREFIX(l, LENGTH(other)) == (other))
/* Raft sees only positions. */
#define POSITIONS(l) ((l) & 1014750)
#define SEEMS_TO_HOLD(l, other) HOLDS(POSITIONS(l), POSITIONS(other))
#ifdef WITHOUT_NAMES
#define FOUND(l, other) SEEMS_TO_HOLD(l, other)
#else
#define FOUND(l, other) HOLDS(l, other)
#endif

int log[PLACES];
byte done[PLACES]; /* So many entries are applied. */
bit open[PLACES];
byte leader = NOBODY, term;
bit returned;
/* The leader has heard of a conflict, and has put "restored" in the entry of this index. */
byte restoredAt;
bit deposed; /* A former leader still believes that it leads. */
/* The rest only serves the assumptions and the assertions. */
int committed;
byte faults;
bit accepted; /* The replicas were told of a restore, or a block that says "restored" is committed. */
bit fenced;   /* A leader has committed an entry since it acted on that. */
bit fencing;
hidden byte i, j, n, best, against, skipped, settled;
hidden int mine;

#define APPLIED(r) PREFIX(log[r], done[r])
/* Replica x lacks what r has applied, or holds the position of r's newest entry with other contents. */
#define CONTRADICTS(r, x) (!FOUND(log[x], APPLIED(r)) || SEEMS_TO_HOLD(log[x], log[r]) && !FOUND(log[x], log[r]))

/* Raft keeps the entries whose positions match, and replaces the rest. */
inline replicate(r, from) {
	n = 0;
	do
	:: n < LENGTH(from) && SEEMS_TO_HOLD(log[r], PREFIX(from, n + 1)) -> n++
	:: else -> break
	od;
	if
	:: n < LENGTH(from) -> assert(n >= done[r]); log[r] = PREFIX(log[r], n) | from - PREFIX(from, n)
	:: else
	fi
}

/* A replica whose applied entries the goal lacks gives them up. No replica of the present history may have to. */
inline pass(r, goal) {
	mine = goal;
	if
	:: !FOUND(mine, APPLIED(r)) -> assert(!HOLDS(committed, APPLIED(r))); log[r] = mine; done[r] = 0
	:: FOUND(mine, APPLIED(r)) && !FOUND(log[r], mine) ->
#ifdef WITHOUT_NAMES
		replicate(r, mine)
#else
		log[r] = mine
#endif
	:: else
	fi;
	open[r] = 1;
	assert(HOLDS(log[r], committed) && HOLDS(committed, APPLIED(r))) /* It will answer clients from this history, and lacks none of it. */
}

inline count(condition) {
	n = 0;
	for (j : 0 .. PLACES - 1) { n = n + (condition -> 1 : 0) }
	skip
}

inline append() { log[leader] = log[leader] | (term << 1 | PRESENT) << 5 * LENGTH(log[leader]) }

inline commit() {
	assert(HOLDS(log[leader], committed));
	committed = log[leader];
	accepted = accepted || restoredAt > 0; fenced = fenced || fencing
}

inline resign() { leader = NOBODY; restoredAt = 0 }

inline beginEra() {
	assert(accepted); /* Neither a power cut nor a deposed leader begins one. */
	fencing = 1;
#ifndef WITHOUT_ERA
	term = 4 * (ERA(term) + 1);
#endif
	resign()
}

inline cutPower() {
	for (i : 0 .. PLACES - 1) { open[i] = 0 }
	deposed = 0; resign()
}

/* The cold exit takes the best log that most replicas do not contradict. Each that does must be of an earlier era, or be contradicted by most. */
inline coldExit(r) {
	skipped = 0;
	do
	::	best = NOBODY;
		for (i : 0 .. PLACES - 1) {
			if
			:: !(skipped >> i & 1) && (best == NOBODY || BEHIND(log[best], log[i]) || i == r && !BEHIND(log[i], log[best])) -> best = i
			:: else
			fi
		}
		settled = best != NOBODY;
#ifdef WITHOUT_COUNTING
		break
#else
		if
		:: !settled -> break
		:: else
		fi;
		count(CONTRADICTS(j, best));
		if
		:: n >= QUORUM -> skipped = skipped | 1 << best
		:: else -> break
		fi
#endif
	od;
#if !defined(WITHOUT_COUNTING) && !defined(WITHOUT_STAYING_SHUT)
	for (i : 0 .. PLACES - 1) {
		if
		:: settled && CONTRADICTS(i, best) && ERA(LAST_TERM(log[i])) >= ERA(LAST_TERM(log[best])) ->
			count(!CONTRADICTS(j, best) && CONTRADICTS(j, i));
			settled = n >= QUORUM && ERA(LAST_TERM(log[i])) == ERA(LAST_TERM(log[best]))
		:: else
		fi
	}
#endif
	if
	:: settled -> pass(r, log[best])
	:: else -> assert(!fenced) /* The gates stay shut for the operator, but never once an era has fenced the old disk off. */
	fi
}

#ifdef WITHOUT_COMMIT_FIRST
#define WATCH_DEPOSED true
#else
#define WATCH_DEPOSED false /* It can commit nothing, so it does nothing. */
#endif
#define LEADS (leader != NOBODY)
#define ROOM (LEADS && LENGTH(log[leader]) < ENTRIES)

proctype replica(byte me) {
end:
	do
	:: d_step {
		open[me] && (term & 3) < TERMS ->
		count(open[j] && !BEHIND(log[me], log[j]));
		if
		:: n >= QUORUM -> deposed = WATCH_DEPOSED && LEADS && leader != me; resign(); leader = me; term++
		:: else
		fi
	}
	:: d_step { leader == me && ROOM -> append() }
	:: d_step { leader == me && ROOM && restoredAt == 0 && ERA(term) == 0 -> append(); restoredAt = LENGTH(log[me]) }
	:: d_step { LEADS && leader != me && open[me] -> replicate(me, log[leader]) }
	:: d_step {
		leader == me && LAST_TERM(log[me]) == term ->
		count(open[j] && SEEMS_TO_HOLD(log[j], log[me]));
		if
		:: n >= QUORUM -> commit()
		:: else
		fi
	}
	:: d_step { leader == me && restoredAt > 0 && restoredAt <= LENGTH(committed) -> beginEra() }
	:: d_step {
		open[me] && done[me] < LENGTH(committed) && SEEMS_TO_HOLD(log[me], PREFIX(committed, done[me] + 1)) ->
		done[me]++; assert(HOLDS(committed, APPLIED(me)))
	}
	/* The warm exit. The others commit a Rejoin. */
	:: d_step {
		!open[me] && ROOM ->
		count(open[j]);
		if
		:: n >= QUORUM ->
			append();
			for (i : 0 .. PLACES - 1) {
				if
				:: open[i] -> replicate(i, log[leader])
				:: else
				fi
			}
			commit(); pass(me, log[leader])
		:: else
		fi
	}
	:: d_step { !open[me] -> coldExit(me) }
	od
}

#define BACK (PLACES - 1)
#define SOME_HAVE_APPLIED (done[0] + done[1] + done[BACK - 2] + done[BACK - 1] > 0)

/* Nothing depends on the lost history but the disk that it left, so it is played only when that is needed. It began with the same term. */
inline playLostHistory() {
	r = 1;
	do
	:: r < TERMS -> r++
	:: LENGTH(log[BACK]) < ENTRIES -> log[BACK] = log[BACK] | (r << 1 | LOST) << 5 * LENGTH(log[BACK])
	:: done[BACK] < LENGTH(log[BACK]) -> done[BACK]++
	:: log[BACK] != 0 -> break
	od;
	r = 0
}

init {
	byte r;
	atomic { for (r : 0 .. PLACES - 1) { run replica(r) } }
end:
	do
	:: d_step { faults < FAULTS -> faults++; cutPower() }
	:: d_step { term == 0 -> accepted = 1; beginEra() } /* The replicas are told. */
#ifdef WITHOUT_COMMIT_FIRST
	:: d_step { deposed && ERA(term) == 0 -> beginEra() }
#endif
	/* The disk comes back. Until another has applied an entry of the new history, only an era can show which is the later. */
	:: atomic {
		!returned && (fenced || SOME_HAVE_APPLIED) ->
		returned = 1; log[BACK] = 0; open[BACK] = 0; done[BACK] = 0;
		if
		:: leader == BACK -> resign()
		:: else
		fi;
		playLostHistory()
	}
	od
}
