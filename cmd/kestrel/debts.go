package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

type debtsCmd struct {
	Replicas []string      `default:"127.0.0.1:7401" placeholder:"ADDR" help:"The ledger's replicas; any of them will do. By default, ${default}."`
	Chain    chain.ID      `placeholder:"ID" help:"The chain's id. With it, replicas of any other chain are refused."`
	Timeout  time.Duration `default:"30s" help:"How long to try for an answer."`
	assetFlag
	caFlag
	jsonFlag
}

func (c *debtsCmd) Run(ctx context.Context) error {
	ledger, _, err := c.dial(c.Replicas, client.WithChain(c.Chain))
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	asset, err := ledger.Denomination(ctx, cmp.Or(string(c.Asset), chain.DollarSymbol))
	if err != nil {
		return err
	}
	debts, err := ledger.DebtsOf(ctx, asset.ID)
	switch {
	case err != nil:
		return err
	case c.JSON:
		text, err := daemon.JSON.Marshal(debts)
		return cmp.Or(err, printJSON(json.RawMessage(text)))
	case debts.Count == 0 && debts.Lacking > 0:
		fmt.Printf("The escrow lacks %s, and pays nothing more until that is covered. This chain's rules keep no debts.\n", phrase.Dollars(debts.Lacking))
		return nil
	case debts.Count == 0:
		fmt.Printf("The escrow has no debts at block %d.\n", debts.Height)
	default:
		printCreditors(debts)
	}
	return printOtherDebts(ctx, ledger, asset.ID)
}

// printOtherDebts names the other assets that are short, since the alert that sends an operator here does not say which is.
func printOtherDebts(ctx context.Context, ledger *client.Client, shown chain.AssetID) error {
	listed, err := ledger.Assets(ctx)
	for _, a := range listed.GetAssets() {
		if d := a.Denomination.Chain(); d.ID != shown && a.Debts > 0 {
			fmt.Printf("The escrow of %s has debts of %s; kestrel debts --asset %[1]s lists them.\n", d.Name(), d.Format(a.Debts))
		}
	}
	return err
}

func printCreditors(debts *api.DebtsResponse) {
	fmt.Printf("At block %d the escrow owes %s in %s, and lacks %s of that.\n",
		debts.Height, debts.SumValue(), phrase.Count(int(debts.Count), "debt"), debts.LackingValue())
	for _, creditor := range debts.Creditors {
		fmt.Printf("%s  %s in %s\n", creditor.Key, debts.OwedTo(creditor), phrase.Count(int(creditor.Count), "debt"))
	}
	if debts.More {
		fmt.Println("Others are owed less.")
	}
}
