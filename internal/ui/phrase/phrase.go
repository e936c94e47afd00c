// Package phrase writes numbers and lines as people read them, and reads the
// amounts that they type.
package phrase

import (
	"fmt"
	"strings"
)

// Count writes "1 claim" or "2,400 claims".
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Number writes "2,400".
func Number[N int | uint32 | uint64](n N) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", Number(n/1000), n%1000)
}

// Wrap breaks text at its spaces into lines of at most width bytes.
func Wrap(text string, width int) (lines []string) {
	for word := range strings.FieldsSeq(text) {
		if last := len(lines) - 1; last >= 0 && len(lines[last])+len(word) < width {
			lines[last] += " " + word
		} else {
			lines = append(lines, word)
		}
	}
	return lines
}
