package consensus

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A state is pulled by the replica that needs it, over a connection of its
// own. The request is one frame: the index that the asker has applied, then
// its Have. The answer is the export in frames, and an empty frame ends it.

const (
	maxHave    = 4 << 10
	stateFrame = 256 << 10
	// statePatience is the silence that ends a transfer. It leaves time for a
	// slow disk at either end.
	statePatience = 20 * time.Second
)

// importState replaces the machine's state with that of source.
func (m *Member) importState(ctx context.Context, source ID) error {
	m.importing.Lock()
	defer m.importing.Unlock()
	conn, err := m.transport.dial(ctx, source, protocolState)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go m.closeWhenLost(ctx, source, conn)

	stream := patientConn{conn, statePatience}
	request := append(binary.BigEndian.AppendUint64(nil, m.applier.at.Index), m.applier.machine.Have()...)
	if err := frame.Write(stream, request); err != nil {
		return err
	}
	state := bufio.NewReaderSize(&frameReader{r: stream}, stateFrame)
	if _, err := state.Peek(1); err != nil {
		return fmt.Errorf("the peer sent no state: %w", err)
	}
	return m.applier.install(state)
}

// closeWhenLost ends a transfer when ctx does, or as soon as the streams find the
// peer gone, so that another source can be tried.
func (m *Member) closeWhenLost(ctx context.Context, peer ID, conn net.Conn) {
	for wait.For(ctx, m.transport.patience); ctx.Err() == nil && m.transport.connected(peer); {
		wait.For(ctx, m.transport.pulse)
	}
	_ = conn.Close()
}

func (m *Member) serveState(to place.Certificate, conn net.Conn) {
	if err := m.exportState(patientConn{conn, statePatience}); err != nil {
		m.logger.Warn("could not send the state to a peer", "peer", to.Place, "error", err)
	}
}

func (m *Member) exportState(stream io.ReadWriter) error {
	request, err := frame.Read(stream, nil, 8+maxHave)
	if err != nil {
		return fmt.Errorf("reading the request: %w", err)
	}
	if len(request) < 8 {
		return fmt.Errorf("reading the request: %w", wire.ErrMalformed)
	}
	if !m.importing.TryRLock() {
		return errors.New("this replica is importing a state itself")
	}
	defer m.importing.RUnlock()
	machine := m.applier.machine
	if machine.Saved().Index <= binary.BigEndian.Uint64(request) {
		return errors.New("the peer is not behind")
	}
	w := bufio.NewWriterSize(frameWriter{stream}, stateFrame)
	if err := machine.Export(w, request[8:]); err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return frame.Write(stream)
}

// frameWriter cuts a stream into frames that are never empty.
type frameWriter struct{ w io.Writer }

func (f frameWriter) Write(b []byte) (written int, err error) {
	for body := range slices.Chunk(b, stateFrame) {
		if err := frame.Write(f.w, body); err != nil {
			return written, err
		}
		written += len(body)
	}
	return written, nil
}

// frameReader joins frames into a stream, which ends cleanly only at an empty one.
type frameReader struct {
	r     io.Reader
	left  uint32
	ended bool
}

func (f *frameReader) Read(b []byte) (n int, err error) {
	if f.left == 0 && !f.ended {
		err = binary.Read(f.r, binary.LittleEndian, &f.left)
		f.ended = err == nil && f.left == 0
	}
	if f.ended {
		return 0, io.EOF
	}
	if err == nil {
		n, err = f.r.Read(b[:min(len(b), int(f.left))])
		f.left -= uint32(n)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
