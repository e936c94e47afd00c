// Package uplink finds the link by which seats reach a replica, and sets up the defences that watch it for floods.
package uplink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

// Config has the settings of replica.Config that bear on the link, under the same names.
type Config struct {
	SeatListen, SeatAddress, SeatInterface string
	SeatMbit                               int
	Peers, Beacons, Without                []string

	// Defences is told of each defence that is on or off.
	Defences *defence.List
	Log      *slog.Logger
}

// NoInterface is the setting under which no interface's counter is watched.
const NoInterface = "none"

// Counter returns the counter of the interface by which seats come, or nil if none is watched.
// That is so only if seats come over loopback, which is no link, or if the operator has said so.
func (cfg Config) Counter() (received func() uint64, err error) {
	name := cfg.SeatInterface
	if name == NoInterface {
		cfg.Defences.Report(cfg.Log, defence.Counter, errors.New("seat_interface is none, so no interface is watched for floods"))
		return received, nil
	}
	if name == "" {
		name = InterfaceOf(cfg.SeatListen)
	}
	if name == seatport.AnyInterface && cfg.SeatAddress != "" {
		name = cmp.Or(holderOf(resolve(cfg.SeatAddress)), name)
	}
	if name == NoInterface {
		return received, nil
	}
	received, err = seatport.InterfaceCounter(name)
	if err != nil {
		return nil, daemon.BadKey("seat_interface", "%v, so a flood could let a lie win; name the interface by which seats reach this machine, or write %q", err, NoInterface)
	}
	cfg.Defences.Report(cfg.Log, defence.Counter, nil)
	cfg.Log.Info("watching for floods", "interface", name)
	return received, nil
}

// InterfaceOf names the interface that has the address at which the port listens. Whenever
// that is in doubt it names them all, since to watch one too many can only delay the game.
func InterfaceOf(listen string) string {
	if !CrossesALink(listen) {
		return NoInterface
	}
	return cmp.Or(holderOf(resolve(listen)), seatport.AnyInterface)
}

// CrossesALink reports whether calls to an address may come from another machine. To one that is malformed none can, and listening will say so.
func CrossesALink(listen string) bool {
	_, _, err := net.SplitHostPort(listen)
	return err == nil && !resolve(listen).IsLoopback()
}

// resolve returns one IP address of a host and port, or the zero address if it finds none soon.
func resolve(address string) netip.Addr {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	host, _, _ := net.SplitHostPort(address) // A bad address leaves no host.
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil || len(ips) == 0 {
		return netip.Addr{}
	}
	return ips[0].Unmap()
}

// holderOf names the interface that has an address, unless that is not known or is loopback.
func holderOf(ip netip.Addr) string {
	interfaces, _ := net.Interfaces() // Without the list, it is not known.
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		for _, a := range addresses {
			network, ok := a.(*net.IPNet)
			if ok && network.IP.Equal(ip.AsSlice()) && i.Flags&net.FlagLoopback == 0 {
				return i.Name
			}
		}
	}
	return ""
}

// checkLink refuses a narrow link, since every round waits while answers hold the narrowest replica's link.
func checkLink(mbit int) error {
	if mbit < seatwire.DefaultMbit {
		return fmt.Errorf("seat_mbit is %d, so liars can hold withdrawals up for longer than is promised; give it a link of %d Mbit/s", mbit, seatwire.DefaultMbit)
	}
	return nil
}

// leastFiles is what a replica has open when its ports are full, with room for its stores.
const leastFiles = 16_000

// CheckMachine looks at the defences that rest on the machine. If its seats come over loopback, it needs only someone to probe, since a proxy may bring them.
func (cfg Config) CheckMachine(constants chain.Constants) error {
	if !CrossesALink(cfg.SeatListen) {
		if slices.Contains(cfg.Without, string(defence.Probes)) {
			return nil
		}
		return cfg.checkAlone()
	}
	if err := cfg.Defences.Require(cfg.Log, defence.Timing, seatwire.CheckTiming(constants), cfg.Without); err != nil {
		return err
	}
	cfg.Defences.Report(cfg.Log, defence.BBR, seatwire.CheckBBR())
	cfg.Defences.Report(cfg.Log, defence.Buffers, seatport.CheckBuffers())
	cfg.Defences.Report(cfg.Log, defence.Link, checkLink(cmp.Or(cfg.SeatMbit, seatwire.DefaultMbit)))
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	if err == nil && files.Cur < leastFiles {
		err = fmt.Errorf("it may open only %d files, which strangers can use up; raise the limit to 65536", files.Cur)
	}
	cfg.Defences.Report(cfg.Log, defence.Files, err)
	return cfg.checkAlone()
}

func (cfg Config) checkAlone() error {
	if len(cfg.Peers) == 1 && len(cfg.Beacons) == 0 {
		alone := errors.New("a ledger of one replica has nobody to probe, so it sees no flood that its interface does not count")
		return cfg.Defences.Require(cfg.Log, defence.Probes, alone, cfg.Without)
	}
	return nil
}
