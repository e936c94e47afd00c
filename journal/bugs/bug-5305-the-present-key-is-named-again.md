# Bug 5305: `playing-key` makes a move though the seat has that key (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** That uses up the hour's free replacement, so an owner with an empty account cannot then replace the key.

**The cause.** The command looks at the seat's state only if the ledger has an equal move, and a key from the genesis has none.

**A fix to try.** Decide by the seat's state first.

**The test.** `TestNamingThePresentPlayingKeyMakesNoMove` is marked, and plays the script that first showed it.
