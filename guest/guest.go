// Package guest embeds Kestrel's own program, which runs inside the machine.
// Its source is in program/, its contract with the bridge in abi/, and what
// each message does in docs/machine.md.
//
// The build is committed because it is part of the genesis state: every
// validator must run the same bytes, whatever compiler it has.
package guest

import (
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/meter"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

//go:generate go run ./build kestrel.elf

//go:embed kestrel.elf
var file string

// ELF is the committed build of the guest.
func ELF() []byte { return []byte(file) }

// HeaderMark is the text that kestrel.h puts into a guest, before its source file's name. It states that the guest tells data from calls.
const HeaderMark = "kestrel source:"

// firstDigest is the SHA-256 of the build that chains ran before deposits had records.
const firstDigest = "316535cb11faabda93e9781ccf3c885ae9fa0090a884668c17cefb207e818593"

var digest = sync.OnceValue(func() [sha256.Size]byte { return sha256.Sum256(ELF()) })

// installed names this build when an amendment has installed it.
var installed = sync.OnceValue(func() [sha256.Size]byte {
	var t chain.Terms
	if _, err := image.Install(&t, ELF()); err != nil {
		panic(err)
	}
	return t.Guest
})

// IsBuiltIn reports whether the guest that some terms name is this build of the guest or an earlier
// one. Those never stop early, and move money only as docs/machine.md says. List each build that is released, by both of its names.
func IsBuiltIn(sum [sha256.Size]byte) bool {
	return sum == digest() || hex.EncodeToString(sum[:]) == firstDigest || sum == installed()
}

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
