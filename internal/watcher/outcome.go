package watcher

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
)

// What a call answered is kept as a row of words:
//
//	the result's length | the result | under the kernel: the fuel | pc and cause | the faulting address, or the events

// resultWords is the start of that row.
func resultWords(result []byte) []uint64 {
	words := []uint64{uint64(len(result))}
	for part := range slices.Chunk(result, 8) {
		var word [8]byte
		copy(word[:], part)
		words = append(words, binary.LittleEndian.Uint64(word[:]))
	}
	return words
}

// outcomeWords is the whole row.
func outcomeWords(o apps.Outcome) []uint64 {
	words := append(resultWords(o.Result), o.Fuel, uint64(o.PC)|uint64(o.Cause)<<32)
	if o.Cause != 0 {
		return append(words, o.Address)
	}
	for _, event := range o.Event[:min(o.Events, appabi.MaxEvents)] {
		words = append(words, event[:]...)
	}
	return words
}

// parseOutcome is the inverse of both. The report is nil for a raw guest's call.
func parseOutcome(words []uint64) (result []byte, _ *api.CallReport) {
	length, words := min(words[0], abi.MaxResult), words[1:]
	for ; uint64(len(result)) < length && len(words) > 0; words = words[1:] {
		result = binary.LittleEndian.AppendUint64(result, words[0])
	}
	if result = result[:min(length, uint64(len(result)))]; len(words) < 2 {
		return result, nil
	}
	var o apps.Outcome
	o.Fuel, o.PC, o.Cause, words = words[0], uint32(words[1]), uint32(words[1]>>32), words[2:]
	if o.Cause != 0 && len(words) > 0 {
		o.Address = words[0]
	}
	for ; len(words) >= len(o.Event[0]) && o.Events < appabi.MaxEvents; o.Events++ {
		words = words[copy(o.Event[o.Events][:], words):]
	}
	return result, reportOf(o)
}

func reportOf(o apps.Outcome) *api.CallReport {
	report := &api.CallReport{Fuel: o.Fuel, Pc: o.PC, Fault: o.Fault()}
	for _, event := range o.Event[:min(o.Events, appabi.MaxEvents)] {
		report.Events = append(report.Events, &api.AppEvent{Words: event[:]})
	}
	return report
}
