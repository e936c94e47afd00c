package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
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

func (n number) fits(places int) bool { return len(strings.TrimRight(n.fraction, "0")) <= places }

// readings are the numbers that a cell stands for in some country.
func (c currency) readings(cell string) (found []number) {
	text := c.signed.ReplaceAllString(cell, "$1$2")
	for _, spelling := range spellings {
		if parts := spelling.FindStringSubmatch(text); parts != nil {
			found = append(found, number{notDigit.ReplaceAllString(parts[1], ""), parts[2]})
		}
	}
	return found
}

// mayBeAmount allows two places even in a currency that has fewer, since people write those out of habit.
func (c currency) mayBeAmount(cell string) bool {
	return slices.ContainsFunc(c.readings(cell), func(n number) bool { return n.fits(max(c.Places(), 2)) })
}

// readAmount returns the units of a cell that has only one reading. It never rounds.
func (c currency) readAmount(cell string) (uint64, error) {
	found := c.readings(cell)
	switch {
	case len(found) > 1:
		return 0, fmt.Errorf("the amount %q is ambiguous, since its last three digits may be whole %s or a fraction; %s", cell, c.plural(), c.howToBeClear())
	case len(found) == 0 && anotherSign.MatchString(c.signed.ReplaceAllString(cell, "$1$2")):
		return 0, fmt.Errorf("%.80q is not an amount in %s; a run pays one asset, which --asset names", cell, c.fullName())
	case len(found) == 0 || !found[0].fits(c.Places()):
		return 0, fmt.Errorf("%.80q is not an amount; %s", cell, c.howToWrite())
	}
	units, err := c.Parse(strings.TrimSuffix(found[0].whole+"."+strings.TrimRight(found[0].fraction, "0"), "."))
	if err == nil && units == 0 {
		err = fmt.Errorf("its amount is zero, and the least is %s", c.Plain(1))
	}
	return units, err
}
