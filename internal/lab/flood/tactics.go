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
	// eachSeatTwice gives it two, which is as many as a replica keeps for downloads.
	eachSeatTwice = -2
	// eachHost gives it one for each host, up to mostHostsAtOnce.
	eachHost        = -3
	mostHostsAtOnce = 256
	// many gives it its share of the lines that it takes to fill the public port; see manyLines.
	many = -4
	// allHosts gives it one for each host, however many there are.
	allHosts = -5
)

const (
	atOnce = 0
	soon   = 50 * time.Millisecond
	later  = time.Second
)

// tactics are those of each kind at the seats' port. The rest are in hosts.go.
var tactics = map[Kind][]tactic{
	Garbage:  {{Seats, eachSeat, soon, (*line).sendGarbageFrames}},
	Copies:   {{Seats, eachSeat, soon, (*line).giveCopies}},
	Withhold: {{Seats, eachSeat, soon, (*line).withhold}},
	Slow: {
		{Seats, eachSeat, soon, (*line).dribbleAnswers},
		{Seats, eachSeatTwice, later, (*line).sipParts},
		{Seats, 200, later, (*line).dribbleInitiation},
	},
	Handshakes: {
		{Seats, eachSeat, soon, (*line).shakeHands},
		{Seats, eachSeat, atOnce, (*line).crowdLobby},
		{Seats, 1, soon, (*line).tokenRequest},
		{Seats, 80, atOnce, (*line).initiation},
		{Seats, 600, later, (*line).stopInitiating},
	},
	Downloads: {{Seats, eachSeatTwice, soon, (*line).downloadParts}},
	Uploads:   {{Seats, eachSeat, soon, (*line).supplyFalseParts}},
	Burn: {
		{Seats, eachSeat, soon, (*line).burnSweeps},
		{Seats, eachSeatTwice, soon, (*line).burnParts},
	},
	Hoard: {
		{Seats, eachSeatTwice, soon, (*line).hoardQuestions},
		{Seats, eachSeatTwice, soon, (*line).hoardParts},
	},
	Leech: {{Seats, eachSeat, soon, (*line).leech}},
}
