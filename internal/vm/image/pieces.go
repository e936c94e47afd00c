package image

import (
	"bytes"
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Install has terms install the guest in an ELF file. It returns the pieces that must follow their announcement.
func Install(t *chain.Terms, file []byte) (trace.Image, error) {
	m, err := Genesis(file, nil)
	if err != nil {
		return nil, err
	}
	memory := make([]byte, abi.Balances)
	for _, s := range m.Segments {
		copy(memory[s.Address:], s.Data)
	}
	var pieces trace.Image
	t.Program, t.Image = m.Program, nil
	for address := uint64(0); address < abi.Balances; address += chain.PieceSize {
		if data := bytes.TrimRight(memory[address:][:chain.PieceSize], "\x00"); len(data) > 0 {
			pieces = append(pieces, trace.Piece{Address: address, Data: bytes.Clone(data)})
			t.Image = append(t.Image, chain.PieceAt{Address: address, Hash: sha256.Sum256(data)})
		}
	}
	t.Guest = chain.GuestHash(t.Program, t.Image)
	return pieces, nil
}
