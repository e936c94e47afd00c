package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// giveProbes gives the seats' port, which listens at an address, the means to measure its link.
func (r *Replica) giveProbes(cfg Config, own consensus.ID, at net.Addr) error {
	if !echo.Supported {
		if !crossesALink(cfg.SeatListen) {
			return nil
		}
		return r.defences.Require(r.log, defence.Probes, errors.New("the link can be probed only on Linux"), cfg.Without)
	}
	if cfg.SeatAddress == "" && len(cfg.Peers) > 1 && at.(*net.TCPAddr).IP.IsUnspecified() {
		r.log.Warn("seat_address is not set, so it is probed at its host in peers; if seats come by another link, a flood of that may let a lie win")
	}
	const patience = 5 * time.Second
	r.seats.Probes = echo.New(echo.Config{
		Own: int(own) - 1, Peers: cfg.Peers, Address: cmp.Or(cfg.SeatAddress, at.String()), LinkRate: r.seats.LinkRate, Defences: &r.defences, Log: r.log,
		Get: func(ctx context.Context, peer int, path string, read func(io.Reader) error) error {
			return r.member.Peers().Get(ctx, consensus.ID(peer+1), path, patience, read)
		},
	})
	return nil
}

// keepLeavingJams has a leader whose link stays jammed give the lead to a replica that may do better.
func (r *Replica) keepLeavingJams(ctx context.Context) error {
	probes := r.seats.Probes
	var f echo.Forbearance
	for probes != nil && wait.For(ctx, 100*time.Millisecond) {
		view, _ := r.member.View()
		if !view.Leading {
			f.Follow()
			continue
		}
		jammed := probes.Verdict().Jammed() || r.seats.Counts.TableFull.Load()
		if f.Spent(time.Now(), jammed, r.blockTime) && probes.AnotherIsPrompt() {
			r.member.HandOver("its seats' link is jammed")
		}
	}
	return nil
}
