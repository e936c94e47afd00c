package client

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"regexp"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrSecretTag stops a move whose tag is the key that would sign it. A key's text is a valid tag, and tags are public.
var ErrSecretTag = errors.New("the tag is your secret key, and anyone who read it could take your money; " +
	"give the tag that the recipient asked for")

// CheckTag fails with ErrSecretTag if a tag would publish the signer's key.
func CheckTag(signer crypto.Signer, tag chain.Tag) error {
	if HoldsSecret(signer, string(tag)) {
		return ErrSecretTag
	}
	return nil
}

// ErrSecretInMove stops a move that has the key that would sign it as an id, or in its data. Every move is public.
var ErrSecretInMove = errors.New("the move has your secret key in place of an id, or in its data, and anyone who read it could take your money")

// HoldsSecret reports whether a text has half of the digits of the signer's key in a row. What is missing from a key
// that is cut short or mistyped can be guessed. A hardware module's key cannot be compared.
func HoldsSecret(signer crypto.Signer, text string) bool {
	const half = ed25519.SeedSize // A byte takes two digits.
	secret, ok := signer.(ed25519.PrivateKey)
	if !ok || len(text) < half {
		return false
	}
	text = strings.ToLower(text)
	for digits := hex.EncodeToString(secret.Seed()); len(digits) >= half; digits = digits[1:] {
		if strings.Contains(text, digits[:half]) {
			return true
		}
	}
	return false
}

// checkSecrecy fails if any field of a move would publish the signer's key.
func checkSecrecy(signer crypto.Signer, move chain.Move) error {
	extras := chain.ExtrasOf(move)
	secret, ok := signer.(ed25519.PrivateKey)
	if !ok || len(secret) != ed25519.PrivateKeySize {
		return nil
	}
	seed := [ed25519.SeedSize]byte(secret)
	call, _ := move.(chain.Call)
	named := seed == chain.AppOf(move) || seed == chain.SumOf(move).Asset || seed == call.Payee.Asset || strings.Contains(extras.Data, string(seed[:]))
	// An id that is left out is all zeros.
	if named && seed != [ed25519.SeedSize]byte{} || HoldsSecret(signer, extras.Data) {
		return ErrSecretInMove
	}
	return CheckTag(signer, extras.Tag)
}

// credentials matches up to an address's last @, so that it finds a password even in a URL that is malformed.
var credentials = regexp.MustCompile(`(?s)^(\w+://)?.*@`)

// Redacted is an address as it may be shown: without the name and the password that it holds for a gateway.
func Redacted(addr string) string { return credentials.ReplaceAllString(addr, "$1") }
