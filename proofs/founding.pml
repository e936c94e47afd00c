/* How the boot gate of internal/replica/consensus founds a chain and accepts a loss. gate.pml has the rest of the gate.

   Five replicas start with empty disks. Any number of them lose power or their disks, at any time. A gate sees all the
   others at one moment, which its two rounds of probes provide. The authority signs for the boots that are running, and
   anyone may send any gate that consent, at any later time. With TRIAL the logs start vouched for, and nobody signs a founding.

   Each WITHOUT_ name takes out one rule. proofs/check turns them on one at a time, to show that the model can fail.
   See journal/proofs.md and journal/live-consent.md. */

#define COUNT(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1))
#define ALL 31
#define ME (1 << me)

/* Each of these is a set of replicas. The first two are on the disks: the log is vouched for, and it has an entry. */
#ifdef TRIAL
byte vouched = ALL;
#else
byte vouched;
#endif
byte begun, open;
/* These are still in the boot that the last consent names. An earlier one names no more of them. */
byte named;
mtype = { none, founding, recovery };
mtype consent = none;
/* These only serve the assertions. */
bool committed, lostSinceSigning;
byte emptied;

#define SHUT (!(open & ME))
#define LOST (ALL & ~vouched)
#if defined WITHOUT_CONSENT
#define FITS(action) true
#elif defined WITHOUT_NONCES
#define FITS(action) (consent == action)
#elif defined WITHOUT_EVERY_NONCE
#define FITS(action) (consent == action && (named & ME))
#else
#define FITS(action) (consent == action && named == ALL)
#endif
#ifdef WITHOUT_VOUCHING_FIRST
#define ALL_VOUCHED true
#else
#define ALL_VOUCHED (vouched == ALL)
#endif

inline sign(action) { consent = action; named = ALL; lostSinceSigning = false }
inline reboot() { open = open & ~ME; named = named & ~ME }
inline vouch() { vouched = vouched | ME; emptied = emptied & ~ME }

active proctype authority() {
end:
	do
#ifndef TRIAL
	:: d_step { begun == 0 && !committed -> sign(founding) }
#endif
	:: d_step { begun != 0 && COUNT(LOST) > 2 -> sign(recovery) }
	od
}

active [5] proctype replica() {
	byte me = _pid - 1;
end:
	do
	:: d_step {
		SHUT && begun == 0 && (COUNT(LOST) <= 2 || FITS(founding)) ->
		assert(!committed); /* No chain is founded twice. */
		vouch();
		open = (ALL_VOUCHED -> open | ME : open)
	}
	:: d_step {
		SHUT && begun != 0 && (COUNT(LOST) <= 2 || FITS(recovery)) ->
		assert(COUNT(LOST) <= 2 || consent == recovery && !lostSinceSigning); /* The authority has seen each loss that it excuses. */
		vouch(); begun = begun | ME; open = open | ME
	}
	/* A chain that has begun asks for consent only if most disks really were lost. */
	:: d_step { SHUT && begun != 0 && COUNT(LOST) > 2 -> assert(COUNT(emptied) > 2) }
	:: d_step { (open & ME) && COUNT(open) >= 3 -> begun = begun | ME; committed = committed || COUNT(begun) >= 3 }
	:: d_step { reboot() }
	:: d_step { reboot(); vouched = vouched & ~ME; begun = begun & ~ME; emptied = emptied | ME; lostSinceSigning = true }
	od
}
