/* What could excuse the wait after an outage: the ledger must never skip it while old disks have undone a change of the seats.

   The product always waits, so none of these excuses is built. See journal/bugs/bug-2560.
   There are five replicas and one change, such as a rekey, which any majority may store. Then a majority fails, with or
   without having older disks put back. The adversary holds every key that the change took off the list.

   -DSEATS      Every seat on the list signs that it has seen no later block.
   -DSURVIVORS  Two replicas ran on, and have seen no later block.
   -DCOUNTER    A counter outside the disks, which is raised before each change, agrees with them.
   -DAUTHORITY  The authority signs, for these very boots, that no disk is old. It is assumed to know.

   Each WITHOUT_ name takes out one thing that an excuse needs. */

#define ALL 31
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define OUTAGES 2

/* These are sets of replicas: those whose disks have the change, those that ran through the last outage, and the adversary's next choice. */
byte stored, survivors, chosen;
/* The authority's statement is for the boots after this outage. 0 is none. */
byte outages, statement;
bit committed, counter, counterDown;

/* The ledger goes on from the longest log. */
#define LISTED (stored != 0)
#define LOST (committed && !LISTED)

#if defined(SEATS)
/* An honest seat refuses if it knows better, but only the seats on the list are asked. */
#define EXCUSED (!LISTED || !LOST)
#elif defined(SURVIVORS)
#define EXCUSED (COUNT(survivors) == 2)
#elif defined(COUNTER) && defined(WITHOUT_AN_ANSWER)
#define EXCUSED (counterDown || counter == LISTED)
#elif defined(COUNTER)
#define EXCUSED (!counterDown && counter == LISTED)
#elif defined(AUTHORITY) && defined(WITHOUT_NONCES)
#define EXCUSED (statement != 0)
#elif defined(AUTHORITY)
#define EXCUSED (statement == outages)
#endif

#ifdef WITHOUT_WAITING_FOR_IT
#define MAY_CHANGE (counter || counterDown)
#else
#define MAY_CHANGE counter
#endif

active proctype world() {
	do
	:: chosen = (chosen + 1) & ALL
	:: counterDown = !counterDown
	:: d_step { !counterDown -> counter = 1 }
	:: d_step { !committed && COUNT(chosen) >= 3 && MAY_CHANGE -> committed = 1; stored = chosen }
	:: atomic { outages < OUTAGES && COUNT(chosen) >= 3 -> outages++; survivors = ALL & ~chosen;
		if
		:: skip
		:: stored = stored & survivors
#ifdef WITHOUT_ITS_OWN_DISK
			; counter = 0
#endif
		fi
	}
	:: d_step { !LOST -> statement = outages }
	:: d_step { outages && EXCUSED -> assert(!LOST) }
	od
}
