/* How a command of internal/ui/wallet pays once. Its decisions are in client/once.

   A few commands ask for one move, each on either of two machines that share nothing. They overlap in any way. A command may be
   killed after any step, a machine may lose power, and an order may reach the ledger at any later time, or never. Kestrel may
   reject any payment. With RETENTION, that passes once between commands, and the ledger forgets every reference.

   With NAMED they all give one --reference. With AFTER each may give --after the first payment, and with ANEW each may give --anew.

   With FORGER, answers lie about the height and the ledger's memory: a command may take an old file for a fresh one, and
   whatever it signs may be dated beyond the retention.

   Each WITHOUT_ name takes out one rule.
   Each such name is off by default, since the model must hold. proofs/check turns them on one at a time, to show that it can
   fail. They have no gain to measure. See journal/payment-names.md. */

#ifndef RUNS
#define RUNS 3
#endif
#ifndef NAMED
#define NAMED false
#endif
#ifndef AFTER
#define AFTER false
#endif
#ifndef ANEW
#define ANEW false
#endif
#ifndef FORGER
#define FORGER false
#endif
#ifndef RETENTION
#define RETENTION false
#endif

/* Reference 0 is derived from the move or the name. Reference r + 1 is derived from the payment that has r. From RANDOM on,
   each command has one that it would draw at random. A file's salt is the number of the command that wrote it.
   A payment's salt shows both its file (saltOf) and the command that signed it (signerOf). */
#define RANDOM (RUNS + 1)
#define REFERENCES (RANDOM + RUNS)
#define NONE 255

/* The ledger. */
byte saltOf[REFERENCES] = NONE, signerOf[REFERENCES];
bool rejected[REFERENCES];

/* Each command's order on its way to the ledger. */
typedef Order { byte reference = NONE; byte salt; bool spansTheRetention };
Order sent[RUNS];

/* A file that is deleted but not synced comes back after a power cut. */
typedef File { bool exists, unsynced, old, locked; bit machine; byte reference };
File file[RUNS];

byte begun, running;
bit machineOf[RUNS];
bool late;

/* These only serve the assertions. */
byte paid, meant = 1;
bool reported[REFERENCES], afterGiven, remembers[2], excused;

#define HERE(f) (file[f].exists && file[f].machine == machineOf[me])

inline release() {
	if
	:: mine != NONE -> file[mine].locked = false; mine = NONE
	:: else
	fi
}

inline discard() {
	if
	:: mine != NONE && !NAMED -> file[mine].exists = false; file[mine].reference = 0; file[mine].machine = 0
	:: else
	fi;
	release()
}

inline stop() { release(); step = ended; running--; reference = 0; first = 0; anew = false; misled = false; machineOf[me] = 0 }

inline exitThree() {
	/* Within the retention, exit 3 means that an equal payment has been made. */
	assert(late || paid > 0);
	stop()
}

inline keep() {
	file[me].exists = true; file[me].old = false; file[me].locked = true;
	file[me].machine = machineOf[me]; file[me].reference = reference; mine = me
}

mtype = { waiting, taking, looking, keeping, sending, deleting, syncing, exiting, ended };

active [RUNS] proctype command() {
	byte me = _pid, mine = NONE, first, reference, i, last, standing;
	bool anew, stale, misled;
	mtype step = waiting;
end:
	do
	:: atomic {
		step == waiting && begun == me ->
		if :: machineOf[me] = 0 :: me > 0 -> machineOf[me] = 1 fi;
		if
		:: skip
		:: ANEW -> anew = true; meant = meant + !NAMED
		:: AFTER && !late && saltOf[0] != NONE -> first = 1; meant = meant + !afterGiven; afterGiven = true
		fi;
		/* After the retention, only a machine that has a file can still refuse. */
		if
		:: late && !remembers[machineOf[me]] && !excused -> meant++; excused = true
		:: else
		fi;
		begun++; running++; step = taking
	}

	/* It takes over any one file whose owner is dead. Commands with a name share theirs, and take no lock. */
	:: atomic {
		step == taking ->
		reference = first; stale = false; last = NONE;
		for (i : 0 .. RUNS - 1) {
			if
			:: HERE(i) && (file[i].reference == 1) >= first ->
#if defined WITHOUT_OLD_FILES
#elif defined WITHOUT_OLD_FILES_OF_THE_LIVING
				stale = stale || file[i].old && !file[i].locked;
#else
				stale = stale || file[i].old;
#endif
				if
				:: file[i].locked && !NAMED
				:: last != NONE && !NAMED
				:: NAMED && last != NONE && file[i].reference < file[last].reference
				:: else -> last = i
				fi
			:: else
			fi
		};
		if
		:: last != NONE -> mine = last; file[mine].locked = true; reference = file[mine].reference
		:: else
		fi;
		if :: FORGER && stale && !anew -> misled = true; stale = false :: skip fi;
		i = 0; last = 0; step = (stale && (NAMED || !anew) -> exiting : looking);
		if
		:: stale && !NAMED && anew && mine != NONE && file[mine].old -> discard(); step = taking
		:: step == exiting -> reference = NONE
		:: else
		fi;
		stale = false
	}

	/* It looks up its reference, and those that follow from it. */
	:: d_step {
		step == looking ->
		last = NONE; standing = NONE; i = reference;
		do
		:: i < REFERENCES && saltOf[i] != NONE && (last == NONE || i < RANDOM) ->
			last = i;
#ifdef WITHOUT_VERDICT
			standing = (standing == NONE -> i : standing);
#else
			standing = (standing == NONE && !rejected[i] -> i : standing);
#endif
#ifdef WITHOUT_FOLLOWING
			break
#else
			i++
#endif
		:: else -> break
		od;
		if
		:: last == NONE -> step = (mine == NONE -> keeping : sending)
		:: last != NONE && standing == NONE ->
			if
			:: !anew || saltOf[last] == me -> /* It never replaces a payment that it has just made. */
				assert(!NAMED || late || paid == 0); /* A payment that has been replaced is not said to have failed. */
				stop()
			:: else -> discard(); step = keeping;
#ifdef WITHOUT_DERIVED_REPLACEMENT
				reference = RANDOM + me
#else
				reference = (last < RANDOM - 1 -> last + 1 : RANDOM + me)
#endif
			fi
		:: standing != NONE && NAMED ->
			reference = standing; remembers[machineOf[me]] = RETENTION; step = exiting;
#ifndef WITHOUT_FILE_FOR_A_FOUND_PAYMENT
			keep()
#endif
		:: standing != NONE && !NAMED ->
			if
			:: mine != NONE && saltOf[standing] == mine && standing == reference -> step = deleting
			:: else ->
				if
				:: mine != NONE -> discard(); step = taking
				:: mine == NONE && anew -> reference = RANDOM + me; step = keeping
				:: else -> exitThree()
				fi
			fi
		fi;
		i = 0; last = 0; standing = 0
	}

	:: d_step { step == keeping && !file[me].exists -> keep(); step = sending }

	/* It sends, and looks again once the ledger has an answer. */
	:: d_step {
		step == sending ->
#ifdef WITHOUT_REFERENCE
		reference = RANDOM + me;
#endif
		sent[me].reference = reference; sent[me].salt = mine;
#ifndef WITHOUT_RETRY_SPAN
		sent[me].spansTheRetention = misled;
#endif
		remembers[machineOf[me]] = remembers[machineOf[me]] || NAMED && RETENTION;
		step = looking
	}

	/* It deletes its file, syncs that, and only then exits. */
	:: d_step {
		step == deleting ->
		file[mine].exists = false; file[mine].unsynced = true;
		step = syncing
	}
	:: d_step {
		step == syncing ->
		file[mine].unsynced = false;
		step = exiting
	}
	:: d_step {
		step == exiting ->
		if
		:: reference == NONE -> exitThree()
#ifndef WITHOUT_OWN_SALT
		:: reference != NONE && !NAMED && signerOf[reference] != me -> exitThree()
#endif
		:: else ->
			assert(saltOf[reference] != NONE && !rejected[reference]); /* Exit 0 means that the payment is made. */
			assert(NAMED || !reported[reference]); /* No two commands exit 0 for one unnamed payment. */
			assert(NAMED || signerOf[reference] == me); /* And this command has made it, or named it. */
			reported[reference] = !NAMED;
			stop()
		fi
	}

	:: d_step { step != waiting && step != ended -> stop() } /* It is killed. */
	od
}

active proctype world() {
	byte i, r;
end:
	do
	/* An order reaches the ledger, which saves it unless it remembers the reference, or has forgotten a try that the order spans. */
	:: atomic {
		select (i : 0 .. RUNS - 1);
		r = sent[i].reference;
		if
		:: r != NONE && saltOf[r] == NONE && !sent[i].spansTheRetention ->
			saltOf[r] = sent[i].salt; signerOf[r] = (NAMED -> 0 : i);
			if :: rejected[r] = true :: paid++ fi;
			assert(paid <= meant) /* No retry pays twice. */
		:: else
		fi;
		sent[i].reference = NONE; sent[i].salt = 0; sent[i].spansTheRetention = false; i = 0; r = 0
	}

	/* A power cut undoes a deletion that was not synced. The command that made it is dead by then. */
	:: d_step {
		for (i : 0 .. RUNS - 1) {
			if
			:: file[i].unsynced && !file[i].locked -> file[i].exists = true; file[i].unsynced = false
			:: else
			fi
		};
		i = 0
	}

	/* The retention passes. Orders expire long before it does, since each names a block that its signer saw. */
	:: d_step {
		RETENTION && !late && running == 0 ->
		late = true;
		for (i : 0 .. REFERENCES - 1) { saltOf[i] = NONE; signerOf[i] = 0; rejected[i] = false; reported[i] = false };
		for (i : 0 .. RUNS - 1) {
#ifndef WITHOUT_SEEN_BLOCK
			sent[i].reference = NONE; sent[i].salt = 0;
#endif
			file[i].unsynced = false; file[i].old = file[i].exists;
			remembers[file[i].machine] = remembers[file[i].machine] || file[i].exists
		};
		i = 0
	}
	od
}
