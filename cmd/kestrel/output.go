package main

import (
	"os"

	"github.com/kestrel-bridge/kestrel/client"
)

// checkOutput guards every file that a command writes. The user's key file is an input even of a command that has no use for it.
func checkOutput(path string, inputs ...string) error {
	return client.CheckOutput(path, append([]string{os.Getenv("KESTREL_KEY")}, inputs...)...)
}

// writeOutput writes a file, unless checkOutput refuses that.
func writeOutput(path string, data []byte, inputs ...string) error {
	if err := checkOutput(path, inputs...); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}
