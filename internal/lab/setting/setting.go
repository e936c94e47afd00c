// Package setting is what the tables of a scenario have in common, whichever
// package reads them: how a word is read, and how a mistake names its key.
package setting

import (
	"fmt"
	"slices"
	"strings"
)

// Error is a mistake in one key.
type Error struct {
	Key     string // such as load.zipf or attack[2].lies
	Problem string
}

func (e *Error) Error() string { return e.Key + " " + e.Problem }

// ParseWord sets v to the place of text among words.
func ParseWord[T ~uint8](v *T, words []string, text []byte) error {
	i := slices.Index(words, string(text))
	if i < 0 {
		return fmt.Errorf("unknown value %q; use one of %s", text, strings.Join(words, ", "))
	}
	*v = T(i)
	return nil
}
