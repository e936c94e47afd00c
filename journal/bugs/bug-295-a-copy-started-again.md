# Bug 295: a copy of a state started again whenever its connection broke

**How it showed.** [Bug 38](bug-38-catching-up-on-a-slow-link.md) left it. A wiped replica whose connections each broke before a whole state had crossed copied for ever, and never served.

**The cause.** A state was sent in one piece, and its source forgot it at once.

**The fix** ([transfer.go](../../internal/replica/consensus/statecopy/statecopy.go)). The request names a random ticket, under which the source keeps the state until two minutes after it last sent some. After a break the replica asks for the rest.
It gives up after five tries that bring nothing, after one that meets only silence, or once the source has forgotten the ticket.

**The tests.** `TestAWipedReplicaCopiesAStateOverConnectionsThatKeepBreaking` runs real members over sockets, and fails without the fix. `TestTheRestOfAStateIsSentOnlyUnderItsTicketAndOnlyForAWhile` covers the source. It was not played on separate processes.

**What it cost.** A source holds up to four states in memory. If it dies during a copy, the next source is asked 5 s later than before, or 21 s if it falls silent. `/state-rest/1` is new, and a release without it is simply asked afresh.

**What it cannot do.** A copy still starts again if its source restarts.

**The attack on the fix.** It was only read. The rest of one state cannot be joined to the start of another, since each copy has its own ticket and a source that has restarted knows none.
