package replica

import (
	"context"
	"net"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
)

// newMesh makes the replica's links. They do nothing before the member has opened and runs.
func (r *Replica) newMesh(cfg Config, credentials place.Credentials) *links.Mesh {
	return links.New(links.Config{
		Chain: r.chain, Credentials: credentials, ReadPart: r.ReadPart, Log: r.log,
		// A narrow link is shared equally among the peers and the seats.
		Rate:   min(links.MaxRate, int(cfg.linkRate())/r.replicas),
		Dial:   func(ctx context.Context, peer uint8) (net.Conn, error) { return r.member.DialLink(ctx, peer) },
		Roster: func() place.Roster { return r.member.Roster() },
		Learn:  func(c place.Certificate) { r.member.Learn(c) },
	})
}
