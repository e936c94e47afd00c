package partclient

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/fse"
)

// States and inboxes are tables of numbers. They have few repeats for Zstandard to find, but each byte of a row has
// its own narrow range. So each column of bytes is coded by itself, which comes close to their entropy.
// That also bounds the size of a table whose fields are bounded.
//
// A table with any rows has, for each word of a row, a column with the bitmap of the rows where that word is not 0,
// and then eight columns with those words' bytes. A column is 0 and its bytes, or 1 and the byte that it repeats,
// or 2, a length of 2 bytes and a block of Finite State Entropy.

// How a column of bytes is stored.
const (
	asItIs = iota
	repeated
	entropyCoded
)

var scratches = sync.Pool{New: func() any { return new(fse.Scratch) }}

// appendColumns encodes a table whose rows have a width of whole words.
func appendColumns(to, table []byte, width int) []byte {
	rows := len(table) / width
	words, column := make([]uint64, 0, rows), make([]byte, rows)
	for offset := 0; offset < width && rows > 0; offset += 8 {
		words = words[:0]
		present := make([]byte, (rows+7)/8)
		for row := range rows {
			if word := binary.LittleEndian.Uint64(table[row*width+offset:]); word != 0 {
				present[row/8] |= 1 << (row % 8)
				words = append(words, word)
			}
		}
		to = appendColumn(to, present)
		for shift := 0; shift < 64; shift += 8 {
			for i, word := range words {
				column[i] = byte(word >> shift)
			}
			to = appendColumn(to, column[:len(words)])
		}
	}
	return to
}

func appendColumn(to, column []byte) []byte {
	s := scratches.Get().(*fse.Scratch)
	defer scratches.Put(s)
	switch coded, err := fse.Compress(column, s); {
	case err == nil:
		return append(binary.LittleEndian.AppendUint16(append(to, entropyCoded), uint16(len(coded))), coded...)
	case errors.Is(err, fse.ErrUseRLE):
		return append(to, repeated, column[0])
	}
	return append(append(to, asItIs), column...)
}

// readColumns is the inverse of appendColumns. It fills a table of zeros from the front of some bytes.
func readColumns(table []byte, from *[]byte, width int) bool {
	rows := len(table) / width
	starts := make([]int, 0, rows)
	for offset := 0; offset < width && rows > 0; offset += 8 {
		present, ok := readColumn(from, (rows+7)/8)
		if !ok {
			return false
		}
		starts = starts[:0]
		for row := range rows {
			if present[row/8]>>(row%8)&1 == 1 {
				starts = append(starts, row*width+offset)
			}
		}
		for place := range 8 {
			column, ok := readColumn(from, len(starts))
			if !ok {
				return false
			}
			for i, start := range starts {
				table[start+place] = column[i]
			}
		}
	}
	return true
}

// readColumn takes a column of a known length from the front of some bytes.
func readColumn(from *[]byte, length int) (column []byte, ok bool) {
	switch b := *from; {
	case len(b) > length && b[0] == asItIs:
		*from = b[1+length:]
		return b[1 : 1+length], true
	case len(b) >= 2 && b[0] == repeated:
		*from = b[2:]
		return bytes.Repeat(b[1:2], length), true
	case len(b) >= 3 && b[0] == entropyCoded:
		end := 3 + int(binary.LittleEndian.Uint16(b[1:]))
		if end > len(b) {
			return nil, false
		}
		s := scratches.Get().(*fse.Scratch)
		defer scratches.Put(s)
		*from, s.DecompressLimit = b[end:], length+1
		column, err := fse.Decompress(b[3:end], s)
		return bytes.Clone(column), err == nil && len(column) == length
	}
	return nil, false
}
