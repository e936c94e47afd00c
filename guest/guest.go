// Package guest embeds Kestrel's own programs, which run inside the machine: the kernel, whose source is in
// kernel/, and the built-in guest, which runs no applications, and whose source is in program/.
// Their contract with the bridge is in abi/, and what each message does in docs/machine.md.
//
// Each build is committed because it is part of the genesis state: every
// validator must run the same bytes, whatever compiler it has.
package guest

import (
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/meter"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

//go:generate go run ./build ./program kestrel.elf

//go:embed kestrel.elf
var file string

// ELF is the committed build of the guest.
func ELF() []byte { return []byte(file) }

// HeaderMark is the text that kestrel.h puts into a guest, before its source file's name. It states that the guest tells data from calls.
const HeaderMark = "kestrel source:"

// firstDigest is the SHA-256 of the build that chains ran before deposits had records.
const firstDigest = "316535cb11faabda93e9781ccf3c885ae9fa0090a884668c17cefb207e818593"

var builtInNames = namesOf(ELF)

// namesOf gives the two names that terms have for a build: that at a genesis, and that when an amendment has installed it.
func namesOf(build func() []byte) func() [][sha256.Size]byte {
	return sync.OnceValue(func() [][sha256.Size]byte {
		var t chain.Terms
		if _, err := image.Install(&t, build()); err != nil {
			panic(err)
		}
		return [][sha256.Size]byte{sha256.Sum256(build()), t.Guest}
	})
}

// IsBuiltIn reports whether the guest that some terms name is this build of the built-in guest or an earlier
// one, and so no kernel. Those never stop early, and their calls only scribble on scratch. List each build that is released, by both of its names.
func IsBuiltIn(sum [sha256.Size]byte) bool {
	return slices.Contains(builtInNames(), sum) || hex.EncodeToString(sum[:]) == firstDigest
}

// CallsMoveMoney reports whether a call to the guest that some terms name can change a balance. If so, a feed
// must show what calls paid, and users may need a call to get their money out.
func CallsMoveMoney(sum [sha256.Size]byte) bool { return !IsBuiltIn(sum) }

// CostliestCall is the amount of a call that costs validators the most to
// hash: it makes a scattered store every 1,072 steps. A larger amount does the
// same, and an ordinary call, of amount 0, makes one every 4,276.
const CostliestCall = meter.Costliest

// CallSteps is a lower bound on the steps that the guest spends on a valid
// call with the given allowance, whatever its amount. It is never more than
// 271 below the allowance, which is the upper bound.
func CallSteps(allowance uint32) uint64 {
	const unspent = meter.Round + meter.Store
	return uint64(max(allowance, meter.Overhead-1+unspent) - unspent)
}

// InheritsOpenScratch reports whether next would start an application on the built-in guest's scratch, any word of which any caller can write.
func InheritsOpenScratch(old, next *chain.Terms) bool {
	return len(next.Image) > 0 && !next.Clears() && IsBuiltIn(old.Guest) && !IsBuiltIn(next.Guest)
}

// ScratchIsUnstated reports whether next would start an application on another's scratch, in an edition whose terms cannot say that it is the next version.
func ScratchIsUnstated(old, next *chain.Terms) bool {
	return !next.Constants.Has(chain.ClearedMemory) && next.Guest != old.Guest && !IsBuiltIn(old.Guest) && !IsBuiltIn(next.Guest)
}
