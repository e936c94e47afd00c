package main

import (
	"context"
	"crypto"
	"errors"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/signer"
)

// signerFlags are for every command that signs with a person's key.
type signerFlags struct {
	// SignerCommand keeps the secret off this machine. It is empty by default because only the user knows the program. Give it for a
	// key in a hardware module or a key service. Each signature then costs a process. See journal/signer-command.md.
	SignerCommand string        `placeholder:"COMMAND" help:"A shell command that signs its standard input with Ed25519, and prints the signature. The key file then holds only the address, or the public key in PEM."`
	SignerTimeout time.Duration `default:"20s" help:"How long that command may take for one signature."`
}

// signerFor returns the signer of a key file. Its program is ended when ctx ends.
func (f signerFlags) signerFor(ctx context.Context, keyFile string) (crypto.Signer, error) {
	if f.SignerTimeout <= 0 {
		return nil, errors.New("--signer-timeout must be above zero")
	}
	return signer.Open(keyFile, signer.Command{Line: f.SignerCommand, Timeout: f.SignerTimeout, Stderr: os.Stderr, Interrupt: ctx.Done()})
}

// readKeyFile is for a command that needs only the address, and so has no flag for a signer. It refuses the same files as one that signs.
func readKeyFile(path string) (crypto.Signer, error) {
	return signer.Read(path, signer.Command{Line: os.Getenv("KESTREL_SIGNER_COMMAND")})
}
