package provider

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// verdictFiles is a directory with a file for each confirmed epoch, which holds
// a status byte for each of its messages. The guest overwrites those in the next
// epoch, so no state has them. A file is a row of equal sections, and each can be
// checked by itself, so that one answer costs one short read:
//
//	version (1) | statuses (1,024, padded with zeros) | digest (32)
//
// The digest also covers the chain, the epoch and the section's place. A file
// that is torn, damaged or misplaced therefore counts as missing, and none is synced.
type verdictFiles struct {
	dir   string
	chain chain.ID
}

const (
	verdictsVersion = 1
	sectionStatuses = 1 << 10
	sectionSize     = 1 + sectionStatuses + sha256.Size
)

func (f verdictFiles) path(epoch uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf("%d.v%d", epoch, verdictsVersion))
}

func (f verdictFiles) section(epoch uint64, place uint32, statuses []byte) []byte {
	section := make([]byte, 1+sectionStatuses, sectionSize)
	section[0] = verdictsVersion
	copy(section[1:], statuses)
	var w wire.Writer
	w.B32(f.chain)
	w.U64(epoch)
	w.U32(place)
	w.Raw(section)
	digest := sha256.Sum256(w)
	return append(section, digest[:]...)
}

// write overwrites in place. An epoch's bytes are always the same, so a reader
// or a second writer at the same time does no harm.
func (f verdictFiles) write(epoch uint64, statuses []byte) error {
	var data []byte
	for part := range slices.Chunk(statuses, sectionStatuses) {
		data = append(data, f.section(epoch, uint32(len(data)/sectionSize), part)...)
	}
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path(epoch), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (f verdictFiles) read(epoch uint64, message uint32) (byte, error) {
	file, err := os.Open(f.path(epoch))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	place, section := message/sectionStatuses, make([]byte, sectionSize)
	if _, err := file.ReadAt(section, int64(place)*sectionSize); err != nil {
		return 0, fmt.Errorf("reading %s: %w", file.Name(), err)
	}
	statuses := section[1:][:sectionStatuses]
	if !bytes.Equal(section, f.section(epoch, place, statuses)) {
		return 0, fmt.Errorf("%s is damaged", file.Name())
	}
	return statuses[message%sectionStatuses], nil
}
