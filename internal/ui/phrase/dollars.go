package phrase

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Dollars writes "$2,400.05".
func Dollars(cents uint64) string { return fmt.Sprintf("$%s.%02d", Number(cents/100), cents%100) }

// An amount needs a digit before its point, because a shell turns an unquoted
// $5.00 into .00. It may have commas only as Dollars writes them, with the
// cents, because in much of the world 1,000 means one.
var amount = regexp.MustCompile(`^\$?(\d+(\.\d\d?)?|\d{1,3}(,\d{3})+\.\d\d)$`)

// ParseDollars reads decimal dollars, such as 25 or 25.50, and returns cents.
// It never rounds.
func ParseDollars(text string) (uint64, error) {
	if !amount.MatchString(text) {
		return 0, fmt.Errorf("%q is not an amount; write dollars, with at most two places for cents, such as 25 or 25.50", text)
	}
	whole, fraction, _ := strings.Cut(strings.ReplaceAll(strings.TrimPrefix(text, "$"), ",", ""), ".")
	cents, err := strconv.ParseUint(whole+(fraction + "00")[:2], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is more money than an account can hold", text)
	}
	return cents, nil
}
