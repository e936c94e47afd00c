package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// Positioned is a block, or a snapshot of the ledger after one, with its log position: as an archive keeps it and as replicas send it to each other.
type Positioned struct {
	LogPosition
	Encoded []byte
}

// LogPosition is a block's height, and its place in the consensus log.
type LogPosition struct {
	Height uint64
	consensus.Position
}

const logPositionSize = 3 * 8

func (m LogPosition) write(w *wire.Writer) {
	w.U64(m.Height)
	w.U64(m.Term)
	w.U64(m.Index)
}

// Encode is the log position, and then the rest.
func (m Positioned) Encode() []byte {
	w := make(wire.Writer, 0, logPositionSize+len(m.Encoded))
	m.write(&w)
	return append(w, m.Encoded...)
}

// DecodePositioned is the inverse of Encode. The result shares data's bytes.
func DecodePositioned(data []byte) (Positioned, error) {
	if len(data) < logPositionSize {
		return Positioned{}, wire.ErrMalformed
	}
	r := wire.NewReader(data)
	return Positioned{LogPosition{r.U64(), consensus.Position{Term: r.U64(), Index: r.U64()}}, data[logPositionSize:]}, nil
}

// Send writes the floor, and then a frame for each block of a range that can be read, the newest first.
// It ends with an empty frame if it has left out a block that it may yet read or mend, lest the receiver take that for pruned.
func (a *Archive) Send(ctx context.Context, to io.Writer, want Range) error {
	err := binary.Write(to, binary.LittleEndian, a.Floor())
	withheld, tieBroken := false, false
	for height := min(want.Last, a.Height()); height >= max(want.First, 1) && err == nil && ctx.Err() == nil; height-- {
		tieBroken = tieBroken || a.breaksTie(height)
		r, unreadable, lacking := a.read(height, tieBroken)
		if lacking == nil {
			err = frame.Write(to, r.Encode())
		}
		withheld = withheld || unreadable
	}
	if withheld && err == nil {
		err = frame.Write(to, nil)
	}
	return errors.Join(err, ctx.Err())
}

// Receive reads what Send wrote, and returns as a [Peer] does.
func Receive(from io.Reader, want Range, take func(Positioned) error) error {
	var floor uint64
	if err := binary.Read(from, binary.LittleEndian, &floor); err != nil {
		return fmt.Errorf("reading the peer's floor: %w", err)
	}
	for {
		data, err := frame.Read(from, nil, logPositionSize+maxBlock)
		switch {
		case errors.Is(err, io.EOF) && want.First < floor:
			return Pruned{Floor: floor}
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("reading a peer's block: %w", err)
		case len(data) == 0:
			return errWithheld
		}
		r, err := DecodePositioned(data)
		if err == nil {
			err = take(r)
		}
		if err != nil {
			return err
		}
	}
}
