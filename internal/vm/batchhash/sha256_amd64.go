package batchhash

import (
	"math/bits"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// GODEBUG=cpu.avx512f=off shows the speed of a processor without AVX-512.
func init() {
	hasWide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasNarrow = cpu.X86.HasAVX && cpuid.CPU.Supports(cpuid.SHA)
}

// hashMost computes as many of the first digests as our own routines can, and returns their number. Each
// message has so many blocks of 64 bytes. If pad is set, the block that pads a message of one follows.
func hashMost(digests, messages []merkle.Hash, blocks int, pad bool) (done int) {
	if n := len(digests) &^ 31; hasWide && n > 0 {
		hashWide(&digests[0], &messages[0], n, blocks, pad)
		done = n
	}
	if n := (len(digests) - done) &^ 1; hasNarrow && n > 0 {
		hashNarrow(&digests[done], &messages[2*blocks*done], n, blocks, pad)
		done += n
	}
	return done
}

// hashWide needs AVX-512, and n to be a positive multiple of 32.
//
//go:noescape
func hashWide(digests, messages *merkle.Hash, n, blocks int, pad bool)

// hashNarrow needs the SHA extensions and AVX, and n to be a positive multiple of 2.
//
//go:noescape
func hashNarrow(digests, messages *merkle.Hash, n, blocks int, pad bool)

// The assembly reads these tables.
//
//nolint:unused // The linter does not read assembly.
var (
	initial   = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	constants = [64]uint32{
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	}
	byteSwap = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}

	// padding is the constants plus the schedule of the block that follows a message of 512 bits.
	padding = func() [64]uint32 {
		w := [64]uint32{0: 1 << 31, 15: 512}
		sigma := func(x uint32, p, q, r int) uint32 { return bits.RotateLeft32(x, -p) ^ bits.RotateLeft32(x, -q) ^ x>>r }
		for i := 16; i < len(w); i++ {
			w[i] = w[i-16] + sigma(w[i-15], 7, 18, 3) + w[i-7] + sigma(w[i-2], 17, 19, 10)
		}
		for i := range w {
			w[i] += constants[i]
		}
		return w
	}()

	// deals take the even and the odd words of two registers, and then put them back. The second of each has the registers swapped.
	deals = func() (d [4][16]uint32) {
		for i := range uint32(16) {
			d[0][i], d[1][i] = 2*i, (2*i+1)^16
			d[2][i], d[3][i] = i/2+i%2*16, (8+i/2+i%2*16)^16
		}
		return d
	}()
)
