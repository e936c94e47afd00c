package replica

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

type tallyCounter struct {
	prometheus.Counter
	count int
}

func (c *tallyCounter) Inc() { c.count++ }

// Bug 5201. The second seat is new, and has no token, since no block is a tick. It has voted on epoch 1.
func TestASettlementWithoutAnAwaitedSeatRaisesTheAlarmUnlessItIsHistory(t *testing.T) {
	const prompt, slow = replicatest.Seated, 1
	opened := time.UnixMilli(1000)
	for name, c := range map[string]struct {
		voters []int
		time   int64
		alarms int
	}{
		"careless":          {[]int{prompt}, 1001, 1},
		"careless, and old": {[]int{prompt}, 999, 0},
		"careful":           {[]int{prompt, slow}, 1001, 0},
	} {
		constants := replicatest.Constants()
		constants.Rules, constants.Bond = chain.KnownRules, replicatest.Funds
		l, err := ledger.New(replicatest.Genesis(t, chain.Continuous.Fill(constants)), nil)
		if err != nil {
			t.Fatal(err)
		}
		var log bytes.Buffer
		counter := new(tallyCounter)
		alarm := carelessAlarm{applied: &applied.Chain{Ledger: l, OpenedAt: opened}, log: slog.New(slog.NewTextHandler(&log, nil)), blocks: counter}
		// block settles whatever the rules allow, as the last release's leader does.
		block := func(move chain.Move, sender int, epoch uint64, voters ...int) {
			d := l.Draft(c.time)
			d.WithholdTick()
			_ = d.Try(chain.Entry{Sender: replicatest.Account(sender), Expiry: 9, Salt: l.Height(), Move: move}) // The last check shows any refusal.
			for _, seat := range voters {
				e, _ := l.Epoch(epoch)
				vote := chain.Vote{First: epoch, Start: e.Start, Epochs: []chain.VotedEpoch{{Inputs: l.InputsOf(epoch), End: chain.StateRoot{byte(epoch)}}}}
				_ = d.Lead(chain.Tally{Vote: vote, Signers: []chain.Signer{{Seat: chain.Account(seat), Signature: vote.Sign(l.ID(), replicatest.Secret(seat))}}})
			}
			if m, allowed := l.Settlement(); allowed {
				_ = d.Lead(m)
			}
			b := d.BuildAndUndo()
			if err := l.Apply(b); err != nil {
				t.Fatal(err)
			}
			alarm.check(b)
		}
		transfer := chain.Transfer{To: replicatest.Account(2), Amount: 1}
		block(chain.Stake{Amount: constants.Bond}, slow, 0)
		block(transfer, prompt, 0)
		block(transfer, prompt, 1, prompt)
		block(transfer, prompt, 1, slow)
		block(transfer, prompt, 2, c.voters...)
		if named := strings.Count(log.String(), replicatest.Account(slow).String()); l.ConfirmedEpoch() != 2 || counter.count != c.alarms || named != c.alarms {
			t.Errorf("%s: epoch %d is confirmed, with %d alarms: %s", name, l.ConfirmedEpoch(), counter.count, &log)
		}
	}
}
