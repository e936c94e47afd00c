package wallet

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Assets reports dollars and every listed asset, one to a line.
func (w *Wallet) Assets(ctx context.Context) error {
	answer, err := ask(ctx, w, w.Ledger.Assets)
	if err != nil {
		return err
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Symbol\tDecimals\tSupply\tIn escrow\tMinting")
	for _, a := range answer.Assets {
		d, standing := a.Denomination.Chain(), describeMinting(a)
		if a.Alarm != "" {
			standing += "; ALARM: " + a.Alarm
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", d.Name(), d.Places(), d.Format(a.Supply), d.Format(a.Escrow), standing)
	}
	_ = table.Flush() // A builder takes it.
	return w.report(answer, text.String())
}

// ShowAsset reports all that the ledger knows of the command's asset.
func (w *Wallet) ShowAsset(ctx context.Context) error {
	d := w.Asset
	a, err := askOf(ctx, w, w.Ledger.Asset, d.Name())
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Asset    %s, with %d decimals; applications know it as number %d\n", d.Name(), d.Places(), a.Number)
	if !d.IsDollars() {
		text += fmt.Sprintf("Id       %s\n", d.ID)
	}
	if a.Issuer != "" {
		text += fmt.Sprintf("Issuer   %s\n", a.Issuer)
	}
	text += fmt.Sprintf("Minting  %s\nSupply   %s, of at most %s\nEscrow   %s\n", describeMinting(a), d.Format(a.Supply), d.Format(chain.MaxSupply), d.Format(a.Escrow))
	if a.Debts > 0 {
		text += fmt.Sprintf("Debts    %s is owed, and not paid; kestrel debts --asset %s says to whom\n", d.Format(a.Debts), d.Name())
	}
	if a.Alarm != "" {
		text += fmt.Sprintf("ALARM    %s\n", a.Alarm)
	}
	return w.report(a, text)
}

func describeMinting(a *api.Asset) string {
	switch {
	case a.Issuer == "":
		return "no issuer"
	case a.Minting:
		return "allowed"
	case a.MintsFrom > 0:
		return fmt.Sprintf("allowed from block %d", a.MintsFrom)
	}
	return "stopped"
}
