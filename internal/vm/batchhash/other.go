//go:build !amd64

package batchhash

import "github.com/kestrel-bridge/kestrel/internal/rules/merkle"

func hashMost(_, _ []merkle.Hash, _ int, _ bool) (done int) { return 0 }

func clearUpperHalves() {}
