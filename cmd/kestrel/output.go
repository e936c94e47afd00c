package main

import (
	"fmt"
	"os"
	"regexp"

	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

var secretKey = regexp.MustCompile(`^\s*([[:xdigit:]]{64}\s*$|kestrel key )|PRIVATE KEY-----`)

// refuseOverwrite fails if a command's output would replace one of its inputs, or any key.
func refuseOverwrite(output string, inputs ...string) error {
	out, err := os.Stat(output)
	if err != nil || !out.Mode().IsRegular() {
		return nil //nolint:nilerr // Nothing would be lost, and writing says what is wrong.
	}
	for _, path := range inputs {
		if input, err := os.Stat(path); err == nil && os.SameFile(input, out) {
			return fmt.Errorf("that would overwrite %s", path)
		}
	}
	if text, err := textfile.Read(output); err == nil && secretKey.Match(text) {
		return fmt.Errorf("that would overwrite the key in %s", output)
	}
	return nil
}
