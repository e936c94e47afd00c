# Bug 2109: a seat outlasts the return of its stake

Open. The tester of the core found it, with `stakeless-seat.sh`. On a quiet chain an empty seat stayed, kept a newcomer out, and made the next withdrawal wait a window.

**Cause.** Money returns after so many blocks, and a seat is vacated after so many counted ticks.

Vacating sooner would let the last honest seat that is awake leave just before a dormant one came back. Holding the money would break its promised date. Neither was built.
Vacating the seat with its money, and waking every dormant seat then, may be safe. The models leave out leaving seats, so we could not show that, and did not build it.
`TestASeatDoesNotOutlastTheReturnOfItsStake` shows it.
