package client

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// A name that differs from a paid one is a new payment. So two names must not look alike by a character that nobody
// sees, or by one letter of another alphabet. And every client must compose a name in the same way. This file lists the names of which both are true.
// An odd name is still looked up, since an earlier release may have paid under it. It only starts no payment.

// ErrOddName means that the ledger has no payment under a name, and that no new one may have it.
var ErrOddName = errors.New("a new payment's name may have only letters, digits, punctuation, symbols and inner spaces")

// mixedWord matches neighbouring letters of two alphabets that share the shapes of many.
var mixedWord = regexp.MustCompile(`\p{Latin}\p{M}*[\p{Cyrillic}\p{Greek}]|\p{Cyrillic}\p{M}*[\p{Latin}\p{Greek}]|\p{Greek}\p{M}*[\p{Latin}\p{Cyrillic}]`)

// pileOfMarks matches a run that Go's normaliser may break up, where those of other languages do not.
var pileOfMarks = regexp.MustCompile(`[\p{M}\x{1160}-\x{11FF}]{21}`)

// CheckName fails with ErrOddName unless a new payment may have the name.
func CheckName(name string) error {
	for _, r := range name {
		if r != ' ' && !visible(r) {
			return fmt.Errorf("%+.80q has the character %U, and %w", name, r, ErrOddName)
		}
	}
	switch mixed := mixedWord.FindString(norm.NFC.String(name)); {
	case strings.Trim(name, " ") != name:
		return fmt.Errorf("%+.80q begins or ends with a space, and %w", name, ErrOddName)
	case mixed != "":
		return fmt.Errorf("%+.80q has %+q, which mixes two alphabets in a word, and %w, with one alphabet to a word", name, mixed, ErrOddName)
	case pileOfMarks.MatchString(norm.NFKD.String(name)):
		return fmt.Errorf("%+.80q has over 20 accents or Korean vowels in a row, and %w", name, ErrOddName)
	}
	return nil
}

// visible is false for a character that is newer than this program's Unicode, since it cannot know how that composes.
func visible(r rune) bool {
	const blankBraille, lostObject = '\u2800', '\ufffc'
	return unicode.In(r, unicode.L, unicode.M, unicode.N, unicode.P, unicode.S) &&
		!unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) &&
		r != blankBraille && r != lostObject && r != unicode.ReplacementChar
}
