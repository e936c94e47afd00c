package seatport

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

// playerConn is a connection of a hearingLoop that carries heads, questions and answers.
type playerConn struct {
	*socket
	cipher seatwire.Cipher
	seat   *seat
	line   *hearing.Line

	pieces []byte // They are less than the answer that is expected.
	head   []byte // This is the last that it was sent.
}

func (h *hearingLoop) addPlayer(s *seat, a arrival) {
	line, replaced := s.heard.Connect(a.Origin.Process)
	if i := slices.IndexFunc(s.players, func(p *playerConn) bool { return p.line == replaced }); i >= 0 {
		h.dropPlayer(s.players[i], nil)
	}
	a.near.limitSending(playingSendBuffer)
	s.players = append(s.players, &playerConn{socket: a.near, cipher: a.Cipher, seat: s, line: line})
	h.Counts.Playing.Add(1)
}

func (l *loop) dropPlayer(p *playerConn, why error) {
	p.reset()
	p.line.Disconnect()
	p.seat.players = slices.DeleteFunc(p.seat.players, func(other *playerConn) bool { return other == p })
	l.Counts.Playing.Add(-1)
	l.noteReset(p.seat, why)
}

// eachPlayer resets a connection after any error.
func (h *hearingLoop) eachPlayer(serve func(*playerConn) error) {
	for _, s := range h.seats {
		for _, p := range slices.Backward(s.players) {
			if err := serve(p); err != nil {
				h.dropPlayer(p, err)
			}
		}
	}
}

// hear reads no more than was asked for, and refuses a frame that is too long as soon as its header has come.
func (h *hearingLoop) hear(p *playerConn) error {
	err := h.readFrames(p.socket, p.line.Room(), func(frame []byte) error { return h.take(p, frame) })
	switch {
	case err != nil:
		return err
	case seatwire.FrameSize(p.unread) > seatwire.Overhead+max(seatwire.MaxBackingSize, p.line.Expects()):
		return hearing.ErrUnasked
	case h.hearer.Behind(p.line):
		return hearing.ErrBehind
	}
	return nil
}

// take acts on one frame. Each ends an answer, or is a full piece of one, or uses up a backing.
func (h *hearingLoop) take(p *playerConn, frame []byte) error {
	tag, body, err := p.cipher.Open(frame)
	switch {
	case err != nil:
		return err
	case tag == seatwire.TagPiece && len(body) == seatwire.PieceSize && len(p.pieces)+len(body) < p.line.Expects():
		h.answerBytes += len(frame)
		p.pieces = append(p.pieces, body...)
		return nil
	case tag == seatwire.TagAnswer:
		h.answerBytes += len(frame)
		if p.pieces != nil {
			body, p.pieces = append(p.pieces, body...), nil
		}
		return h.hearer.Answer(p.line, body)
	case tag == seatwire.TagBacking:
		backing, err := seatwire.Decode(tag, body)
		if err != nil {
			return err
		}
		return p.line.Back(backing.(seatwire.Backing))
	}
	return hearing.ErrUnasked
}

// speak sends a head if one is due, and any questions. The kernel's buffer holds all
// that a seat which reads can have on its way, so whatever does not fit ends the connection.
func (h *hearingLoop) speak(p *playerConn, headDue bool) error {
	h.sealed = h.sealed[:0]
	if headDue || p.head == nil {
		head := h.head(p)
		if tag, body := head.Encode(); slices.Equal(body, p.head) {
			h.sealed = p.cipher.SealFrame(h.sealed, 0, tag, nil) // An empty head repeats the last.
		} else {
			h.sealed, p.head = p.cipher.Seal(h.sealed, 0, head), body
		}
	}
	if ask := h.hearer.Ask(p.line); len(ask.Questions) > 0 {
		h.sealed = p.cipher.Seal(h.sealed, 0, ask)
	}
	p.limitReceiving(p.line.Room())
	if err := h.send(p.socket, h.sealed); err != nil {
		return err
	}
	if len(p.unsent) > 0 {
		return errDeaf
	}
	return nil
}

func (h *hearingLoop) head(p *playerConn) seatwire.Head {
	v := h.view
	head := seatwire.Head{Replica: v.Replica, Leader: v.Leader, Term: v.Term, BlockTime: h.timing.Block, Roster: v.Roster, Hearing: true}
	if v.Leader == v.Replica && !h.leading {
		head.Leader = 0
	}
	if v.Serving && h.hearer.Led() {
		head.Serving, head.Signed, head.Height, head.Standing = true, v.Signed, v.Height, v.Standing
		head.Recorded, head.Earlier, head.OldestKept = v.Recorded, v.Earlier, v.OldestKept
		head.Settlement = v.Settlement
	}
	h.hearer.Head(p.line, &head)
	return head
}
