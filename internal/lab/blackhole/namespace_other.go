//go:build !linux

package blackhole

import "errors"

func isolated() bool { return false }

// Isolate fails, since only Linux has network namespaces.
func Isolate() error { return errors.New("dropping packets needs Linux") }
