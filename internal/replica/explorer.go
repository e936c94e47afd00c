package replica

import (
	"context"
	"net/http"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
)

// mountExplorer serves the explorer, as one more client of this replica's API.
// A replica knows its peers only by their peer addresses, so it is there that
// the explorer asks how they are.
func (r *Replica) mountExplorer(ctx context.Context, mux *http.ServeMux, wallet explorer.WalletConfig) error {
	self, err := client.Dial([]string{daemon.SelfAddr}, client.WithHTTPClient(r.public.Self()))
	if err != nil {
		return err
	}
	o := explorer.Options{Ledger: self, Wallet: wallet}
	for id := consensus.ID(1); int(id) <= r.replicas; id++ {
		peer := self
		if id != r.member.ID() {
			peer, err = client.Dial([]string{id.URL()}, client.WithHTTPClient(r.member.Onlooker()))
			if err != nil {
				return err
			}
		}
		o.Replicas = append(o.Replicas, peer)
	}
	explorer.New(ctx, o).Mount(mux)
	return nil
}
