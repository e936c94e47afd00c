package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

var (
	currency = regexp.MustCompile(`^(?:US\$|\$|USD)\p{Zs}*(.*)$|^(.*?)\p{Zs}*(?:US\$|\$\p{Zs}?US|\$|USD)$`)
	notDigit = regexp.MustCompile(`\D`)

	// spellings are the ways in which countries write a number.
	spellings = []*regexp.Regexp{
		spelling(`\d+`, `[.,]`),
		spelling(`[1-9]\d{0,2}(?:,\d{3})+`, `\.`),
		spelling(`[1-9]\d?(?:,\d\d)+,\d{3}`, `\.`), // India's lakhs and crores
		spelling(`[1-9]\d{0,2}(?:\.\d{3})+`, `,`),
		spelling(`[1-9]\d{0,2}(?:\p{Zs}\d{3})+`, `[.,]`),
		spelling(`[1-9]\d{0,2}(?:['’]\d{3})+`, `[.,]`),
	}
)

func spelling(whole, point string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + whole + `)(?:` + point + `(\d+))?$`)
}

// number has only digits.
type number struct{ whole, fraction string }

func (n number) inWholeCents() bool { return len(strings.TrimRight(n.fraction, "0")) <= 2 }

// readings are the numbers that a cell stands for in some country.
func readings(cell string) (found []number) {
	text := currency.ReplaceAllString(cell, "$1$2")
	for _, spelling := range spellings {
		if parts := spelling.FindStringSubmatch(text); parts != nil {
			found = append(found, number{notDigit.ReplaceAllString(parts[1], ""), parts[2]})
		}
	}
	return found
}

func mayBeAmount(cell string) bool { return slices.ContainsFunc(readings(cell), number.inWholeCents) }

// readAmount returns the cents of a cell that has only one reading. It never rounds.
func readAmount(cell string) (uint64, error) {
	found := readings(cell)
	switch {
	case len(found) > 1:
		return 0, fmt.Errorf("the amount %q is ambiguous, since its last three digits may be whole dollars or a fraction; write it with two places for cents", cell)
	case len(found) == 0 || !found[0].inWholeCents():
		return 0, fmt.Errorf("%.80q is not an amount; write dollars, with no sign and at most two places for cents, such as 25.50", cell)
	}
	cents, err := phrase.ParseDollars(found[0].whole + "." + (found[0].fraction + "00")[:2])
	if err == nil && cents == 0 {
		err = errors.New("its amount is zero, and the least is 0.01")
	}
	return cents, err
}
