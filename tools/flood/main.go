// Flood plays a stranger, with no key and no certificate, who tries to shut
// others out of a node or to use up its memory. Run it against your own nodes,
// beside tools/probe, which says whether anyone was hurt.
//
//	go -C tools build -o ../bin/ ./flood
//	bin/flood -how followers -conns 4 -for 30s A B C D E
package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	ledger  = "/kestrel.v1.Ledger/"
	streams = 8192 // as many as a node takes on one connection
)

// Each flood uses one connection for as long as it lasts.
var floods = map[string]func(conn net.Conn){
	// Streams that ask for a block that will never come, and read their heartbeats.
	"followers": func(c net.Conn) { hold(c, 1<<30, streams, ledger+"Follow", part(`{"from":"1000000000000"}`)) },
	// Streams that ask for the whole chain.
	"history": func(c net.Conn) { hold(c, 1<<30, 100, ledger+"Follow", part(`{"from":"1","game_only":true}`)) },
	// Calls whose small answers are never read.
	"unread": func(c net.Conn) { hold(c, 0, streams, ledger+"Replica", []byte("{}")) },
	// A request whose body comes a byte a second.
	"slow": func(c net.Conn) {
		_, err := fmt.Fprintf(c, "POST %sSubmit HTTP/1.1\r\nHost: x\r\nContent-Type: application/proto\r\nContent-Length: 4000000\r\n\r\n", ledger)
		for ; err == nil; time.Sleep(time.Second) {
			_, err = c.Write([]byte{10})
		}
	},
	// The largest envelopes, well signed by a key that has no account.
	"bulk": func(c net.Conn) { repeat(c, bulk) },
	// The dearest queries.
	"queries": func(c net.Conn) {
		repeat(c, slices.Concat(post("Game", "json", []byte(`{"graph":true}`)), post("Inbox", "json", []byte(`{"epoch":1}`))))
	},
	"explorer": func(c net.Conn) {
		repeat(c, fmt.Appendf(nil, "GET /explorer/game?epoch=%d HTTP/1.1\r\nHost: x\r\n\r\nGET /explorer/overview HTTP/1.1\r\nHost: x\r\n\r\n", 1+rand.N(*epoch+1)))
	},
}

var (
	epoch = flag.Int("epoch", 0, "the last confirmed epoch, for explorer")
	bulk  []byte
)

func main() {
	how := flag.String("how", "", "followers, history, unread, slow, bulk, queries or explorer")
	conns := flag.Int("conns", 4, "connections to each node")
	span := flag.Duration("for", 30*time.Second, "how long")
	flag.Parse()
	flood := floods[*how]
	if flood == nil || flag.NArg() == 0 {
		log.Fatal("name a flood and some nodes; see -help")
	}
	if *how == "bulk" {
		e := largestEnvelope(flag.Arg(0))
		bulk = post("Submit", "proto", append(binary.AppendUvarint([]byte{10}, uint64(len(e))), e...))
	}
	var dialled atomic.Int64
	for _, addr := range slices.Repeat(flag.Args(), *conns) {
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				if conn, err := net.Dial("tcp", addr); err == nil {
					dialled.Add(1)
					flood(conn)
					conn.Close()
				}
			}
		}()
	}
	time.Sleep(*span)
	fmt.Printf("%s: %d connections in %s\n", *how, dialled.Load(), *span)
}

// hold opens calls over HTTP/2, gives each room for so many bytes of its
// answer, and lets go only after the node would have timed them out.
func hold(conn net.Conn, window uint32, calls int, path string, body []byte) {
	const data, headers, settings, windowUpdate, endStream, ack, endHeaders = 0, 1, 4, 8, 1, 1, 4
	out := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	frame := func(kind, flags byte, stream int, payload []byte) {
		out = binary.BigEndian.AppendUint32(out, uint32(len(payload))<<8|uint32(kind))
		out = append(binary.BigEndian.AppendUint32(append(out, flags), uint32(stream)), payload...)
	}
	frame(settings, 0, 0, binary.BigEndian.AppendUint32([]byte{0, 4}, window))
	frame(settings, ack, 0, nil)
	frame(windowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<30))
	kind := "application/json"
	if body[0] == 0 {
		kind = "application/connect+json"
	}
	// In HPACK: POST, http, then the authority, the path and the content type.
	head := slices.Concat([]byte{0x83, 0x86, 1, 1, 'x', 4, byte(len(path))}, []byte(path), []byte{15, 16, byte(len(kind))}, []byte(kind))
	for i := range calls {
		frame(headers, endHeaders, 2*i+1, head)
		frame(data, endStream, 2*i+1, body)
	}
	go conn.Write(out) //nolint:errcheck // if it fails, so does the read
	_ = conn.SetDeadline(time.Now().Add(29 * time.Second))
	_, _ = io.Copy(io.Discard, conn)
}

// part frames the one message that opens a stream.
func part(message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// repeat sends HTTP/1.1 requests back to back, and throws the answers away.
func repeat(conn net.Conn, requests []byte) {
	go io.Copy(io.Discard, conn) //nolint:errcheck // the write sees any error
	for err := error(nil); err == nil; {
		_, err = conn.Write(requests)
	}
}

func post(method, codec string, body []byte) []byte {
	return fmt.Appendf(nil, "POST %s%s HTTP/1.1\r\nHost: x\r\nContent-Type: application/%s\r\nContent-Length: %d\r\n\r\n%s", ledger, method, codec, len(body), body)
}

// largestEnvelope holds 64 proofs of almost 64 KiB each.
func largestEnvelope(addr string) []byte {
	var status struct {
		Chain  string
		Height uint64 `json:",string"`
	}
	answer, err := http.Post("http://"+addr+ledger+"Status", "application/json", bytes.NewReader([]byte("{}")))
	if err != nil {
		log.Fatal(err)
	}
	defer answer.Body.Close()
	if err := json.NewDecoder(answer.Body).Decode(&status); err != nil {
		log.Fatal(err)
	}
	const prove, node, witness = 10, 81, 65_000
	id, _ := hex.DecodeString(status.Chain)
	public, secret, _ := ed25519.GenerateKey(nil)
	e := binary.LittleEndian.AppendUint64(append(id, public...), status.Height+500)
	e = binary.LittleEndian.AppendUint32(append(e, make([]byte, 8)...), 64)
	proof := slices.Concat([]byte{prove}, make([]byte, node), binary.LittleEndian.AppendUint32(nil, witness), make([]byte, witness))
	e = append(e, bytes.Repeat(proof, 64)...)
	digest := sha256.Sum256(e)
	return append(e, ed25519.Sign(secret, append([]byte("kestrel envelope\x00"), digest[:]...))...)
}
