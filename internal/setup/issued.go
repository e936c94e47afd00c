package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Issued is the directory in which an authority records what it has signed, so that this outlasts every replica's disk.
// It holds a copy of each certificate, and a file for each chain that was founded. Nothing in it is secret.
type Issued string

// IssuedBy names the directory that lies beside an authority's key.
func IssuedBy(keyFile string) Issued { return Issued(keyFile + ".issued") }

// Roster returns the authority's newest certificate for each place. It is empty if there is no record.
func (dir Issued) Roster(authority chain.Key) (place.Roster, error) {
	all, err := dir.certificates(authority)
	return newestOf(all, authority), err
}

func newestOf(all []place.Certificate, authority chain.Key) (roster place.Roster) {
	for _, c := range all {
		roster, _ = roster.With(authority, c)
	}
	return roster
}

// sizeOf is how many replicas a chain has. It cannot run at a larger size until every place has a certificate of that. It is 0 for no record.
func sizeOf(all []place.Certificate) int {
	places := map[int]map[uint8]bool{}
	for _, c := range all {
		if places[int(c.Replicas)] == nil {
			places[int(c.Replicas)] = map[uint8]bool{}
		}
		places[int(c.Replicas)][c.Place] = true
	}
	size := 0
	for _, n := range slices.Sorted(maps.Keys(places)) {
		if size == 0 || len(places[n]) == n {
			size = n
		}
	}
	return size
}

func (dir Issued) certificates(authority chain.Key) (all []place.Certificate, _ error) {
	files, err := os.ReadDir(string(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the authority's record: %w", err)
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" || strings.HasPrefix(file.Name(), ".") {
			continue
		}
		path := filepath.Join(string(dir), file.Name())
		c, signer, err := keydir.ReadCertificate(path)
		if err != nil {
			return nil, fmt.Errorf("reading the authority's record: %w; put a good copy of that certificate in its place", err)
		}
		if signer != authority {
			return nil, fmt.Errorf("%s is from another authority, %s; name this key's own record with --issued", path, signer)
		}
		all = append(all, c)
	}
	return all, nil
}

// Add records a certificate. It refuses one that replaces no earlier key, unless it is the newest again.
func (dir Issued) Add(c place.Certificate, authority chain.Key) error {
	return dir.add(c, authority, 0)
}

// MostAdded is how many replicas a ledger may gain at once. They start as lost disks, and five replicas survive only two.
const MostAdded = 2

// Grow is Add for a certificate that may be for up to MostAdded more replicas than the chain has.
func (dir Issued) Grow(c place.Certificate, authority chain.Key) error {
	return dir.add(c, authority, MostAdded)
}

func (dir Issued) add(c place.Certificate, authority chain.Key, mostAdded int) error {
	all, err := dir.certificates(authority)
	if err != nil {
		return err
	}
	newest, replicas := newestOf(all, authority).Holder(c.Place), sizeOf(all)
	switch {
	case c == newest:
		return nil
	case c.Generation <= newest.Generation:
		return fmt.Errorf("%s has been issued already, to %s; give a higher generation", newest, newest.Key)
	case replicas > 0 && (int(c.Replicas) < replicas || int(c.Replicas) > replicas+mostAdded):
		return fmt.Errorf("the certificates in %s are for a chain of %d replicas; give that number as --of, or with --grow up to %d more", dir, replicas, MostAdded)
	}
	return dir.create(certificateFile(int(c.Place), c.Generation), keydir.CertificateText(c, authority))
}

func certificateFile(place int, generation uint32) string {
	return fmt.Sprintf("replica-%d-generation-%d.json", place, generation)
}

// FromTheStart reports whether the record has each replica's first certificate. One that was begun later cannot know of the founding.
func (dir Issued) FromTheStart(replicas int) bool {
	for place := 1; place <= replicas; place++ {
		if _, err := os.Stat(filepath.Join(string(dir), certificateFile(place, 1))); err != nil {
			return false
		}
	}
	return true
}

func foundedFile(id chain.ID) string { return "founded-" + id.String() }

// Founding reports whether a chain is recorded as founded, and which boots of its replicas were given consent, if that is known.
func (dir Issued) Founding(id chain.ID) (founded bool, boots []uint64, _ error) {
	text, err := os.ReadFile(filepath.Join(string(dir), foundedFile(id)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil, nil
	} else if err != nil {
		return false, nil, fmt.Errorf("reading the authority's record: %w", err)
	}
	for word := range strings.FieldsSeq(string(text)) {
		if boot, err := strconv.ParseUint(word, 10, 64); err == nil {
			boots = append(boots, boot)
		}
	}
	return true, boots, nil
}

// AddFounding records that a chain has been founded, or that some boots of its replicas are about to be given consent.
func (dir Issued) AddFounding(id chain.ID, boots ...uint64) error {
	if founded, _, err := dir.Founding(id); founded || err != nil {
		return err
	}
	var text []byte
	for _, boot := range boots {
		text = fmt.Appendln(text, boot)
	}
	return dir.create(foundedFile(id), text)
}

// create writes a file that outlasts a power cut. It replaces none, so two commands at once cannot issue one generation.
func (dir Issued) create(name string, text []byte) error {
	path := filepath.Join(string(dir), name)
	_ = os.MkdirAll(string(dir), 0o755) // If this fails, so does the next step.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return fmt.Errorf("adding to the authority's record: %w; it must be on a disk that can be written", err)
	}
	_, err = file.Write(text)
	err = errors.Join(err, file.Sync(), file.Close(), storage.SyncDir(vfs.Default, string(dir)), storage.SyncDir(vfs.Default, filepath.Dir(string(dir))))
	if err != nil {
		return fmt.Errorf("adding to the authority's record: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}
