// Package appfile is the format of an application's image, which `kestrel app build` writes and a deployment carries:
//
//	0 "KAPP"   4 how many instructions follow, as a uint32
//	8 the instructions, of 8 bytes each, and then the constants, up to the file's end
//
// Only the sizes are checked, because the kernel can safely run any bytes.
package appfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

const (
	magic           = "KAPP"
	headerSize      = 8
	instructionSize = 8
)

// ErrNotAnImage is the error for a file of another format.
var ErrNotAnImage = errors.New("it is not an application's image, which `kestrel app build` makes")

// Image is an application. The kernel replaces its last instruction with a trap.
type Image struct {
	Code      []byte
	Constants []byte
}

// Parse reads an image, which shares the file's memory.
func Parse(file []byte) (Image, error) {
	if len(file) < headerSize || !bytes.HasPrefix(file, []byte(magic)) {
		return Image{}, ErrNotAnImage
	}
	if len(file) > abi.MaxImage {
		return Image{}, fmt.Errorf("the image is too large: it has %d bytes, and may have %d", len(file), abi.MaxImage)
	}
	body, codeSize := file[headerSize:], instructionSize*uint64(binary.LittleEndian.Uint32(file[len(magic):]))
	switch {
	case codeSize == 0:
		return Image{}, errors.New("the image has no code")
	case codeSize > uint64(len(body)):
		return Image{}, fmt.Errorf("the image is cut short: it has %d of its code's %d bytes", len(body), codeSize)
	}
	return Image{Code: body[:codeSize], Constants: body[codeSize:]}, nil
}

// File is the inverse of Parse.
func (m Image) File() []byte {
	header := binary.LittleEndian.AppendUint32([]byte(magic), uint32(len(m.Code)/instructionSize))
	return slices.Concat(header, m.Code, m.Constants)
}

// Pieces are the messages that carry the image, as they lie in the inbox. The message of kind abi.Deploy follows them.
func (m Image) Pieces() [][abi.MessageSize]byte {
	pieces := make([][abi.MessageSize]byte, 0, m.PieceCount())
	add := func(kind uint32, data []byte) {
		for part := range slices.Chunk(data, abi.DataSize) {
			var piece [abi.MessageSize]byte
			binary.LittleEndian.PutUint32(piece[0:], kind)
			binary.LittleEndian.PutUint32(piece[4:], abi.BasicAllowance)
			copy(piece[abi.MessageSize-abi.DataSize:], part)
			pieces = append(pieces, piece)
		}
	}
	add(abi.Code, m.Code)
	add(abi.Constants, m.Constants)
	return pieces
}

// PieceCount is the length of Pieces.
func (m Image) PieceCount() uint64 {
	return ceilDiv(uint64(len(m.Code)), abi.DataSize) + ceilDiv(uint64(len(m.Constants)), abi.DataSize)
}

// Cells is how many cells of the heap the image takes, with the application's header and without its room.
func (m Image) Cells() uint64 { return 1 + ceilDiv(abi.DataSize*m.PieceCount(), abi.CellSize) }

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }
