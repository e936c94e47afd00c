package main

import (
	"context"
	"fmt"
	"net"

	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
)

type beaconCmd struct {
	Listen string `default:":7702" env:"-" placeholder:"ADDR" help:"The UDP address at which it listens."`
}

func (c *beaconCmd) Run(ctx context.Context) error {
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w; choose a free address of this machine", err)
	}
	fmt.Printf("Echoing probes at %s.\n", socket.LocalAddr())
	return echo.ServeBeacon(ctx, socket.(*net.UDPConn))
}
