//go:build !amd64

package batchverify

// Available says whether this processor can run Verify.
var Available = false

// Verify may be called only if Available.
func Verify([]Signed) [Lanes]bool { panic("this processor has no AVX-512") }
