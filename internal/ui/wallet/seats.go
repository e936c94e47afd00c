package wallet

import (
	"context"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/voters"
)

// Seats reports how each seat's votes stand, worst first.
func (w *Wallet) Seats(ctx context.Context) error {
	answer, err := ask(ctx, w, w.Ledger.Seats)
	if err != nil {
		return err
	}
	var text strings.Builder
	list := voters.List(answer.Seats)
	for _, v := range list {
		fmt.Fprintln(&text, v)
	}
	if len(list) == 0 { // The chain has no votes.
		for _, seat := range answer.Seats {
			fmt.Fprintf(&text, "%s  absent for %s\n", seat.Key, phrase.Count(seat.SilentTicks, "tick"))
		}
	}
	fmt.Fprintf(&text, "The chain has %s at block %d.\n", phrase.Count(len(answer.Seats), "seat"), answer.Height)
	return w.report(answer, text.String())
}

// troubledSeats is the lines of the chain's status that name the seats which are not on time. There are none unless it has votes.
func (w *Wallet) troubledSeats(ctx context.Context) string {
	const named = 5
	answer, err := ask(ctx, w, w.Ledger.Seats)
	if err != nil {
		return fmt.Sprintf("Seats    unknown: %v\n", err)
	}
	list := voters.List(answer.Seats)
	if len(list) == 0 {
		return ""
	}
	troubled := voters.Troubled(list)
	lines := []string{fmt.Sprintf("Seats    %d of %d on time; --seats lists them all", len(list)-len(troubled), len(list))}
	for _, v := range troubled[:min(len(troubled), named)] {
		lines = append(lines, v.String())
	}
	return strings.Join(lines, "\n         ") + "\n"
}
