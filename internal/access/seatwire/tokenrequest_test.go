package seatwire

import (
	"net"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestATokenRequestGoesToEachOfANamesAddresses(t *testing.T) {
	needs.RealClock(t)
	var sockets []net.PacketConn
	var addresses []string
	for range 3 {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		sockets, addresses = append(sockets, socket), append(addresses, socket.LocalAddr().String())
	}
	sockets[0].Close() // The first refuses, and the second is silent.
	go func() {
		tokenRequest := make([]byte, TokenRequestSize)
		_, from, err := sockets[2].ReadFrom(tokenRequest)
		if err == nil {
			_, _ = sockets[2].WriteTo(echo(tokenRequest), from)
		}
	}()
	if _, from, answered := exchangeAmong(t.Context(), addresses, make([]byte, TokenRequestSize), patientTokenRequests); !answered || from.String() != addresses[2] {
		t.Errorf("it was answered from %v", from)
	}
}
