package signer

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var (
	secret  = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	message = []byte("kestrel envelope\x00\xff\n")
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// running is a signer for the secret's address, with a timeout that no test waits for.
func running(line string) Command {
	return Command{Key: chain.KeyOf(secret), Line: line, Timeout: time.Hour}
}

func TestOpenSSLSignsForItsPublicKey(t *testing.T) {
	needs.Program(t, "openssl")
	t.Chdir(t.TempDir())
	must(t, exec.Command("sh", "-c", `openssl genpkey -algorithm ed25519 -out k.pem && openssl pkey -in k.pem -pubout -out k.pub &&
		openssl genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-256 | openssl pkey -pubout -out ec.pub`).Run())
	const sign = "openssl pkeyutl -sign -rawin -inkey k.pem -in /dev/stdin"
	for _, line := range []string{sign, sign + " | base64", sign + " | od -An -v -tx1"} {
		s, err := Open("k.pub", running(line))
		must(t, err)
		signature, err := Sign(s, message)
		if key := KeyOf(s); err != nil || !ed25519.Verify(key[:], message, signature[:]) {
			t.Errorf("%s: %v", line, err)
		}
	}
	for file, want := range map[string]string{"k.pem": "is no public key", "ec.pub": "not a public key of Ed25519"} {
		if _, err := Open(file, running(sign)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", file, err)
		}
	}
}

func TestOnlyTheKeysOwnSignatureOfTheMessageIsTaken(t *testing.T) {
	t.Chdir(t.TempDir())
	good := ed25519.Sign(secret, message)
	for name, content := range map[string][]byte{
		"good": good, "message": message, "stale": ed25519.Sign(secret, []byte("an earlier message")),
		"stranger": ed25519.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), message),
	} {
		must(t, os.WriteFile(name, content, 0o600))
	}
	for line, want := range map[string]string{
		"cmp - message && cat good":                       "",
		"echo " + hex.EncodeToString(good):                "",
		"echo " + base64.StdEncoding.EncodeToString(good): "",
		"cat stranger":                       "does not hold for " + chain.KeyOf(secret).String(),
		"cat stale":                          "does not hold",
		"true":                               "printed 0 bytes",
		"head -c 63 good":                    "printed 63 bytes",
		"echo PIN 1234; cat good":            "printed 73 bytes",
		"yes":                                "far more than a signature",
		"cat good; exit 3 # with a PIN 1234": "failed: exit status 3",
		"./no-such-program":                  "failed: exit status 127",
	} {
		signature, err := running(line).Sign(nil, message, nil)
		_, hasCode := errors.AsType[*exec.ExitError](err)
		switch {
		case want == "" && (err != nil || !bytes.Equal(signature, good)):
			t.Errorf("%s gives %x and %v", line, signature, err)
		case want == "":
		case signature != nil || !errors.Is(err, ErrCommand) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "1234") || hasCode:
			t.Errorf("%s gives %x and %v, want an error with %q", line, signature, err, want)
		}
	}
}

func TestASignerThatHangsIsEnded(t *testing.T) {
	c := running("exec sleep 86400")
	c.Timeout = time.Millisecond
	if _, err := Sign(c, message); err == nil || !strings.Contains(err.Error(), "no signature within 1ms") {
		t.Errorf("it gives %v", err)
	}
}

func TestAnInterruptEndsTheSignerAndWhatItHasStarted(t *testing.T) {
	said, stderr, err := os.Pipe()
	must(t, err)
	defer said.Close()
	interrupt := make(chan struct{})
	c := running("sleep 86400 & echo >&2; wait")
	c.Stderr, c.Interrupt = stderr, interrupt
	go func() {
		_, _ = said.Read(make([]byte, 1)) // Whatever it gives, the signer must be ended.
		close(interrupt)
	}()
	if _, err := Sign(c, message); err == nil || !strings.Contains(err.Error(), "interrupted") {
		t.Errorf("it gives %v", err)
	}
	must(t, stderr.Close())
	_, err = io.ReadAll(said) // This returns only once no process holds the pipe.
	must(t, err)
}

func TestAKeyFileAndACommandMustGoTogether(t *testing.T) {
	t.Chdir(t.TempDir())
	address := chain.KeyOf(secret).String()
	must(t, client.WriteKey("secret", secret))
	must(t, os.WriteFile("address", []byte(address+"\r\n"), 0o644))
	must(t, os.WriteFile("cut", []byte(address[:60]), 0o644))
	must(t, os.WriteFile("exposed", []byte(hex.EncodeToString(secret.Seed())), 0o600))
	must(t, os.Chmod("exposed", 0o644))
	must(t, syscall.Mkfifo("pipe", 0o600))
	go func() { _ = os.WriteFile("pipe", []byte(hex.EncodeToString(secret.Seed())), 0o600) }() // The reader reports a failure.
	for _, c := range []struct{ file, line, want string }{
		{"secret", "", ""},
		{"pipe", "", ""},
		{"address", "true", ""},
		{"address", "", "give --signer-command"},
		{"secret", "true", "holds a secret key"},
		{"cut", "true", "63 characters"},
		{"exposed", "", "chmod 600"},
		{"missing", "true", "no such file"},
	} {
		s, err := Open(c.file, running(c.line))
		if c.want == "" && (err != nil || KeyOf(s).String() != address) || c.want != "" && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
