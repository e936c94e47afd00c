package upkeep

import (
	"context"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

func TestAValidatorMayStopOnlyIfItsTwinCanCarryOnOrItsSeatIsGone(t *testing.T) {
	type world struct {
		seats     *api.SeatsResponse
		own       answer
		twin      *answer
		successor string
	}
	vacate := func(w *world) { w.seats.Seats, w.twin, w.successor = w.seats.Seats[1:], nil, "next" }
	// slow leaves a successor that is awaited, and whose bucket is empty.
	slow := func(voted, owed uint64) func(*world) {
		return func(w *world) {
			vacate(w)
			w.seats.ConfirmedEpoch = 9
			w.seats.Seats[0] = &api.Seat{Key: "next", Stake: 1, Validators: new(uint32(1)), SpentTokens: 270, SilentTicks: 900, Awaited: true, VotedEpoch: voted, OwedBlocks: owed, SafeOwedBlocks: 90}
		}
	}
	for why, c := range map[string]struct {
		change func(*world)
		safe   bool
	}{
		"reaches 3 of 5":          {func(*world) {}, true},
		"its twin is up to date":  {func(w *world) { w.own.Ready, w.seats.Seats[0].Resigned = false, true }, true},
		"its owner has no seat":   {func(w *world) { vacate(w); w.successor = "" }, true},
		"bucket is full":          {vacate, true},
		"voted for the newest":    {slow(9, 52), true},
		"yet to vote for epoch 9": {slow(8, 52), false},
		"owed a vote for 91":      {slow(9, 91), false},
		"is leaving too":          {func(w *world) { vacate(w); w.seats.Seats[0].Resigned = true }, false},
		"successor is leaving":    {func(w *world) { vacate(w); w.seats.Seats[0].Stake = 0 }, false},
		"no validator of its":     {func(w *world) { slow(9, 0)(w); w.seats.Seats[0].Validators = new(uint32(0)) }, false},
		"upgrade the replicas":    {func(w *world) { vacate(w); w.seats.Seats[0].Validators = nil }, false},
		"holds 269 of 270":        {func(w *world) { vacate(w); w.seats.Seats[0].Tokens, w.seats.Seats[0].SpentTokens = 269, 1 }, false},
		"does not vote on time":   {func(w *world) { vacate(w); w.seats.Seats[0].SilentTicks = 1 }, false},
		"successor has no seat":   {func(w *world) { vacate(w); w.successor = "nobody" }, false},
		"until it is vacated":     {func(w *world) { w.twin, w.seats.Seats[0].Resigned = nil, true }, false},
		"run kestrel unbond":      {func(w *world) { w.twin, w.successor = nil, "next" }, false},
		"no twin is named":        {func(w *world) { w.twin = nil }, false},
		"its seat is not known":   {func(w *world) { w.own = answer{err: context.DeadlineExceeded} }, false},
		"it is not a validator":   {func(w *world) { w.own.Validator = nil }, false},
		"twin does not answer":    {func(w *world) { w.twin = &answer{err: context.DeadlineExceeded} }, false},
		"twin is not a validator": {func(w *world) { w.twin.Validator = nil }, false},
		"the same validator":      {func(w *world) { w.twin.Validator.Process = 1 }, false},
		"another seat":            {func(w *world) { w.twin.Key = "next" }, false},
		"not ready: fetching":     {func(w *world) { w.twin.Ready, w.twin.Why = false, "fetching" }, false},
		"the seat's present key":  {func(w *world) { w.twin.Validator.PlayingKey = "old" }, false},
		"behind the ledger":       {func(w *world) { w.twin.Height = 97 }, false},
		"only 2 of 5":             {func(w *world) { w.twin.Validator.Paths = 2 }, false},
	} {
		validator := func(process uint64) answer {
			return answer{WatcherStatus: &api.WatcherStatus{
				Key: "ours", Ready: true, Height: 100, Validator: &api.ValidatorStatus{Process: process, PlayingKey: "key", Paths: 3, Replicas: 5},
			}}
		}
		seats := []*api.Seat{{Key: "ours", PlayingKey: "key", Stake: 1}, {Key: "next", Stake: 1, Validators: new(uint32(1)), Tokens: 270, FullTokens: 270}}
		w := world{seats: &api.SeatsResponse{Height: 100, Seats: seats}, own: validator(1), twin: new(validator(2))}
		c.change(&w)
		if got := judgeValidator(w.seats, w.own, w.twin, w.successor); got.Safe != c.safe || !strings.Contains(got.Why, why) {
			t.Errorf("%s: the advice is %+v", why, got)
		}
	}
}
