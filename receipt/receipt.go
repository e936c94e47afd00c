// Package receipt checks what a majority of a chain's replicas has signed. It needs no network, no clock and no state:
// only the chain's id, which is the hash of a manifest that names the authority, who certifies each replica's key.
//
// A receipt proves what the ledger did. It does not prove that the sender asked for it, since blocks keep no user's signature.
package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/roster"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A statement's "fact" is one of these, after api.AssetPrefix if it is about another asset than dollars.
const (
	Saved    = "saved"    // A committed block holds the move. Kestrel may yet reject it.
	Paid     = "paid"     // The recipient's ledger account got paid_dollars.
	Rejected = "rejected" // A withdrawal was not paid as asked, or a deposit was refunded.
	Expired  = "expired"  // No block holds the move, and none ever will.
	Balance  = "balance"  // The account held so many dollars in Kestrel after a confirmed epoch.
)

// The reasons for which a receipt is refused.
var (
	ErrMalformed   = errors.New("it is not a receipt")
	ErrOtherChain  = errors.New("the receipt is not of that chain")
	ErrCertificate = errors.New("the receipt has a certificate that the chain's authority did not sign")
	ErrSignature   = errors.New("a signature does not hold, so the receipt has been altered")
	ErrTooFew      = errors.New("too few replicas have signed the receipt")
	ErrReplaced    = errors.New("the receipt is signed by keys that have been replaced; ask for a new one")
	ErrRestored    = errors.New("the ledger has been restored since this was signed, so it may no longer be true; ask for a new receipt")
	ErrCannotTell  = errors.New("its signatures hold, but it cannot be told whether a restore has undone it")
	ErrProof       = errors.New("the receipt's proof does not give its balance")
)

// Parse reads a receipt's JSON. It refuses a field that is unknown or given twice, since a reader might take that to be signed.
func Parse(text []byte) (*api.SignedReceipt, error) {
	r := new(api.SignedReceipt)
	if err := protojson.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return r, nil
}

// Message is what a replica signs for a statement.
func Message(statement map[string]string) []byte {
	w := wire.Writer("kestrel receipt\x00")
	for _, name := range slices.Sorted(maps.Keys(statement)) {
		w.Bytes([]byte(name))
		w.Bytes([]byte(statement[name]))
	}
	return w
}

// Verify returns nil if a majority of a chain's replicas has signed the receipt's statement, and all else in it holds.
// A key does not count if the receipt's roster knows its successor, or if one of the newer certificates is that.
// No receipt knows of a later restore, so prefer VerifyAgainst.
func Verify(r *api.SignedReceipt, id chain.ID, newer ...*api.Certificate) error {
	var manifest struct{ Authority chain.Key }
	if sha256.Sum256([]byte(r.GetManifest())) != id || r.Statement["chain"] != id.String() || json.Unmarshal([]byte(r.Manifest), &manifest) != nil {
		return ErrOtherChain
	}
	var told []*api.Certificate
	for _, s := range r.Signatures {
		told = append(told, s.GetSigner())
	}
	certificates, replicas := []roster.Certificate{}, 0
	for _, written := range slices.Concat(told, r.Roster, newer) {
		c, ok := readCertificate(written)
		if !ok || !c.SignedBy(manifest.Authority) {
			return ErrCertificate
		}
		certificates, replicas = append(certificates, c), max(replicas, int(c.Replicas))
	}
	holders, _ := roster.Roster{}.With(manifest.Authority, certificates...)

	message, counted, replaced := Message(r.Statement), map[chain.Key]bool{}, false
	for i, s := range r.Signatures {
		switch c := certificates[i]; {
		case !ed25519.Verify(c.Key[:], message, s.Signature):
			return ErrSignature
		case holders.Refuses(c):
			replaced = true
		default:
			counted[c.Key] = true
		}
	}
	switch {
	case (Fact(r.Statement) == Balance || r.Proof != nil) && !provesBalance(r.Proof, r.Statement):
		return ErrProof
	case len(counted) > replicas/2:
		return nil
	case replaced:
		return ErrReplaced
	}
	return fmt.Errorf("%w: %d of %d", ErrTooFew, len(counted), replicas)
}

// VerifyAgainst is Verify for a caller who also has a recent receipt of the chain, about anything.
// The keys that it knows to be replaced do not count. A receipt from before a restore that the replicas were told of,
// or of a block that the recent one's history lacks, is ErrRestored.
// If the two do not say enough to decide that, the error is ErrCannotTell.
func VerifyAgainst(r *api.SignedReceipt, id chain.ID, recent *api.SignedReceipt) error {
	if err := Verify(recent, id); err != nil {
		return fmt.Errorf("the recent receipt does not hold: %w", err)
	}
	newer := slices.Clone(recent.Roster)
	for _, s := range recent.Signatures {
		newer = append(newer, s.Signer)
	}
	if err := Verify(r, id, newer...); err != nil {
		return err
	}
	if Era(r) < toldEra(recent.Statement) {
		return ErrRestored
	}
	return checkHistory(r.Statement, recent.Statement)
}

// Era is that of a receipt that holds. It rises with each restore of the ledger.
func Era(r *api.SignedReceipt) uint64 { return number(r.GetStatement()["era"]) }

func readCertificate(written *api.Certificate) (c roster.Certificate, ok bool) {
	c = roster.Certificate{Replicas: uint8(written.GetReplicas()), Place: uint8(written.GetReplica()), Generation: written.GetGeneration()}
	copy(c.Signature[:], written.GetSignature())
	return c, c.Key.UnmarshalText([]byte(written.GetKey())) == nil && max(written.Replicas, written.Replica) < 1<<8 && len(written.Signature) == len(c.Signature)
}

// BalanceAt says which chunk of Kestrel's memory holds an account's balance, and where in it.
func BalanceAt(account chain.Account) (chunk uint64, offset int) {
	address := abi.Balances + 8*uint64(account)
	return address / 32, int(address % 32)
}

// Dollars writes cents as "2400.05", which people, programs and spreadsheets all read as a number.
func Dollars(cents uint64) string { return chain.Denomination{}.Plain(cents) }

func provesBalance(proof *api.BalanceProof, statement map[string]string) bool {
	account, err := strconv.ParseUint(statement["index"], 10, 32)
	if err != nil || account >= abi.MaxAccounts || len(proof.GetPath()) != trace.MemoryHeight+1 {
		return false
	}
	hashes := make([]merkle.Hash, 1+len(proof.Path))
	for i, text := range append([]string{proof.Chunk}, proof.Path...) {
		if hashes[i].UnmarshalText([]byte(text)) != nil {
			return false
		}
	}
	chunk, offset := BalanceAt(chain.Account(account))
	root := merkle.Climb(hashes[0], 1<<trace.MemoryHeight|chunk, hashes[1:]) // The memory is to the right of the registers.
	asset := AssetOf(statement)
	return root.String() == statement["state"] && asset.Plain(binary.LittleEndian.Uint64(hashes[0][offset:])) == statement[sumName(Asked, asset)]
}
