package seatwire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// maxMessage bounds what Receive puts together. The largest messages are a part, and an Ask with MaxAsked questions.
const maxMessage = 256 << 10

// Conn is a connection whose calls block, which is what a seat uses. Any goroutine may send while one receives.
type Conn struct {
	net.Conn
	Cipher Cipher

	sending sync.Mutex
	in      *bufio.Reader
	head    []byte // This is the last that came. An empty head repeats it.
}

// NewConn wraps a connection whose handshake has ended. Closing it resets it.
func NewConn(raw net.Conn, cipher Cipher) *Conn {
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // If the socket has failed, the next call says so.
	}
	return &Conn{Conn: raw, Cipher: cipher, in: bufio.NewReader(raw)}
}

// Send writes a message.
func (c *Conn) Send(m Message) error {
	return c.SendBy(m, func(frames []byte) error {
		_, err := c.Write(frames)
		return err
	})
}

// SendBy seals a message, and has write put its frames on the connection before any other's.
func (c *Conn) SendBy(m Message, write func(frames []byte) error) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if err := write(c.Cipher.Seal(nil, m)); err != nil {
		return fmt.Errorf("sending to %s: %w", c.RemoteAddr(), err)
	}
	return nil
}

// Receive reads a message. It fails if a frame takes longer than patience, unless that is zero.
func (c *Conn) Receive(patience time.Duration) (Message, error) {
	m, err := c.receive(patience)
	if err != nil {
		return nil, fmt.Errorf("receiving from %s: %w", c.RemoteAddr(), err)
	}
	return m, nil
}

func (c *Conn) receive(patience time.Duration) (Message, error) {
	var message []byte
	for len(message) <= maxMessage {
		frame, err := c.readFrame(patience)
		if err != nil {
			return nil, err
		}
		tag, body, err := c.Cipher.Open(frame)
		if err != nil {
			return nil, err
		}
		message = append(message, body...)
		if tag == TagHead {
			if len(message) > 0 {
				c.head = message
			}
			return Decode(tag, c.head)
		}
		if tag >= tags {
			message = nil
		} else if tag != TagPiece {
			return Decode(tag, message)
		}
	}
	return nil, errors.New("a message is too long")
}

func (c *Conn) readFrame(patience time.Duration) ([]byte, error) {
	if patience > 0 {
		_ = c.SetReadDeadline(time.Now().Add(patience)) // The read sees any failure.
	}
	header, err := c.in.Peek(HeaderSize)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, FrameSize(header))
	_, err = io.ReadFull(c.in, frame)
	return frame, err
}
