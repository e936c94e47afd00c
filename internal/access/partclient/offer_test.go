package partclient_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
)

// An offer has any count of messages, and its sender may be a thief.
func FuzzColumnsOfAnyCount(f *testing.F) {
	f.Add(partclient.PackColumns(bytes.Repeat([]byte{1, 2, 3}, abi.MessageSize)), uint16(3))
	f.Fuzz(func(t *testing.T, data []byte, count uint16) {
		if got, err := partclient.UnpackColumns(nil, data, int(count)); err == nil && len(got) != int(count)*abi.MessageSize {
			t.Fatalf("%d messages take %d bytes", count, len(got))
		}
		messages := data[:len(data)/abi.MessageSize*abi.MessageSize]
		got, err := partclient.UnpackColumns(nil, partclient.PackColumns(messages), len(messages)/abi.MessageSize)
		if len(messages) > 0 && (err != nil || !bytes.Equal(got, messages)) {
			t.Fatalf("%x comes back as %x, with %v", messages, got, err)
		}
	})
}
