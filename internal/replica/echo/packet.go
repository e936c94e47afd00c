package echo

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

// A datagram is its addressee's token for its sender, a kind, a number, a time, a MAC, and then padding.
const (
	tokenSize  = 8
	macAt      = tokenSize + 1 + 8 + 8
	headerSize = macAt + 16
)

// packetSize is the largest packet that every path must carry whole. A probe's size does not follow what the kernel believes of its
// path, since any stranger can forge the errors from which the kernel learns that. He could make probes small enough
// to pass a queue that drops seats' packets, or have them sent in fragments and leave no room for those.
const packetSize = 1280

// largest leaves room for the headers of IPv4 and UDP.
const largest = packetSize - 28

func sizeFor(to netip.Addr) int {
	if to.Is4() {
		return largest
	}
	return packetSize - 48
}

// A key is drawn by each replica when it starts, and told to the others over TLS. It guards all that is sent to that replica.
type key [32]byte

func (k *key) mac(data []byte) []byte {
	h := hmac.New(sha256.New, k[:])
	h.Write(data)
	return h.Sum(nil)
}

// A token lets the kernel put one peer's datagrams in a queue of their own, which no stranger can fill.
type token [tokenSize]byte

func (k *key) token(sender int) token { return token(k.mac([]byte{byte(sender)})) }

type message struct {
	echo   bool
	number uint64
	held   time.Duration // The peer took this long to send its echo, from when its kernel had the probe.
}

// seal writes a message at the start of a datagram. The MAC covers its length, so nobody can make it small enough to pass a full queue.
func (k *key) seal(datagram []byte, t token, m message) {
	copy(datagram, t[:])
	datagram[tokenSize] = 0
	if m.echo {
		datagram[tokenSize] = 1
	}
	binary.BigEndian.PutUint64(datagram[tokenSize+1:], m.number)
	binary.BigEndian.PutUint64(datagram[tokenSize+9:], uint64(m.held))
	copy(datagram[macAt:headerSize], k.macOf(datagram))
}

func (k *key) macOf(datagram []byte) []byte {
	return k.mac(binary.BigEndian.AppendUint16(datagram[:macAt:macAt], uint16(len(datagram))))[:headerSize-macAt]
}

// open reads a datagram, if it was sealed with this key and token.
func (k *key) open(datagram []byte, t token) (m message, ok bool) {
	if len(datagram) < headerSize || token(datagram) != t || !hmac.Equal(datagram[macAt:headerSize], k.macOf(datagram)) {
		return m, false
	}
	return message{
		echo:   datagram[tokenSize] == 1,
		number: binary.BigEndian.Uint64(datagram[tokenSize+1:]),
		held:   time.Duration(binary.BigEndian.Uint64(datagram[tokenSize+9:])),
	}, true
}
