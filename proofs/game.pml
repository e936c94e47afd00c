/* The dispute game of internal/rules/game, on histories of 8 leaves of one bit each.

   A claim publishes two levels and a split one, so a path takes three moves. History 0 is the truth, and
   all its leaves are 0. Histories 1 and 2 are lies. Anyone may make any legal move for any of the three,
   or none. The honest side is not a player but a duty: a tick that leaves out an overdue true move is
   charged to the budget, and nothing is promised once that is overspent.

   Each WITHOUT_ name takes out one rule. ONLY_THEFT asserts only that no lie wins.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/proofs.md.
   That script also sets the names that narrow or split a search. */

#ifndef WRONG
#define WRONG 1 /* A lie has at most this many wrong leaves. */
#endif
#ifndef MOVE_TICKS
#define MOVE_TICKS 1 /* A true move is overdue in this tick, counting from when it fell due. */
#endif
#ifndef BUDGET
#define BUDGET 1
#endif
#define STALL (3 * MOVE_TICKS + BUDGET)
#ifndef WINDOW
#ifdef WITHOUT_LONG_WINDOW
#define WINDOW (STALL - 1) /* A lie gains nothing while only a proof is due, so the rule has a tick to spare. */
#else
#define WINDOW (STALL + 1)
#endif
#endif
#ifndef LANE
#define LANE 3 /* So many moves fill a block. */
#endif
#define MOST_MOVES 9 /* These are three claims, four splits and two proofs. */
#define INFINITE 100
#define NOBODY 255

byte history[3];
/* These are by node. A node is done once it is bisected or proved. It is alone if it had no rival when the block began. */
bit exists[48], done[48], alone[48];
byte timer[48];
byte claims, claimed[3]; /* These are the histories that have a claim, oldest first. */
byte winner = NOBODY;
bit started; /* An earlier block had a claim. */
byte moves;  /* These are in the current block. */
byte ticks;  /* This is the game's clock, which starts after the first claim. */
/* The rest only serves the assertions. A true move that is due at a position has waited 1, plus the ticks since. */
byte waited[16], spent, allTicks, fullBlocks;
/* These are worked out afresh in each step, and so are no part of the state. */
hidden byte h, p, n, leftChild, rightChild, total[48], refuted[48], standing, last, tick, overdue;
hidden int legal;

/* Positions are numbered as in a heap: 1 is the root, and 8 to 15 are the leaves. */
#define HEIGHT(p) (p == 1 -> 3 : (p < 4 -> 2 : (p < 8 -> 1 : 0)))
#define START(p) ((p << HEIGHT(p)) - 8)
#define END(p) (START(p) + (1 << HEIGHT(p)))
#define AGREE(a, b, leaves) (((history[a] ^ history[b]) & ((1 << (leaves)) - 1)) == 0)
/* Equal statements merge, so a node belongs to the first history that agrees with it up to its end. */
#define NODE(a, p) (16 * (AGREE(a, 0, END(p)) -> 0 : (AGREE(a, 1, END(p)) -> 1 : a)) + p)
#define RIVAL(a, b, p) (exists[16 * b + p] && AGREE(a, b, START(p)) && !AGREE(a, b, END(p)))
#define RIVALED(a, p) (RIVAL(a, 0, p) || RIVAL(a, 1, p) || RIVAL(a, 2, p))
#define PROVED(a, b, p) (done[16 * b + p] && AGREE(a, b, START(p)))
#define SETTLED(a, p) (PROVED(a, 0, p) || PROVED(a, 1, p) || PROVED(a, 2, p))
#define DUE(a, p) (exists[NODE(a, p)] && RIVALED(a, p) && (p < 8 -> !done[NODE(a, p)] : !SETTLED(a, p)))
#define ENTRY_OPEN (ticks < WINDOW || ticks >= 2 * WINDOW)
#define CAN_CLAIM(a) (ENTRY_OPEN && !exists[16 * a + 1])
#define OWED(p) (p == 1 -> !exists[1] : DUE(0, p))
#define MIN(a, b) (a < b -> a : b)
#define PLAYING (winner == NOBODY && spent <= BUDGET)

/* The judge takes only the true leaf under a true base. Under a false base it may take anything. */
#ifdef WITHOUT_JUDGE
#define ACCEPTED(a, p) true
#else
#define ACCEPTED(a, p) (a == 0 || !AGREE(a, 0, START(p)))
#endif
#ifdef WITHOUT_WEAKEST_PATH
#define BELOW (total[leftChild] > total[rightChild] -> total[leftChild] : total[rightChild])
#else
#define BELOW MIN(total[leftChild], total[rightChild])
#endif
#ifdef WITHOUT_STOPPED_TIMERS
#define RUNS(a, p) true
#else
#define RUNS(a, p) !RIVALED(a, p)
#endif
#ifdef WITHOUT_CLOSED_ENTRY
#define MAY_ELIMINATE true
#else
#define MAY_ELIMINATE !ENTRY_OPEN
#endif
#ifdef WITHOUT_FULL_BLOCKS
#define TICK true
#else
#define TICK (moves < LANE)
#endif

/* The lines that a run prints are read by the replay in internal/rules/game. This one says, for each
   history, at which positions a move is legal, the judge aside. Bit 0 stands for its claim. */
inline printLegal() {
#ifdef LIES
	printf("legal");
	for (h : 0 .. 2) {
		legal = CAN_CLAIM(h);
		for (p : 1 .. 15) { legal = legal | (DUE(h, p) << p) }
		printf(" %d", (winner == NOBODY -> legal : 0))
	}
	printf("\n")
#else
	skip
#endif
}

inline findChildren(a, q) {
	n = 2 * q; leftChild = NODE(a, n);
	n++; rightChild = NODE(a, n)
}

inline bisect(a, q) {
	findChildren(a, q);
	done[NODE(a, q)] = 1; exists[leftChild] = 1; exists[rightChild] = 1
}

inline claim(a) {
	printf("claim %d\n", a);
	exists[16 * a + 1] = 1; claimed[claims] = a; claims++; moves++;
	for (p : 1 .. 3) {
		for (h : 0 .. 2) {
			if
			:: exists[16 * h + p] && RIVALED(h, p) -> bisect(h, p)
			:: else
			fi
		}
	}
	printLegal()
}

inline split(a, q) { printf("split %d %d\n", a, q); moves++; bisect(a, q); printLegal() }

inline prove(a, q) { printf("prove %d %d\n", a, q); moves++; done[16 * a + q] = 1; printLegal() }

/* A full block may have had no room for a true move, so it is never charged. */
inline charge() {
	overdue = 0;
	for (p : 1 .. 15) {
		if
		:: OWED(p) ->
			overdue = overdue || waited[p] >= MOVE_TICKS;
			waited[p] = (waited[p] == 0 -> 1 : MIN(waited[p] + tick, MOVE_TICKS))
		:: else -> waited[p] = 0
		fi
	}
	spent = spent + (overdue && moves < LANE)
}

inline sum(a, q) {
	last = 16 * a + q;
	total[last] = timer[last]; refuted[last] = 0;
	if
	:: q >= 8 && done[last] -> total[last] = INFINITE
	:: q >= 8 && !done[last] -> refuted[last] = SETTLED(a, q)
	:: q < 8 && done[last] ->
		findChildren(a, q);
		total[last] = MIN(timer[last] + BELOW, INFINITE);
		refuted[last] = refuted[leftChild] || refuted[rightChild]
	:: else
	fi
}

inline decide() {
	standing = 0;
	for (n : 0 .. claims - 1) {
		h = claimed[n];
		winner = (winner == NOBODY && total[16 * h + 1] >= WINDOW -> h : winner);
		if
		:: !refuted[16 * h + 1] -> standing++; last = h
		:: else
		fi
	}
	winner = (winner == NOBODY && standing == 1 && MAY_ELIMINATE -> last : winner)
}

inline endBlock() {
	tick = TICK;
	charge();
	allTicks = allTicks + tick; fullBlocks = fullBlocks + !tick;
	ticks = ticks + (tick && started); started = claims > 0; moves = 0;
	p = 15;
	do
	:: p > 0 ->
		for (h : 0 .. 2) {
			n = 16 * h + p;
			timer[n] = timer[n] + (tick && alone[n]);
			alone[n] = exists[n] && RUNS(h, p);
			sum(h, p)
		}
		p--
	:: else -> break
	od;
	decide();
	printf("block %d %d %d %d %d\n", tick, total[1], total[17], total[33], winner);
	printLegal();
#ifndef LIES
	if
	:: spent <= BUDGET ->
		assert(winner == NOBODY || winner == 0);               /* No lie wins. */
#ifndef ONLY_THEFT
		assert(total[17] <= STALL && total[33] <= STALL);      /* No lie comes close. */
		assert(winner != NOBODY || allTicks < WINDOW + STALL); /* The wait is bounded in ticks, */
		assert(fullBlocks <= MOST_MOVES / LANE)                /* and so in blocks. */
#endif
	:: else
	fi
#endif
}

#define BIT(x, i) ((x >> i) & 1)
#define ONES(x) (BIT(x, 0) + BIT(x, 1) + BIT(x, 2) + BIT(x, 3) + BIT(x, 4) + BIT(x, 5) + BIT(x, 6) + BIT(x, 7))
#define ROOM (PLAYING && moves < LANE)
#define CLAIM(a) :: d_step { ROOM && CAN_CLAIM(a) -> claim(a) }
#define SPLIT(a, q) :: d_step { ROOM && exists[16 * a + q] && DUE(a, q) -> split(a, q) }
#define PROVE(a, q) :: d_step { ROOM && exists[16 * a + q] && DUE(a, q) && ACCEPTED(a, q) -> prove(a, q) }
#define MOVES(a) CLAIM(a) SPLIT(a, 4) SPLIT(a, 5) SPLIT(a, 6) SPLIT(a, 7) \
	PROVE(a, 8) PROVE(a, 9) PROVE(a, 10) PROVE(a, 11) PROVE(a, 12) PROVE(a, 13) PROVE(a, 14) PROVE(a, 15)

active proctype game() {
	byte first, second;
#ifdef LIES
	/* A run for the replay is told its lies, a byte each. */
	first = LIES / 256; second = LIES % 256;
#else
	/* The pairs of lies share no state, so the search can be cut into SHARDS parts. */
	atomic { select (first : 1 .. 254); select (second : first + 1 .. 255) }
	end: ONES(first) <= WRONG && ONES(second) <= WRONG;
#ifdef SHARDS
	end_shard: (first + 2 * second) % SHARDS == SHARD;
#endif
#endif
	history[1] = first; history[2] = second; waited[1] = 1;
	printf("game %d %d %d\n", WINDOW, first, second);
	do
	:: !PLAYING -> break
	:: d_step { PLAYING -> endBlock(); skip }
	MOVES(0) MOVES(1) MOVES(2)
	od
}
