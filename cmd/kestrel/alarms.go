package main

import (
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// alarmFlags are for the commands that heed alarms.
type alarmFlags struct {
	Providers []string `placeholder:"ADDR" help:"Providers to ask for their alarms, besides the ledger and the watchers."`
}

// providers dials them as the watchers that they also are.
func (f alarmFlags) providers(caFile string, w *wallet.Wallet) ([]*client.Watcher, error) {
	trust, err := client.WithCAFile(caFile)
	if err != nil {
		return nil, err
	}
	return dialEach(f.Providers, client.DialWatcher, trust, client.WithChainOf(w.Ledger)), nil
}
