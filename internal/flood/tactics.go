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
	// eachHost gives it one for each host, up to mostHostsAtOnce. A host's
	// connections share its turn, so more lines would each get less done.
	eachHost        = -2
	mostHostsAtOnce = 256
)

const (
	atOnce = 0
	soon   = 50 * time.Millisecond
	later  = time.Second
)

// tactics has some 3,200 lines to each replica, so that five need 16,000 file
// descriptors. No seat has more than one that speaks frames, which leaves room
// for the connection on which it plays its lies.
var tactics = [...][]tactic{
	Garbage: {
		{Seats, eachSeat, soon, (*line).offerGarbage},
		{Seats, eachSeat, soon, (*line).sendGarbage},
		{Public, eachHost, soon, (*line).sendGarbage},
	},
	Copies: {
		{Seats, eachSeat, soon, (*line).offerCopies},
		{Public, eachHost, soon, (*line).submitCopies},
	},
	Withhold: {
		{Seats, eachSeat, soon, (*line).offerAndWithhold},
		{Public, 64, soon, (*line).withholdRequest},
	},
	Slow: {
		{Seats, eachSeat, soon, (*line).dribbleFrames},
		{Seats, eachSeat, later, (*line).leaveUnread},
		{Seats, 200, later, (*line).dribbleHello},
		{Public, 1000, later, (*line).dribbleRequest},
		{Public, 64, later, (*line).stallLargeRequest},
		{Public, 64, later, (*line).leaveUnread},
	},
	Handshakes: {
		{Seats, eachSeat, soon, (*line).shakeHands},
		{Seats, 16, atOnce, (*line).shakeHands},
		{Seats, 64, atOnce, (*line).replayHello},
		{Seats, 600, later, (*line).stopHalfway},
		{Public, 16, atOnce, (*line).shakeHands},
		{Public, 400, later, (*line).stopHalfway},
	},
	Downloads: {
		{Seats, eachSeat, later, (*line).joinFromTheStart},
		{Seats, eachSeat, soon, (*line).download},
		{Public, eachHost, soon, (*line).download},
	},
	Uploads: {
		{Seats, eachSeat, soon, (*line).uploadFalseParts},
		{Seats, eachSeat, soon, (*line).stallUpload},
		{Public, eachHost, soon, (*line).uploadFalseParts},
		{Public, 16, later, (*line).stallUpload},
	},
}
