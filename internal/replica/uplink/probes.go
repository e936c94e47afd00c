package uplink

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

// GiveProbes gives the seats' port, which listens at an address, the means to measure its link.
func (cfg Config) GiveProbes(seats *seatport.Port, at net.Addr, own peerport.ID, peers func() peerport.Peers) error {
	if !echo.Supported {
		if !CrossesALink(cfg.SeatListen) {
			return nil
		}
		return cfg.Defences.Require(cfg.Log, defence.Probes, errors.New("the link can be probed only on Linux"), cfg.Without)
	}
	if cfg.SeatAddress == "" && len(cfg.Peers) > 1 && at.(*net.TCPAddr).IP.IsUnspecified() {
		cfg.Log.Warn("seat_address is not set, so it is probed at its host in peers; if seats come by another link, a flood of that may let a lie win")
	}
	const patience = 5 * time.Second
	seats.Probes = echo.New(echo.Config{
		Own: int(own) - 1, Peers: cfg.Peers, Address: cmp.Or(cfg.SeatAddress, at.String()), LinkRate: seats.LinkRate, Defences: cfg.Defences, Log: cfg.Log,
		Beacons: cfg.Beacons, WithoutUplink: slices.Contains(cfg.Without, string(defence.Uplink)),
		Exit: func() echo.Exit { return exitAfterCalls(cfg, seats.Probes.ReachedAt()) },
		Get: func(ctx context.Context, peer int, path string, read func(io.Reader) error) error {
			return peers().Get(ctx, peerport.ID(peer+1), path, patience, read)
		},
	})
	return nil
}

// exitOf finds the interface that has the address at which seats reach the replica. One without
// multicast is passed over, since it may be a dummy that only holds the address and sends nothing.
//
// Behind a NAT no interface has that address. The operator may then have named one. If he has not, a beacon's echoes must come
// by the one that leads to the Internet, as seats do. That guess is not made for peers, whose probes a beacon must then back.
func exitOf(cfg Config) echo.Exit {
	for _, address := range []string{cfg.SeatListen, cfg.SeatAddress} {
		ip := resolve(address)
		holder, err := net.InterfaceByName(holderOf(ip))
		if err == nil && holder.Flags&net.FlagMulticast != 0 {
			return echo.Exit{Interface: holder.Index, From: ip}
		}
	}
	name := cfg.SeatInterface
	if (name == "" || name == NoInterface) && len(cfg.Beacons) > 0 {
		name = holderOf(outwardAddress())
	}
	named, err := net.InterfaceByName(name)
	if err != nil {
		return echo.Exit{}
	}
	return echo.Exit{Interface: named.Index}
}

// exitAfterCalls is exitOf, and says so if that has only the default route to go by, and a seat has come in at an address of another
// interface. The seat may be honest, and the guess wrong. Or it may be a liar's, who wants the probes to go that way. Only the operator can tell.
func exitAfterCalls(cfg Config, reachedAt []netip.Addr) echo.Exit {
	exit := exitOf(cfg)
	guessed := !exit.From.IsValid() && len(cfg.Beacons) > 0 && (cfg.SeatInterface == "" || cfg.SeatInterface == NoInterface)
	exit.Disputed = guessed && slices.ContainsFunc(reachedAt, func(own netip.Addr) bool {
		holder, err := net.InterfaceByName(holderOf(own))
		return err == nil && holder.Flags&net.FlagMulticast != 0 && holder.Index != exit.Interface
	})
	return exit
}

// outwardAddress is the one from which this machine would call the Internet, or zero if it has no route there. Nothing is sent.
func outwardAddress() netip.Addr {
	for _, nowhere := range []string{"203.0.113.1:9", "[2001:db8::1]:9"} { // These are kept for examples, so only a default route leads to them.
		socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(nowhere)))
		if err == nil {
			_ = socket.Close() // It has sent nothing.
			return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
		}
	}
	return netip.Addr{}
}
