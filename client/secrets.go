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

// CheckTag fails with ErrSecretTag if a tag would publish the signer's key. A hardware module's key cannot be compared.
func CheckTag(signer crypto.Signer, tag chain.Tag) error {
	secret, ok := signer.(ed25519.PrivateKey)
	if ok && len(tag) == 2*ed25519.SeedSize && strings.EqualFold(string(tag), hex.EncodeToString(secret.Seed())) {
		return ErrSecretTag
	}
	return nil
}

// credentials matches up to an address's last @, so that it finds a password even in a URL that is malformed.
var credentials = regexp.MustCompile(`(?s)^(\w+://)?.*@`)

// Redacted is an address as it may be shown: without the name and the password that it holds for a gateway.
func Redacted(addr string) string { return credentials.ReplaceAllString(addr, "$1") }
