package check

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// rejections are the words that api/watcher.proto gives the statuses.
var rejections = map[uint32]string{
	abi.Overdraft: "overdraft", abi.Overflow: "overflow", abi.Invalid: "invalid",
	abi.OutOfFuel: "out_of_fuel", abi.Fault: "fault", abi.NoRoom: "no_room", abi.OverLimit: "over_limit",
}

// checkWatchers holds each verdict and balance that a watcher gave to the checker's own
// books, and counts them. It runs last, since an alarm is false only if nothing else is wrong, and no guest has made money.
func (c *checker) checkWatchers(epochs []*epoch) (count int) {
	reads, sound := map[uint64][]record.Read{}, len(c.violations()) == 0 && !c.madeMoney()
	for _, client := range c.Clients {
		for _, r := range client.Reads {
			if r.Watched != nil {
				reads[r.Height] = append(reads[r.Height], r)
			}
		}
	}
	if len(reads) == 0 {
		return 0
	}
	newest, confirmed := c.newBank(c.calls), c.newBank(c.calls)
	statuses := map[uint64][]uint32{} // by epoch
	var confirmedEpoch uint64
	for _, b := range c.blocks {
		for _, m := range b.Outcome.Messages {
			statuses[b.Outcome.Epoch] = append(statuses[b.Outcome.Epoch], newest.handle(m))
		}
		for _, won := range b.Outcome.Confirmations() {
			confirmedEpoch = won.Epoch
			if confirmedEpoch-1 < uint64(len(epochs)) {
				for m := range epochs[confirmedEpoch-1].messages {
					confirmed.handle(m)
				}
			}
		}
		for _, r := range reads[b.Height] {
			count++
			want := *r.Watched
			want.Balance, want.ConfirmedBalance, want.ConfirmedEpoch = newest.balance(want.Account), confirmed.balance(want.Account), confirmedEpoch
			if known := statuses[want.Epoch]; int(want.Number) < len(known) {
				want.Accepted, want.Rejection = known[want.Number] == abi.Accepted, rejections[known[want.Number]]
			} else {
				want.Accepted, want.Rejection = false, "no such message"
			}
			if sound {
				want.Alarm = ""
			}
			if *r.Watched != want {
				c.report(WrongRead, b.Height, "watcher %s said %+v, not %+v", r.Replica, *r.Watched, want)
			}
		}
	}
	return count
}
