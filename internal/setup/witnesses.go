package setup

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// WitnessOffset is how far above a replica's API the port of a witness lies, if a trial has them on the same machines.
const WitnessOffset = 600

const witnessKey = "witness.key"

// WitnessWarning is what every operator of witnesses must know.
const WitnessWarning = "For real money, run each witness at another site than the replicas. Never image, back up or restore it with them:\n" +
	"a witness that is put back with old images vouches for those, and a replaced key could then steal."

// MayHaveWitnesses reports whether the chain can have them, and Init will have the authority's key with which to name them.
func (p Plan) MayHaveWitnesses() bool {
	return p.Constants.Witnessed() && p.Brought.Authority == chain.Key{}
}

// UsualWitnesses puts one at each beacon. With no beacons, a trial gets up to three beside its replicas, and any other chain none.
func (l Layout) UsualWitnesses(trial bool) []string {
	usual := l.Beacons
	if len(usual) == 0 && (trial || l.onLoopback()) {
		usual = raisePorts(l.Replicas[:min(3, len(l.Replicas))], WitnessOffset)
	}
	if l.Witnesses = usual; witness.CheckAddresses(usual) != nil || l.complete() != nil {
		return nil
	}
	return usual
}

// writeWitnesses signs the first list, and gives each replica its own route to them.
func (w *writer) writeWitnesses() {
	if len(w.Witnesses) == 0 {
		return
	}
	i := Issuer{Authority: w.Secrets[AuthorityKey], Chain: w.genesis.ID(), Record: IssuedBy(filepath.Join(w.dir, AuthorityKey)), Exempt: w.Exempt}
	list, err := i.AddList(witness.List{}, w.Witnesses)
	w.note(err)
	for _, m := range list.Witnesses {
		w.note(i.WriteWitness(w.dir, m))
	}
	for _, d := range w.daemons.Replicas {
		routed := list
		routed.Witnesses = slices.Clone(list.Witnesses)
		for n := range routed.Witnesses {
			routed.Witnesses[n].Address = w.route(d, w.daemons.Witnesses[n], w.Witnesses[n])
		}
		w.writeFile(filepath.Join(d.Name, CredentialsDir), witness.ListFile, routed.Text(), 0o644)
	}
}

// Issuer is a chain's authority, as it names witnesses and writes their directories.
type Issuer struct {
	Authority crypto.Signer
	Chain     chain.ID
	Record    Issued
	Exempt    []string // It is each witness's setting of that name.
}

// ListFile is where the record has a copy of a list's file.
func (i Issuer) ListFile(serial uint64) string {
	return filepath.Join(string(i.Record), fmt.Sprintf("witnesses-%s-%d", i.Chain, serial))
}

// NewestList returns the last that the authority has signed, which is zero if it has signed none.
func (i Issuer) NewestList() (newest witness.List, _ error) {
	files, err := os.ReadDir(string(i.Record))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newest, fmt.Errorf("reading the authority's record: %w", err)
	}
	var highest uint64
	for _, file := range files {
		var serial uint64
		if _, err := fmt.Sscanf(file.Name(), "witnesses-"+i.Chain.String()+"-%d", &serial); err == nil {
			highest = max(highest, serial)
		}
	}
	if highest == 0 {
		return newest, nil
	}
	if newest, err = witness.ReadList(i.ListFile(highest), i.Chain, signer.KeyOf(i.Authority)); err != nil {
		return newest, fmt.Errorf("reading the authority's record: %w; put a replica's %s in its place", err, witness.ListFile)
	}
	return newest, nil
}

// AddList signs the list that follows the newest, and records it. The record takes only one list of each serial, which gives them all one order.
func (i Issuer) AddList(newest witness.List, addresses []string) (witness.List, error) {
	if err := witness.CheckAddresses(addresses); err != nil {
		return witness.List{}, err
	}
	list, err := newest.Next(i.Authority, i.Chain, addresses)
	if err != nil {
		return list, err
	}
	return list, i.Record.create(filepath.Base(i.ListFile(list.Serial)), list.Text())
}

// WriteWitness writes a witness's directory within dir. The witness is empty, so it is safe to copy that to its machine again.
func (i Issuer) WriteWitness(dir string, m witness.Member) error {
	own := filepath.Join(dir, m.Name)
	secret, err := witness.Secret(i.Authority, i.Chain, m.Name)
	if err != nil {
		return err
	}
	if chain.KeyOf(secret) != m.Key {
		return fmt.Errorf("%q is not the name under which the authority issued the key %s", m.Name, m.Key)
	}
	if _, err := os.Lstat(filepath.Join(own, witnessKey)); err == nil {
		return fmt.Errorf("%s holds a witness already; name another directory", own)
	}
	w := writer{dir: dir}
	w.writeDaemon(Listing{Name: m.Name, Command: "witness"}, witness.Config{
		Chain: chain.Hash(i.Chain), Authority: signer.KeyOf(i.Authority), Key: witnessKey, DataDir: DataDir, Listen: listenAddr(m.Address), Exempt: i.Exempt,
	})
	return cmp.Or(w.err, client.WriteKey(filepath.Join(own, witnessKey), secret))
}

// Reseed gives the witness that WriteWitness has just written a head that no history holds.
func (i Issuer) Reseed(dir string, m witness.Member, newest witness.List) error {
	return witness.Reseed(vfs.Default, filepath.Join(dir, m.Name, DataDir), i.Chain, m.Key, newest.Signed())
}
