package flood

import (
	"context"
	"time"
)

// tactic is one way to use a connection.
type tactic struct {
	port  Port
	lines int           // to each replica, whatever the number of hosts, or else eachSeat
	gap   time.Duration // the least time from one of a line's connections to the next
	run   func(*line, context.Context) error
}

const (
	// eachSeat gives a tactic one line for each of its kind's seats, which proves its key.
	eachSeat = -1
	// eachTurn gives it two, which is as many as the leader reads, unless the seat needs one for its lies.
	eachTurn = -2
	// eachHost gives it one for each host, up to mostHostsAtOnce. A host's
	// connections share its turn, so more lines would each get less done.
	eachHost        = -3
	mostHostsAtOnce = 256
)

const (
	atOnce = 0
	soon   = 50 * time.Millisecond
	later  = time.Second
)

// tactics has some 3,200 lines to each replica, so that five need 16,000 file
// descriptors.
var tactics = [...][]tactic{
	Garbage: {
		{Seats, eachTurn, soon, (*line).offerGarbage},
		{Seats, eachSeat, soon, (*line).sendIdleCalls},
		{Public, eachHost, soon, (*line).sendGarbage},
	},
	Copies: {
		{Seats, eachTurn, soon, (*line).offerCopies},
		{Public, eachHost, soon, (*line).submitCopies},
	},
	Withhold: {
		{Seats, eachTurn, soon, (*line).offerAndWithhold},
		{Public, 64, soon, (*line).withholdRequest},
	},
	Slow: {
		{Seats, eachTurn, soon, (*line).dribbleFrames},
		{Seats, eachSeat, later, (*line).leaveUnread},
		{Seats, 200, later, (*line).dribbleHello},
		{Public, 1000, later, (*line).dribbleRequest},
		{Public, 64, later, (*line).stallLargeRequest},
		{Public, 64, later, (*line).leaveUnread},
	},
	Handshakes: {
		{Seats, eachSeat, soon, (*line).shakeHands},
		{Seats, eachSeat, soon, (*line).passThrough},
		{Seats, 16, atOnce, (*line).shakeHands},
		{Seats, 64, atOnce, (*line).replayHello},
		{Seats, 600, later, (*line).stopHalfway},
		{Public, 16, atOnce, (*line).shakeHands},
		{Public, 400, later, (*line).stopHalfway},
	},
	Downloads: {
		{Seats, eachTurn, later, (*line).joinFromTheStart},
		{Seats, eachSeat, soon, (*line).download},
		{Public, eachHost, soon, (*line).download},
	},
	Uploads: {
		{Seats, eachSeat, soon, (*line).uploadFalseParts},
		{Seats, eachSeat, soon, (*line).stallUpload},
		{Public, eachHost, soon, (*line).uploadFalseParts},
		{Public, 16, later, (*line).stallUpload},
	},
	Stakes: {
		{Public, eachHost, soon, (*line).submitStakes},
	},
}
