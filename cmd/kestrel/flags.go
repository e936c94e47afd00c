package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// jsonFlag gives a command --json.
type jsonFlag struct {
	// JSON changes only the form of the output. It is off because the usual reader is a person; turn it on in scripts. No gain was
	// measured, and no journal entry covers it.
	JSON bool `help:"Print JSON."`
}

func printJSON(v any) error { return json.NewEncoder(os.Stdout).Encode(v) }

// narration is where words for people go: out of the way of any JSON.
func (f jsonFlag) narration() io.Writer {
	if f.JSON {
		return os.Stderr
	}
	return os.Stdout
}

// caFlag gives a command --ca.
type caFlag struct {
	// CA lets a command trust daemons whose certificates come from a private authority. The gain was not measured. It is empty by
	// default because each chain has its own file. Set it if kestrel init issued the certificates, or if the system's roots do not
	// vouch for them. See "TLS" in journal/paid-once.md.
	CA string `type:"path" placeholder:"FILE" help:"The certificate, in PEM, that vouches for the daemons. Without it, the system's roots must, unless they are on loopback."`
}

// dial returns a client of the replicas, and the option with which to dial other daemons.
func (f caFlag) dial(replicas []string, options ...client.Option) (*client.Client, client.Option, error) {
	trust, err := client.WithCAFile(f.CA)
	if err != nil {
		return nil, nil, err
	}
	c, err := client.Dial(replicas, append(options, trust)...)
	return c, trust, err
}

// trustAuthorityOf is for the lab's commands, which dial from many places. If an
// authority lies with the genesis, it becomes a root for the whole process.
func trustAuthorityOf(genesisDir string) {
	if ca := filepath.Join(genesisDir, setup.CAFile); exists(ca) {
		_ = os.Setenv("SSL_CERT_FILE", ca) // It fails only for a malformed name.
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// guestFlag gives a command --guest.
type guestFlag struct {
	Guest []byte `type:"filecontent" placeholder:"FILE.elf" help:"The chain's program, in place of Kestrel's own; see examples/."`
}

// elfFor is elf, or the kernel if the constants are for that and no guest is named.
func (f guestFlag) elfFor(c chain.Constants) []byte {
	if f.Guest == nil && c.Kernel() {
		return guest.Kernel()
	}
	return f.elf()
}

func (f guestFlag) elf() []byte {
	if f.Guest == nil {
		return guest.ELF()
	}
	return f.Guest
}

// timedGuestFlag only refuses --timed-guest, with the reason why it has gone.
type timedGuestFlag struct {
	TimedGuest timedGuest `env:"-" hidden:""`
}

type timedGuest bool

func (timedGuest) AfterApply() error {
	return errors.New("--timed-guest has gone, since a wrong timing let a lie win. Write an application for the kernel, as docs/applications.md says. " +
		"A chain that was given this flag before takes its guest's next version without it")
}

// callDataFlag states what no trial of a guest can show. It has no default: data lets anyone rob a guest that takes it for a call, and
// another's users may need it to get their money out. Give it for a guest that is not built with kestrel.h. See journal/bugs/bug-2101-data-forged-a-sender.md.
type callDataFlag struct {
	CallData *bool `negatable:"" env:"-" help:"State that the guest takes only messages of kind 4 for calls, so that calls may have data, or that it is to get none. A guest that is built with kestrel.h needs neither."`
}

// presetFlag gives a command --preset. It is empty unless one was named.
type presetFlag struct {
	Preset chain.Preset `placeholder:"continuous|hourly" help:"How the chain settles: in seconds while the seats agree, or once in each epoch_blocks."`
}
