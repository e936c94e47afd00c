package explorer

import (
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// WalletConfig is the part of a daemon's settings that concerns the wallet page,
// and all of it is published. The page signs in the browser and calls these daemons
// itself, so the daemon that serves it sees neither keys nor moves. Its sources are
// in sdk/wallet, and web/wallet.js is built from them.
type WalletConfig struct {
	// These turn on the wallet page, with which a user needs neither Go nor a terminal. On a devnet with blocks of 250 ms, a fast
	// withdrawal took 464 to 747 ms from the button to "paid". They are empty by default because a daemon's own list of replicas may
	// name private addresses. Set the first two to serve the page, the watchers for balances and verdicts, and the providers for fast
	// withdrawals; kestrel init does so. An open page costs its replica five or six queries a block. See journal/wallet-page.md.
	WalletChain     string   `toml:"wallet_chain,omitempty" json:"chain" placeholder:"ID" help:"The id of the only chain for which the wallet page signs."`
	WalletReplicas  []string `toml:"wallet_replicas,omitempty" json:"replicas" placeholder:"URL" help:"Where the wallet page finds the replicas. Without them there is no wallet."`
	WalletWatchers  []string `toml:"wallet_watchers,omitempty" json:"watchers" placeholder:"URL" help:"The watchers that the wallet page asks for balances and verdicts."`
	WalletProviders []string `toml:"wallet_providers,omitempty" json:"providers" placeholder:"URL" help:"The providers that the wallet page asks for quotes."`

	// WalletFaucet gives a new key its first money from the page. The gain was not measured. It is empty by default because the secret
	// is published, so anyone can take all that it holds. Set it only for play money, as kestrel devnet does. See
	// journal/wallet-page.md.
	WalletFaucet string `toml:"wallet_faucet,omitempty" json:"faucet" placeholder:"HEX" help:"For play money only: a secret key that the wallet page gives to everyone."`
}

// CheckWallet reports a setting that is wrong.
func (c WalletConfig) CheckWallet() error {
	if err := new(chain.ID).UnmarshalText([]byte(c.WalletChain)); err != nil && len(c.WalletReplicas) > 0 {
		return daemon.BadKey("wallet_chain", "%v; give the id that kestrel status shows", err)
	}
	for key, urls := range map[string][]string{
		"wallet_replicas": c.WalletReplicas, "wallet_watchers": c.WalletWatchers, "wallet_providers": c.WalletProviders,
	} {
		for _, url := range urls {
			if _, err := daemon.Origin(url); err != nil {
				return daemon.BadKey(key, "%v", err)
			}
			if err := client.RefusePlainText(url); err != nil {
				return daemon.BadKey(key, "%v", err)
			}
		}
	}
	return nil
}

// policy lets a page ask the watchers and the providers, which both pages do for alarms. It may call some others too, and no other site.
func (c WalletConfig) policy(others ...string) string {
	return strings.Join(slices.Concat([]string{policy}, others, c.WalletWatchers, c.WalletProviders), " ")
}
