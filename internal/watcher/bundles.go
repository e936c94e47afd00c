package watcher

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A continuous chain has thousands of short epochs a day, so their sections share a file, and have no padding.
// A bundle has a slot for each of its epochs, and then their sections in the order of their writing:
//
//	slot:    offset (8) | the number of statuses (8)
//	section: digest (32) | statuses (up to 1,024)
//
// The digests are those of verdictFiles, so a slot that is torn or damaged only makes its epoch count as missing.
const (
	bundleEpochs = 1 << 14
	slotSize     = 16
)

func (f verdictFiles) bundlePath(epoch uint64) string {
	first := epoch / bundleEpochs * bundleEpochs
	return filepath.Join(f.dir, fmt.Sprintf("%d-%d.bundle", first, first+bundleEpochs-1))
}

func slotOf(epoch uint64) int64 { return int64(epoch % bundleEpochs * slotSize) }

// addToBundle returns nil only once the epoch would survive a power cut. Only one goroutine may call it at a time.
func (f verdictFiles) addToBundle(disk vfs.FS, epoch uint64, statuses []byte) error {
	var data []byte
	for part := range slices.Chunk(statuses, sectionStatuses) {
		section := f.section(epoch, uint32(len(data)/(sha256.Size+sectionStatuses)), part)
		data = append(append(data, section[1+sectionStatuses:]...), part...)
	}
	return f.change(disk, f.bundlePath(epoch), func(file vfs.File) error {
		// Every start executes the unrecorded epochs again.
		offset, _, err := readSlot(file, epoch)
		if there := make([]byte, len(data)); err == nil && readAt(file, there, offset) == nil && bytes.Equal(there, data) {
			return nil
		}
		info, err := file.Stat()
		if err != nil {
			return err
		}
		offset = max(info.Size(), bundleEpochs*slotSize)
		var slot wire.Writer
		slot.U64(uint64(offset))
		slot.U64(uint64(len(statuses)))
		_, dataErr := file.WriteAt(data, offset)
		_, err = file.WriteAt(slot, slotOf(epoch))
		return errors.Join(dataErr, err)
	})
}

func readAt(file io.ReaderAt, buf []byte, offset int64) error {
	_, err := file.ReadAt(buf, offset)
	return err
}

func readSlot(file io.ReaderAt, epoch uint64) (offset, statuses int64, _ error) {
	const most = 1 << 48
	slot := make([]byte, slotSize)
	if err := readAt(file, slot, slotOf(epoch)); err != nil {
		return 0, 0, err
	}
	r := wire.NewReader(slot)
	return int64(min(r.U64(), most)), int64(min(r.U64(), most)), nil
}

// readFromBundle returns a section as an epoch's own file would hold it, unchecked.
func (f verdictFiles) readFromBundle(epoch uint64, place uint32) ([]byte, error) {
	file, err := f.env.Disk().Open(f.bundlePath(epoch))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset, statuses, err := readSlot(file, epoch)
	if err != nil {
		return nil, err
	}
	if statuses -= int64(place) * sectionStatuses; statuses <= 0 {
		return nil, io.EOF
	}
	stored, section := make([]byte, sha256.Size+min(statuses, sectionStatuses)), make([]byte, sectionSize)
	err = readAt(file, stored, offset+int64(place)*(sha256.Size+sectionStatuses))
	section[0] = f.version()
	copy(section[1:], stored[sha256.Size:])
	copy(section[1+sectionStatuses:], stored)
	return section, err
}
