// Package textfile reads the files that people edit, copy and paste: settings, keys and certificates.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns a file's text in UTF-8, without the byte order mark that Windows programs put before UTF-8 and UTF-16.
func Decode(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // These decoders replace what they cannot read.
	return text
}

// Read reads a file, and decodes it.
func Read(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	return Decode(file), err
}
