package watcher

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// This file shows users what an application keeps, and what it has answered to their calls.

const (
	scratchSize = 8 * abi.ScratchWords
	maxRead     = 4096
)

// scratch is a copy of the guest's scratch table. Like balances it never changes, and a tile of zeros may be nil.
type scratch []*machine.Tile

// copyScratch is called whenever the guest has run. The built-in guest's table is noise, and the kernel's is unused.
func (e *executor) copyScratch() {
	switch {
	case !e.open.traced, e.open.hasKernel():
		e.scratch = nil
	case e.scratch == nil:
		e.scratch = make(scratch, scratchSize/machine.TileSize)
		var tile machine.Tile
		for i := range e.scratch {
			if e.live.Read(abi.Scratch+uint64(i)*machine.TileSize, tile[:]); tile != (machine.Tile{}) {
				e.scratch[i] = new(tile)
			}
		}
	default:
		e.scratch = slices.Clone(e.scratch)
		for id, tile := range e.live.Touched() {
			if i := int(id) - abi.Scratch/machine.TileSize; 0 <= i && i < len(e.scratch) && (e.scratch[i] == nil || *e.scratch[i] != *tile) {
				e.scratch[i] = new(*tile)
			}
		}
	}
}

// Read implements api.WatcherHandler.
func (w watcher) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	if r.Chain != w.chain.String() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("watches chain %s; pass the ledger's chain as chain", w.chain))
	}
	if r.App != "" {
		return w.readStorage(ctx, r)
	}
	if err := checkStretch(r, scratchSize); err != nil {
		return nil, err
	}
	v, err := w.newestView(ctx)
	switch {
	case err != nil:
		return nil, err
	case v.open.hasKernel():
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("this chain runs the kernel, so name the application to read"))
	case v.scratch == nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("this chain runs the built-in guest, which has no application"))
	}
	answer := &api.ReadResponse{Data: make([]byte, r.Length), Height: v.height}
	for i := range r.Length {
		if at := r.Offset + i; v.scratch[at/machine.TileSize] != nil {
			answer.Data[i] = v.scratch[at/machine.TileSize][at%machine.TileSize]
		}
	}
	return answer, nil
}

func checkStretch(r *api.ReadRequest, size uint32) error {
	if r.Length == 0 || r.Length > maxRead || r.Offset > size-r.Length {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("ask for 1 to %d bytes, within the table's %d", maxRead, size))
	}
	return nil
}

// newestView holds all that was saved when the call began.
func (w watcher) newestView(ctx context.Context) (view, error) {
	v, newest, err := w.await(ctx, func(v view, head ledgerHead) bool { return v.height >= head.height && v.whole() })
	if err == nil && !newest {
		err = connect.NewError(connect.CodeUnavailable, errors.New("has yet to execute the newest block"))
	}
	return v, err
}

// resultAccount is beyond every real account. A result's words are kept as its gains, and so are stored and mended with the epoch's changes.
func resultAccount(message uint32) chain.Account { return chain.Account(abi.MaxAccounts + message) }

// noteResult is called just after the guest has had a message.
func (e *executor) noteResult(m chain.Message) {
	if m.Type() != abi.Call || e.live.Ended() {
		return
	}
	var result [8 + abi.MaxResult]byte
	e.live.Read(abi.Result, result[:])
	if length := min(binary.LittleEndian.Uint64(result[:]), abi.MaxResult); length > 0 {
		e.open.keepAnswer(e.live.Messages(), resultWords(result[8:][:length]))
	}
}

// keepAnswer takes the words that outcome.go describes.
func (e *epoch) keepAnswer(turn uint32, words []uint64) {
	if len(e.changes) >= mostChanges/4 { // Results must not crowd out the changes that feeds need.
		e.dropResults(turn)
		return
	}
	for _, word := range words {
		e.changes = append(e.changes, change{account: resultAccount(turn - 1), turn: turn, named: true, Delta: tracer.Delta{Gain: word}})
	}
}

// droppedResults has one change, at the first turn whose result was not kept.
const droppedResults = abi.MaxAccounts + abi.MaxMessages

func (e *epoch) dropResults(turn uint32) {
	if !e.dropsResults {
		e.changes, e.dropsResults = append(e.changes, change{account: droppedResults, turn: turn, named: true}), true
	}
}

// Result implements api.WatcherHandler.
func (w watcher) Result(ctx context.Context, m *api.MessageID) (*api.ResultResponse, error) {
	v, err := w.viewFor(ctx, m)
	if err != nil {
		return nil, err
	}
	verdict, err := w.verdict(ctx, v, m)
	if err != nil || v.height > 0 && !v.traced {
		return &api.ResultResponse{Verdict: verdict}, err
	}
	result, report, err := w.outcomeOf(ctx, v, m)
	if err != nil {
		return nil, err
	}
	return &api.ResultResponse{Verdict: verdict, Result: result, Report: report}, nil
}

// outcomeOf is what an executed call answered. It fails with "not_found" if that was dropped, and otherwise as changesIn does.
func (w watcher) outcomeOf(ctx context.Context, v view, m *api.MessageID) (result []byte, _ *api.CallReport, _ error) {
	words, err := w.changesIn(ctx, v, m.Epoch, resultAccount(m.Number))
	if err != nil {
		return nil, nil, err
	}
	if len(words) == 0 {
		dropped, err := w.changesIn(ctx, v, m.Epoch, droppedResults)
		if len(dropped) > 0 && dropped[0].turn <= m.Number+1 {
			err = connect.NewError(connect.CodeNotFound, errors.New("that epoch had more results than a watcher keeps"))
		}
		return nil, nil, err
	}
	row := make([]uint64, len(words))
	for i, word := range words {
		row[i] = word.Gain
	}
	result, report := parseOutcome(row)
	return result, report, nil
}
