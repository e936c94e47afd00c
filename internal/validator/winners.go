package validator

import (
	"context"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// A false history may end in the true state, and only the true history tells it apart. The heads name the claims that have
// lately won by their windows. If the validator missed such an epoch, the check (check.go) hashes it and compares the two.

// reportedFile lists the winners that the heads named while the alarm last stood. It outlasts the alarm's own file,
// since a restart checks those epochs again, and would otherwise bring back an alarm that an operator has cleared.
const reportedFile = "reported-winners"

// falseHistory is an epoch that another history has won with the true end.
type falseHistory struct {
	truth seatwire.Winner
	end   chain.StateRoot
}

// namesWinner reports whether the head names the claim that won an epoch.
func (a agenda) namesWinner(epoch uint64) bool {
	return slices.ContainsFunc(a.Winners, func(w seatwire.Winner) bool { return w.Epoch == epoch })
}

// hash is execute for an epoch whose winner is named. It keeps no checkpoints, so it takes little memory from the games.
func (c *checker) hash(ctx context.Context, start *machine.State, epochHeader parts.EpochHeader, t terms.Epoch) (*machine.State, error) {
	h, err := history.New(start, t.Program, history.Options{
		Bits: t.Constants.TraceBits, Image: t.Install, Streamed: t.Constants.Streamed(), Cores: 1, NoCheckpoints: true,
		Yield: func() { _ = c.giveWay(ctx) }, // Wait fails if ctx has ended.
	})
	if err != nil {
		return nil, err
	}
	defer h.Close()
	if err := c.fetchInbox(ctx, epochHeader, h.Append); err != nil {
		return nil, err
	}
	h.CloseInbox()
	if err := h.Wait(ctx); err != nil {
		return nil, err
	}
	epoch := epochHeader.Inbox.Epoch
	truth := seatwire.WinnerOf(epoch, t.Enactment, h.Span(0, t.Constants.TraceBits))
	if end, _ := c.end(epoch); end == h.End().Root() && c.beats(truth) { // A false end is left to the caller.
		c.falseHistories = append(c.falseHistories, falseHistory{truth, end})
	}
	return h.End(), nil
}

// reportFalseHistories raises the alarm for what a check has found, unless an operator has cleared that.
func (f *follower) reportFalseHistories(found []falseHistory) {
	for _, lie := range found {
		cleared := !f.uncleared && slices.ContainsFunc(f.reported, func(w seatwire.Winner) bool { return w.Beats(lie.truth) })
		if !cleared && !f.evidence.covers(evidence{epoch: lie.truth.Epoch, own: lie.end, confirmed: lie.end}) {
			f.raiseAlarm(lie.truth.Epoch, lie.end, lie.end)
		}
	}
}

// noteReportedWinners follows each event.
func (f *follower) noteReportedWinners() {
	if f.alarm != nil && len(f.agenda.Winners) > 0 && !slices.Equal(f.reported, f.agenda.Winners) {
		var w wire.Writer
		f.reported = f.agenda.Winners
		wire.WriteList(&w, f.reported, seatwire.Winner.Write)
		f.reportedNote.Set([][]byte{w})
	}
	f.reportedNote.Retry()
}

// recallReported holds nothing up. If the disk is late, a cleared alarm is only raised again.
func (f *follower) recallReported() {
	f.tasks.Go(func() {
		const winnerSize = 24
		records, _ := f.reportedNote.Read(f.ctx)
		if len(records) == 0 {
			return
		}
		saved := wire.ReadList(wire.NewReader(records[0]), winnerSize, seatwire.ReadWinner)
		f.deliver(f.ctx, func() error {
			if f.reported == nil {
				f.reported = saved
			}
			return nil
		})
	})
}
