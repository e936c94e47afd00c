package seatport

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// New connections wait in a queue of the kernel's, which drops those that do not fit. Strangers can fill
// that with a fifth of a gigabit, which is no jam, and a validator that has restarted then cannot get in.
//
// So the address from which a seat was last admitted has a lobby: a listener on the same port, with a
// queue of its own. Whoever cannot finish a handshake from that address cannot get into it. The lobbies and
// the common listener take turns to have a knock judged.

const (
	// lobbyQueue is how many connections may wait in a lobby.
	lobbyQueue = 128
	// An address of more than mostSharing seats needs a longer queue than that, and has the common one.
	mostSharing = 8
	// mostLobbies is as many as the kernel's program for sorting connections has room for.
	mostLobbies = 400
)

// callers remembers the addresses from which each seat was admitted. It is safe for concurrent use.
type callers struct {
	mu   sync.Mutex
	last map[chain.Key]caller // It is by the seat's owner.
}

// caller is the last playing key with which a seat was admitted, and where that first and last came from.
type caller struct {
	playing     chain.Key
	first, last netip.Addr
}

// home is where the holder of a playing key is expected. A thief with the key before it will have
// called last, to keep the owner's validator from its lobby, and is unlikely to have called first.
func (c caller) home(playing chain.Key) netip.Addr {
	if playing != c.playing {
		return c.first
	}
	return c.last
}

func (c *callers) note(seat seatwire.Seat, from net.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tcp, ok := from.(*net.TCPAddr); ok {
		before, address := c.last[seat.Owner], tcp.AddrPort().Addr().Unmap()
		if before.playing != seat.Playing {
			before.first = address
		}
		c.last[seat.Owner] = caller{seat.Playing, before.first, address}
	}
}

// addresses forgets all but some seats, and lists the addresses that should have a lobby.
func (c *callers) addresses(seats []seatwire.Seat) []netip.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, sharing := map[chain.Key]caller{}, map[netip.Addr]int{}
	for _, s := range seats {
		if known, ok := c.last[s.Owner]; ok {
			last[s.Owner] = known
			sharing[known.home(s.Playing)]++
		}
	}
	c.last = last
	maps.DeleteFunc(sharing, func(_ netip.Addr, seats int) bool { return seats > mostSharing })
	return slices.Collect(maps.Keys(sharing))
}

// assign returns the address that each lobby is to serve, or the zero address if none. An address
// keeps its lobby, or liars could keep handing the honest seat one that they had just filled.
func assign(before, wanted []netip.Addr) []netip.Addr {
	now := slices.Clone(before)
	for i, address := range now {
		if !slices.Contains(wanted, address) {
			now[i] = netip.Addr{}
		}
	}
	for _, address := range wanted {
		switch free := slices.Index(now, netip.Addr{}); {
		case slices.Contains(now, address):
		case free >= 0:
			now[free] = address
		case len(now) < mostLobbies:
			now = append(now, address)
		}
	}
	return now
}

// keepLobbies follows the seats' addresses until ctx ends. The kernel knows a lobby
// by its place in the order of their opening, so none is closed until then.
func (p *Port) keepLobbies(ctx context.Context, common net.Listener) {
	var accepting sync.WaitGroup
	defer accepting.Wait()
	var served []netip.Addr
	for opened, warned := 0, false; wait.For(ctx, p.timing.Redial); {
		next := assign(served, p.callers.addresses(p.told.Load().Seats))
		if slices.Equal(next, served) {
			continue
		}
		var err error
		for opened < len(next) && err == nil {
			var lobby net.Listener
			lobby, err = openLobby(common)
			if err == nil {
				opened++
				context.AfterFunc(ctx, func() { lobby.Close() })
				accepting.Go(func() { p.accept(ctx, lobby) })
			}
		}
		if err == nil {
			err = steer(common, next)
		}
		if err == nil {
			served = next
		} else if !warned && ctx.Err() == nil {
			warned = true
			p.Log.Warn("a flood of calls may keep seats from connecting", "error", err)
		}
	}
}
