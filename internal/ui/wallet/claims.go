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
//
// A claim matters only to commands that were alive when it was made, so it is never synced. As with
// traces, no error is reported, since a home that cannot be written must not stop all payments.

const claimsName = "claims"

// A claim's file is named after its payment and these two fields.
type claim struct {
	token string // It is random, and names the command.
	chain string // It is the zero id until the command has learnt its chain.
}

func (c claim) mayBeFor(id chain.ID) bool {
	return c.chain == id.String() || c.chain == chain.ID{}.String()
}

func (w *Wallet) claimsDir() string { return filepath.Join(w.keysSignposts(), claimsName) }

func (w *Wallet) claimFile(j *job, c claim) string {
	return filepath.Join(w.claimsDir(), w.payment(j)+"."+c.token+"."+c.chain)
}

// heedsClaims is false for a command that keeps no order, and for one that never deletes its own.
func (w *Wallet) heedsClaims() bool { return w.Signposts != "" && !w.PrintOnly && w.Reference == "" }

func (w *Wallet) listClaims(j *job) (claims []claim) {
	if !w.heedsClaims() {
		return nil
	}
	entries, _ := os.ReadDir(w.claimsDir())
	prefix := w.payment(j) + "."
	for _, entry := range entries {
		if rest, equal := strings.CutPrefix(entry.Name(), prefix); equal {
			token, id, _ := strings.Cut(rest, ".")
			claims = append(claims, claim{token, id})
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
	own := claim{rand.Text(), w.ChainID.String()}
	if os.MkdirAll(w.claimsDir(), 0o700) == nil && os.WriteFile(w.claimFile(j, own), nil, 0o600) == nil {
		j.claim = own
		w.settleClaim(j, w.ChainID)
	}
}

// settleClaim names the chain in the job's claim, and has that replace the older ones.
func (w *Wallet) settleClaim(j *job, id chain.ID) {
	if j.claim == (claim{}) {
		return
	}
	settled := claim{j.claim.token, id.String()}
	if os.Rename(w.claimFile(j, j.claim), w.claimFile(j, settled)) == nil { // It fails if a newer claim has replaced this one.
		j.claim = settled
	}
	for _, c := range w.listClaims(j) {
		if c.mayBeFor(id) && slices.Contains(j.elders, c.token) {
			_ = os.Remove(w.claimFile(j, c))
		}
	}
}

func (w *Wallet) dropClaim(j *job) {
	if j.claim != (claim{}) {
		_ = os.Remove(w.claimFile(j, j.claim))
	}
}

// claimed reports whether an equal command has begun since this one did, and has yet to tell its caller.
func (w *Wallet) claimed(j *job, id chain.ID) bool {
	return slices.ContainsFunc(w.listClaims(j), func(c claim) bool {
		return c.mayBeFor(id) && c.token != j.claim.token && !slices.Contains(j.elders, c.token)
	})
}
