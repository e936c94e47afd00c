//go:build !(linux && amd64)

package machine

import "errors"

// Translate fails, since only Linux on x86-64 has a translator.
func (*PreExecutor) Translate() error { return errors.ErrUnsupported }

type native struct{}

func (*native) run(*PreExecutor, *Log, uint64) bool { return false }
func (*native) close()                              {}
