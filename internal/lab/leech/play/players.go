package main

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/leech"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// players connects a crowd to the leader's port. Any replica's would do, since every round waits for the link that is held longest.
type players struct {
	began time.Time

	mu          sync.Mutex
	crowd       *leech.Crowd
	conns       [liars][leech.Lines]*seatwire.Conn
	bytes, lost int
}

func (p *players) send(seat, line int, m seatwire.Message) {
	if conn := p.conns[seat][line]; conn != nil {
		_ = conn.SetWriteDeadline(time.Now().Add(5 * time.Second))
		if conn.Send(m) != nil {
			conn.Close()
		}
	}
}

// step keeps below a gigabit.
func (p *players) step(ctx context.Context) {
	for range time.Tick(20 * time.Millisecond) {
		if ctx.Err() != nil {
			return
		}
		p.mu.Lock()
		p.bytes += p.crowd.Step(time.Since(p.began), 2_200_000)
		p.mu.Unlock()
	}
}

func (p *players) connect(ctx context.Context, g *genesis.Genesis, address string, seat int, secret ed25519.PrivateKey) {
	caller := seatwire.NewCaller(secret, g.ID(), g.Authority)
	for wait.For(ctx, 1100*time.Millisecond) {
		p.mu.Lock()
		line := 0
		for line < leech.Lines && p.conns[seat][line] != nil {
			line++
		}
		p.mu.Unlock()
		if line == leech.Lines {
			continue
		}
		if conn, err := caller.Call(ctx, address, seatwire.Play); err == nil {
			p.mu.Lock()
			p.conns[seat][line] = conn
			p.mu.Unlock()
			go p.listen(conn, seat, line)
		}
	}
}

func (p *players) listen(conn *seatwire.Conn, seat, line int) {
	for {
		m, err := conn.Receive(0)
		if ask, ok := m.(seatwire.Ask); ok || err != nil {
			p.mu.Lock()
			switch {
			case err != nil:
				p.conns[seat][line], p.lost = nil, p.lost+1
				if p.crowd != nil {
					p.crowd.Lost(seat, line)
				}
			case p.crowd != nil:
				p.crowd.Asked(seat, line, ask)
			}
			p.mu.Unlock()
		}
		if err != nil {
			conn.Close()
			return
		}
	}
}
