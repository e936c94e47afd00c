package main

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"
)

// The frames of the seats' port that the probe uses, and what it must know of them.
const (
	frameStatus   = 1
	frameReceipts = 5
	frameJoin     = 6
	frameOffer    = 8

	doorOffset = 300    // from a replica's public port, by default
	nameSize   = 1 + 81 // a move's kind and its node
	leadingAt  = 64     // in a status, after the chain and four numbers
)

var errFollower = errors.New("the replica does not lead")

var reasonNames = map[byte]string{0: "ok", 5: "expired", 16: "late", 21: "busy"}

func defaultDoors(replicas []string) (doors []string) {
	for _, addr := range replicas {
		host, port, _ := net.SplitHostPort(addr)
		number, _ := strconv.Atoi(port)
		doors = append(doors, net.JoinHostPort(host, strconv.Itoa(number+doorOffset)))
	}
	return doors
}

// offer names a move at a seats' port, and records the leader's reason as the
// refusal of a submission. It reports false if that replica does not lead.
func (r *recorder) offer(door string, about intent, seat ed25519.PrivateKey, move []byte) bool {
	c := call{Began: time.Since(r.began), Node: door, Method: "Door/Offer", About: about}
	var err error
	if c.Answer.Refusal, err = offer(door, seat, move[:nameSize]); errors.Is(err, errFollower) {
		return false
	} else if err != nil {
		c.Error = err.Error()
	}
	r.write(c)
	return err == nil
}

func offer(door string, seat ed25519.PrivateKey, name []byte) (reason string, err error) {
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), seat.Public(), seat)
	if err != nil {
		return "", err
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * time.Second}, "tcp", door, &tls.Config{
		NextProtos:         []string{"kestrel-door/1"},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: seat}},
		InsecureSkipVerify: true, // the probe has no genesis, and trusts the addresses that it was given
	})
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second)) // if that fails, so does the read
	status, err := awaitFrame(conn, frameStatus)
	if err != nil || len(status) <= leadingAt || status[leadingAt] == 0 {
		return "", cmp.Or(err, errFollower)
	}
	heightsFromNow := append(make([]byte, 8), 1)
	oneName := append(binary.LittleEndian.AppendUint32(nil, 1), name...)
	if _, err := conn.Write(slices.Concat(frame(frameJoin, heightsFromNow), frame(frameOffer, oneName))); err != nil {
		return "", err
	}
	receipts, err := awaitFrame(conn, frameReceipts)
	if err != nil {
		return "", err
	}
	number := receipts[len(receipts)-1]
	if reason, ok := reasonNames[number]; ok {
		return reason, nil
	}
	return fmt.Sprint("reason ", number), nil
}

func frame(kind byte, fields []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(fields))), fields...)
}

// awaitFrame skips frames of other kinds, and returns the fields of the first of this one.
func awaitFrame(conn io.Reader, kind byte) ([]byte, error) {
	for {
		var header [5]byte
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return nil, err
		}
		fields, err := io.ReadAll(io.LimitReader(conn, int64(binary.LittleEndian.Uint32(header[1:]))))
		if err != nil || header[0] == kind && len(fields) > 0 {
			return fields, err
		}
	}
}
