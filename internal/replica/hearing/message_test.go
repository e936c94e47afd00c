package hearing

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func samples() (*Call, Report, Move) {
	list := listOf(moveAt(0, 6, 0), moveAt(64, 0, 200))
	list.Seats, list.Payouts = list.Seats[:2], []worklist.Payout{{Epoch: 9, Pages: []uint32{3}}}
	list.Endorse = chain.Endorsement{Chain: chain.ID{1}, Epoch: epoch, Terms: chain.Hash{2}, Start: inputs.Start, Inbox: inputs.Inbox}
	call := callOf(1, 2, 3, list)
	return call, Report{call.CallID, false, ms, true, Bitmap{5}, []Fingerprint{7, 8}, restoreUnsaid, true, false}, Move{call.CallID, honest, moveAt(64, 0, 200)}
}

func TestMessagesAreReadBackWhateverSectionsFollow(t *testing.T) {
	var sections wire.Writer
	sections.Section(5, func(w *wire.Writer) { w.U64(1) })
	sections.Section(6, func(w *wire.Writer) { w.U8(1) })
	call, report, move := samples()
	for _, tail := range [][]byte{nil, sections} {
		c, callErr := DecodeCall(append(call.Encode(), tail...))
		r, reportErr := DecodeReport(append(report.Encode(), tail...))
		m, moveErr := DecodeMove(append(move.Encode(), tail...))
		if !reflect.DeepEqual([]any{c, r, m, callErr, reportErr, moveErr}, []any{call, report, move, nil, nil, nil}) {
			t.Errorf("they are %+v, %+v and %+v: %v, %v, %v", c, r, m, callErr, reportErr, moveErr)
		}
	}
	move.Move, report.Held = chain.Unstake{Amount: 1}, -1
	_, moveErr := DecodeMove(move.Encode())
	if _, reportErr := DecodeReport(report.Encode()); moveErr == nil || reportErr == nil {
		t.Errorf("a user's move gives %v, and a negative time %v", moveErr, reportErr)
	}
}

// The links flood only one move of each key.
func TestMovesThatAPoolMayHoldTogetherOrInTurnHaveKeysOfTheirOwn(t *testing.T) {
	id, split := callOf(1, 1, 1, nil).CallID, moveAt(0, 6, 0)
	later, restored := id, id
	later.Height++
	restored.Term.Nonce++
	keys := map[string]bool{}
	for _, m := range []Move{
		{id, honest, split}, {id, honest, moveAt(64, 6, 0)}, {restored, honest, split},
		{id, honest, claimOf(truth)}, {id, liar(0), claimOf(truth)}, {later, honest, claimOf(truth)}, {restored, honest, claimOf(truth)},
	} {
		keys[m.Key()] = true
	}
	if len(keys) != 7 || !keys[Move{later, liar(0), split}.Key()] || !keys[Move{id, honest, claimOf(lie)}.Key()] {
		t.Errorf("there are %d keys, or equal moves have two", len(keys))
	}
}

func TestAMessageThatIsCutShortIsRefused(t *testing.T) {
	call, report, move := samples()
	_, callErr := DecodeCall(call.Encode()[:100])
	_, reportErr := DecodeReport(report.Encode()[:60])
	if _, moveErr := DecodeMove(move.Encode()[:60]); callErr == nil || reportErr == nil || moveErr == nil {
		t.Errorf("the errors are %v, %v and %v", callErr, reportErr, moveErr)
	}
}

// FuzzMessages has a leader and a follower act on whatever can be decoded, with the real checks.
func FuzzMessages(f *testing.F) {
	call, report, move := samples()
	endorsement := chain.Agreement{Epoch: epoch, Span: truth, Signers: make([]chain.Signer, 1)}
	for _, m := range []chain.Move{endorsement, move.Move, moveAt(0, 6, 0), claimOf(lie), chain.PayPage{Epoch: 9, Number: 3, Page: new(chain.Page)}} {
		move.Move = m
		f.Add(call.Encode(), report.Encode(), move.Encode())
	}
	f.Fuzz(func(t *testing.T, callBytes, reportBytes, moveBytes []byte) {
		call, callErr := DecodeCall(callBytes)
		report, reportErr := DecodeReport(reportBytes)
		move, moveErr := DecodeMove(moveBytes)
		if callErr != nil || reportErr != nil || moveErr != nil {
			return
		}
		bare := report
		bare.Present, bare.Restore, bare.Void = nil, noRestore, false // A section that is skipped may come before them.
		if !bytes.HasPrefix(callBytes, call.Encode()) || !bytes.HasPrefix(reportBytes, bare.Encode()) || !bytes.HasPrefix(moveBytes, move.Encode()) {
			t.Fatal("a message has two encodings")
		}
		for _, leads := range []bool{false, true} {
			b := newTable(t)
			b.Random, b.Valid = rand.New(rand.NewPCG(3, 4)), worklist.Checker{Constants: reference, Judge: judge.Check}.Valid
			if b.TakeCall(holder(1), call, 0); leads {
				b.Lead(1<<63, 1, call.List)
				report.Call, move.Call = b.followed(), b.followed()
			}
			b.ask(b.connect(honest, truth))
			b.TakeMove(move, 2)
			for _, id := range threePeers {
				b.TakeReport(holder(id), report, 0)
			}
			b.pass(100 * ms)
		}
	})
}

func TestAReportTellsALeaderOfTheLastReleaseThatItsReplicaKnowsHolds(t *testing.T) {
	sent := Report{KnowsHolds: true}.Encode()
	if _, err := DecodeReport(sent); err != nil || !bytes.HasSuffix(sent, []byte{4, 1, 0, 0, 0, 2}) {
		t.Errorf("the report is %x, and reading it gives %v", sent, err)
	}
}
