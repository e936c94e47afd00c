package wire

import (
	"errors"
	"fmt"
)

// ErrVersion reports data in a format that this release does not know. That is
// not damage: whoever meets it says so, and leaves the data as it is. It is also
// an errors.ErrUnsupported, which is how packages that cannot import this one know it.
var ErrVersion error = unknownVersion{}

type unknownVersion struct{}

func (unknownVersion) Error() string { return "unknown version" }
func (unknownVersion) Unwrap() error { return errors.ErrUnsupported }

// CheckVersion returns ErrVersion unless a format has the one version that this
// release knows. docs/formats.md lists the formats.
func CheckVersion[N uint8 | uint32 | uint64 | int](format string, found, known N) error {
	if found != known {
		return fmt.Errorf("%w: %s has format %d, and this release knows only format %d", ErrVersion, format, found, known)
	}
	return nil
}

// CheckFirstByte is CheckVersion for data that starts with its version. Data
// that is empty has none, and is left for its decoder to refuse.
func CheckFirstByte(format string, data []byte, known uint8) error {
	if len(data) == 0 {
		return nil
	}
	return CheckVersion(format, data[0], known)
}
