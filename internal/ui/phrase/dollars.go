package phrase

import "github.com/kestrel-bridge/kestrel/chain"

// Dollars writes "$2,400.05".
func Dollars(cents uint64) string { return chain.Denomination{}.Format(cents) }

// ParseDollars reads decimal dollars, such as 25 or 25.50, and returns cents.
// It never rounds.
func ParseDollars(text string) (uint64, error) { return chain.Denomination{}.Parse(text) }
