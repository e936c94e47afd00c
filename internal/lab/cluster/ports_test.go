package cluster

import (
	"net"
	"testing"
)

func TestAReplicaCanAnswerTokenRequestsAtAnAddressThatWasTaken(t *testing.T) {
	var ports Ports
	defer ports.Release()
	addrs, err := ports.Take(1)
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenPacket("udp", addrs[0])
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}
