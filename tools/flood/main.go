// Flood plays a stranger, with no key and no certificate, who tries to shut
// others out of a node or to use up its memory. Run it against your own nodes,
// beside tools/probe, which says whether anyone was hurt.
//
//	go -C tools build -o ../bin/ ./flood
//	bin/flood -how followers -for 30s A B C D E
package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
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
	"strings"
	"sync/atomic"
	"time"
)

const (
	ledger = "/kestrel.v1.Ledger/"
	// A node has 4,096 places for connections, and takes requests of 96 KiB.
	moreThanFit    = 4500
	largestRequest = 96 << 10
)

// Each flood uses one connection for as long as it lasts.
var floods = map[string]func(conn net.Conn){
	// Streams that ask for a block that will never come, and read their heartbeats.
	"followers": func(c net.Conn) { follow(c, `{"from":"1000000000000"}`) },
	// Streams that ask for the whole chain.
	"history": func(c net.Conn) { follow(c, `{"from":"1","game_only":true}`) },
	// Calls whose small answers are never read.
	"unread": func(c net.Conn) {
		for err := error(nil); err == nil; {
			_, err = c.Write(bytes.Repeat(post("Replica", "json", []byte("{}")), 100))
		}
	},
	// Connections that say nothing.
	"silent": func(c net.Conn) { _, _ = io.Copy(io.Discard, c) },
	// A request whose body comes a byte a second.
	"slow": func(c net.Conn) {
		_, err := fmt.Fprintf(c, "POST %sSubmit HTTP/1.1\r\nHost: x\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n", ledger, largestRequest)
		for ; err == nil; time.Sleep(time.Second) {
			_, err = c.Write([]byte{10})
		}
	},
	// The largest envelopes, well signed by a key that has no account.
	"bulk": func(c net.Conn) { repeat(c, bulk) },
	// The dearest queries.
	"queries": func(c net.Conn) {
		repeat(c, slices.Concat(post("Game", "json", []byte(`{}`)), post("Seats", "json", []byte(`{}`))))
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
	how := flag.String("how", "", "followers, history, unread, silent, slow, bulk, queries or explorer")
	conns := flag.Int("conns", moreThanFit, "connections to each node")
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
				if conn, err := dial(addr); err == nil {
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

// dial takes a host:port, with https:// before it for a node that speaks TLS.
func dial(addr string) (net.Conn, error) {
	addr, secure := strings.CutPrefix(addr, "https://")
	conn, err := net.Dial("tcp", addr)
	if err == nil && secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return conn, err
}

// follow reads a stream of blocks for half a minute.
func follow(conn net.Conn, request string) {
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := conn.Write(post("Follow", "connect+json", framed)); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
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

// largestEnvelope holds 3 proofs of 32,000 bytes each.
func largestEnvelope(addr string) []byte {
	var status struct {
		Chain  string
		Height uint64 `json:",string"`
	}
	web := http.Client{Transport: &http.Transport{Dial: func(string, string) (net.Conn, error) { return dial(addr) }}}
	answer, err := web.Post("http://node"+ledger+"Status", "application/json", bytes.NewReader([]byte("{}")))
	if err != nil {
		log.Fatal(err)
	}
	defer answer.Body.Close()
	if err := json.NewDecoder(answer.Body).Decode(&status); err != nil {
		log.Fatal(err)
	}
	const prove, node, witness = 10, 81, 32_000
	id, _ := hex.DecodeString(status.Chain)
	public, secret, _ := ed25519.GenerateKey(nil)
	e := binary.LittleEndian.AppendUint64(append(id, public...), status.Height+500)
	e = binary.LittleEndian.AppendUint32(append(e, make([]byte, 16)...), 3)
	proof := slices.Concat([]byte{prove}, make([]byte, node), binary.LittleEndian.AppendUint32(nil, witness), make([]byte, witness))
	e = append(e, bytes.Repeat(proof, 3)...)
	digest := sha256.Sum256(e)
	return append(e, ed25519.Sign(secret, append([]byte("kestrel envelope\x00"), digest[:]...))...)
}
