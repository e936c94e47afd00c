package witness

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// ListFile lies among a replica's credentials.
const ListFile = "witnesses.json"

const listFormat = 1

// Member is one witness, and where the replicas reach it.
type Member struct {
	Name    string    `json:"name"` // No two keys of a chain ever have the same.
	Key     chain.Key `json:"key"`
	Address string    `json:"address"`
}

// List is what a ListFile holds. The authority signs only the serial and the keys, so an operator may edit an address.
type List struct {
	Format    int      `json:"format"`
	Serial    uint64   `json:"serial"`
	Named     int      `json:"named"` // So many witnesses have ever been named.
	Witnesses []Member `json:"witnesses"`
	Previous  []Member `json:"previous,omitempty"`
	Signature []byte   `json:"signature"`
}

// Secret is a witness's key. It is the hash of a signature by the authority that is never shown to anyone. Ed25519 gives
// one message the same signature each time, so the authority can issue the key again when a disk is lost, and needs
// no access to its own secret for that. Some signers draw at random all the same, so this asks twice.
func Secret(authority crypto.Signer, id chain.ID, name string) (ed25519.PrivateKey, error) {
	message := slices.Concat([]byte("kestrel witness key\x00"), id[:], []byte(name))
	var signatures [2]chain.Signature
	for i := range signatures {
		var err error
		if signatures[i], err = signer.Sign(authority, message); err != nil {
			return nil, fmt.Errorf("deriving the key of %s: %w", name, err)
		}
	}
	if signatures[0] != signatures[1] {
		return nil, errors.New("the authority's signer gave one message two different signatures, so it could never issue a witness's key again; " +
			"witnesses need a signer that is deterministic, as RFC 8032 describes")
	}
	seed := sha256.Sum256(signatures[0][:])
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// Next signs the list that follows l, which is zero before the first. A witness that stays at its address keeps its key.
func (l List) Next(authority crypto.Signer, id chain.ID, addresses []string) (List, error) {
	next := List{Format: listFormat, Serial: l.Serial + 1, Named: l.Named, Previous: l.Witnesses}
	for _, address := range addresses {
		if i := slices.IndexFunc(l.Witnesses, func(m Member) bool { return m.Address == address }); i >= 0 {
			next.Witnesses = append(next.Witnesses, l.Witnesses[i])
			continue
		}
		next.Named++
		name := fmt.Sprint("witness", next.Named)
		secret, err := Secret(authority, id, name)
		if err != nil {
			return List{}, err
		}
		next.Witnesses = append(next.Witnesses, Member{name, chain.KeyOf(secret), address})
	}
	signature, err := signer.Sign(authority, next.Signed().ToSign(id))
	if err != nil {
		return List{}, err
	}
	next.Signature = signature[:]
	return next, nil
}

// Signed is the list as the ledger has it.
func (l List) Signed() chain.WitnessList {
	signed := chain.WitnessList{Serial: l.Serial}
	for _, m := range l.Witnesses {
		signed.Keys = append(signed.Keys, m.Key)
	}
	for _, m := range l.Previous {
		signed.Previous = append(signed.Previous, m.Key)
	}
	copy(signed.Signature[:], l.Signature)
	return signed
}

// Members lists the witnesses, and then those that only the list before has.
func (l List) Members() []Member {
	all := slices.Clone(l.Witnesses)
	for _, old := range l.Previous {
		if !slices.ContainsFunc(l.Witnesses, func(m Member) bool { return m.Key == old.Key }) {
			all = append(all, old)
		}
	}
	return all
}

// Text is the content of a ListFile.
func (l List) Text() []byte {
	text, _ := json.MarshalIndent(l, "", "  ") // None of these types can fail.
	return append(text, '\n')
}

// ReadList reads a ListFile, and checks that the authority signed it for this chain.
func ReadList(path string, id chain.ID, authority chain.Key) (l List, _ error) {
	text, err := textfile.Read(path)
	if err != nil {
		return l, err
	}
	if err := json.Unmarshal(text, &l); err != nil {
		return List{}, fmt.Errorf("reading %s: %w", path, err)
	}
	if err := wire.CheckVersion(path, l.Format, listFormat); err != nil {
		return List{}, err
	}
	if !l.Signed().SignedBy(authority, id) {
		return List{}, fmt.Errorf("%s is not as this chain's authority signed it; only its addresses may be edited", path)
	}
	return l, nil
}

// CheckAddresses refuses addresses of which no list can be made.
func CheckAddresses(addresses []string) error {
	if len(addresses) == 0 || len(addresses) > chain.MaxWitnesses {
		return fmt.Errorf("a list has from 1 to %d witnesses, not %d", chain.MaxWitnesses, len(addresses))
	}
	for i, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || !isPort(port) {
			return fmt.Errorf("%q is not an address; write host:port", address)
		}
		if slices.Contains(addresses[:i], address) {
			return errors.New(address + " is given twice")
		}
	}
	return nil
}

func isPort(digits string) bool {
	port, err := strconv.ParseUint(digits, 10, 16)
	return err == nil && port > 0
}
