package council

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Signatures are the members' signatures in a proposal's file, in hexadecimal.
type Signatures map[chain.Key]string

// Ballot is what a council is asked to sign, and the signatures so far.
type Ballot struct {
	terms      *chain.Terms // They name the council and its quorum.
	message    []byte
	signatures *Signatures
}

// approval reports whether a signature is a key's, of this message.
func (b Ballot) approval(key chain.Key, signature string) (chain.Approval, bool) {
	raw, err := hex.DecodeString(signature)
	if err != nil || len(raw) != ed25519.SignatureSize {
		return chain.Approval{}, false
	}
	a := chain.Approval{Key: key, Signature: chain.Signature(raw)}
	return a, a.Verify(b.message)
}

// Add takes a member's signature, in hexadecimal.
func (b Ballot) Add(signature string) error {
	for _, key := range b.terms.Council {
		if _, ok := b.approval(key, signature); ok {
			if *b.signatures == nil {
				*b.signatures = Signatures{}
			}
			(*b.signatures)[key] = signature
			return nil
		}
	}
	return errors.New("no member of the council has made that signature of this proposal")
}

// Sign adds the signature of a member's key.
func (b Ballot) Sign(member crypto.Signer) error {
	if key := signer.KeyOf(member); !slices.Contains(b.terms.Council, key) {
		return fmt.Errorf("%s is not in the council", key)
	}
	signature, err := signer.Sign(member, b.message)
	if err != nil {
		return err
	}
	return b.Add(hex.EncodeToString(signature[:]))
}

// approvals are the signatures that hold.
func (b Ballot) approvals() (valid []chain.Approval) {
	for _, key := range b.terms.Council {
		if a, ok := b.approval(key, (*b.signatures)[key]); ok {
			valid = append(valid, a)
		}
	}
	return valid
}

// checkQuorum names the command that adds the signatures which are missing.
func (b Ballot) checkQuorum(command string) error {
	if signed := len(b.approvals()); signed < b.terms.Quorum {
		return fmt.Errorf("it has %s, and needs %d; add them with %s", phrase.Count(signed, "signature"), b.terms.Quorum, command)
	}
	return nil
}

func (b Ballot) describe() string {
	var text strings.Builder
	approvals := b.approvals()
	fmt.Fprintf(&text, "Message  %x\nSigned   by %d, and %d must\n", b.message, len(approvals), b.terms.Quorum)
	for _, a := range approvals {
		fmt.Fprintf(&text, "  %s\n", a.Key)
	}
	return text.String()
}
