package wallet

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A lock ends with its command, but a command that fails is run again, and then needs the order of an equal one that was under way.
// So each plain command leaves an empty file beside the signposts, its claim, from before its first call until its caller has been
// told the move's fate. As in a party, a newer command is taken for the retry of the older ones, and its claim replaces theirs.
// But nothing that has already begun is the retry of a command that is refused for another's sake, so that one claims again as it fails.
//
// A claim matters only to commands that were alive when it was made, so it is never synced. As with
// traces, no error is reported, since a home that cannot be written must not stop all payments.

const claimsName = "claims"

// A claim's file is named after its fields.
type claim struct {
	payment string
	token   string // It is random, and names the command.
	chain   string // It is the zero id until the command has learnt its chain.
}

func (c claim) mayBeFor(id chain.ID) bool {
	return c.chain == id.String() || c.chain == chain.ID{}.String()
}

func (w *Wallet) claimsDir() string { return filepath.Join(w.keysSignposts(), claimsName) }

func (w *Wallet) claimFile(c claim) string {
	return filepath.Join(w.claimsDir(), c.payment+"."+c.token+"."+c.chain)
}

// heedsClaims is false for a command that keeps no order, and for one that never deletes its own.
func (w *Wallet) heedsClaims() bool { return w.Signposts != "" && !w.PrintOnly && w.Reference == "" }

// listClaims gives those of the commands that may need the job's order, and includes its own.
func (w *Wallet) listClaims(j *job) (claims []claim) {
	if !w.heedsClaims() {
		return nil
	}
	entries, _ := os.ReadDir(w.claimsDir())
	own := w.payment(j)
	for _, entry := range entries {
		if payment, rest, _ := strings.Cut(entry.Name(), "."); payment == own {
			token, id, _ := strings.Cut(rest, ".")
			claims = append(claims, claim{payment, token, id})
		}
	}
	return claims
}

// makeClaim looks before it writes, or two commands that began together would each replace the other's claim.
func (w *Wallet) makeClaim(j *job) {
	for _, c := range w.listClaims(j) {
		j.elders = append(j.elders, c.token)
	}
	if !w.heedsClaims() || w.Anew {
		return
	}
	w.writeClaim(j, w.ChainID.String())
	w.settleClaim(j, w.ChainID)
}

// writeClaim gives the job a claim that no other command has seen, in place of any that it had.
func (w *Wallet) writeClaim(j *job, id string) {
	own := claim{w.payment(j), rand.Text(), id}
	if os.MkdirAll(w.claimsDir(), 0o700) == nil && os.WriteFile(w.claimFile(own), nil, 0o600) == nil {
		w.dropClaim(j)
		j.claim = own
	}
}

// giveWay returns the error of a command that is refused where, in one party, it would have joined another. It makes that command
// the newest, while its notice is still up, so the other's order stays for its retry whichever of them began first.
func (w *Wallet) giveWay(j *job, refusal error) error {
	if j.claim != (claim{}) {
		w.writeClaim(j, j.claim.chain)
	}
	return refusal
}

// settleClaim names the chain in the job's claim, and has that replace the older ones.
func (w *Wallet) settleClaim(j *job, id chain.ID) {
	if j.claim == (claim{}) {
		return
	}
	settled := claim{j.claim.payment, j.claim.token, id.String()}
	if os.Rename(w.claimFile(j.claim), w.claimFile(settled)) == nil { // It fails if a newer claim has replaced this one.
		j.claim = settled
	}
	for _, c := range w.listClaims(j) {
		if c.mayBeFor(id) && slices.Contains(j.elders, c.token) {
			_ = os.Remove(w.claimFile(c))
		}
	}
}

func (w *Wallet) dropClaim(j *job) {
	if j.claim != (claim{}) {
		_ = os.Remove(w.claimFile(j.claim))
	}
}

// claimed reports whether an equal command has begun since this one did, and has yet to tell its caller.
func (w *Wallet) claimed(j *job, id chain.ID) bool {
	return slices.ContainsFunc(w.listClaims(j), func(c claim) bool {
		return c.mayBeFor(id) && c.token != j.claim.token && !slices.Contains(j.elders, c.token)
	})
}
