package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file is edition 5's guard; see docs/guard.md. It bounds the weight of the messages that follow the recorded state.
//
// Beside a holdout no record frees room for over a window. A plain limit would be used up in minutes, and then stop all
// traffic for as long. So messages draw on a token bucket, which hands that room out evenly and never holds more than is left of it.

// guardTokens is the weight that the bucket holds.
func (l *Ledger) guardTokens() uint64 { return chain.BurstWeight - l.weightDrawn }

// weigh counts a message that is being admitted.
func (l *Ledger) weigh(m chain.Message) {
	weight := m.Weight()
	l.open().weight += weight
	l.weightDrawn = min(l.weightDrawn+weight, chain.BurstWeight)
}

// backlogOfDrain is what counts of the old terms' epochs while the open one drains. That closes only once they are recorded,
// but a validator that was wiped just before must fetch them all first. Their steps are of other terms, and are left out.
func (l *Ledger) backlogOfDrain(old load) load {
	if !l.Played().Rolling() { // Their edition has counted bytes.
		return load{weight: 8 * old.bytes}
	}
	return load{weight: old.weight}
}

// refillGuard ends a block, after any record or close. The bucket lacks nothing for what is recorded, so quick records allow a higher rate.
func (l *Ledger) refillGuard() {
	used := l.unrecorded().weight
	room := left(chain.CommonWeight, used)
	drawn := min(left(l.weightDrawn, l.constants.WeightRate(room)), used)
	l.weightDrawn = max(drawn, left(chain.BurstWeight, room))
}

// guardByWeight narrows the room for a message. A block's reserved withdrawals need no tokens, and have the guard's last part to themselves.
func guardByWeight(v view, block usage, kind uint32, r room) room {
	c, used := v.Constants(), v.unrecorded()
	commonSteps := left(c.EpochSteps()/4*3, used.steps)
	places := min((v.guardTokens()+chain.PlaceWeight-1)/chain.PlaceWeight, commonSteps/abi.BasicAllowance)
	switch kind {
	case abi.Withdraw:
		reserved := left(c.BlockReserve()/abi.BasicAllowance, block.withdrawals)
		places = max(places, min(reserved, left(chain.GuardWeight, used.weight)/chain.PlaceWeight, left(c.EpochSteps(), used.steps)/abi.BasicAllowance))
	case abi.Call:
		r.steps = min(r.steps, commonSteps, left(chain.CommonWeight, used.weight)*chain.StepsPerBit)
	case abi.Deposit:
		if open, _ := v.Epoch(v.OpenEpoch()); open.Deposits >= chain.MaxEpochDeposits {
			places = 0
		}
	}
	r.places = min(r.places, places)
	return r
}
