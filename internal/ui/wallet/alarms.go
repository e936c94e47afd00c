package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

const trialLine = "Trial    this chain is a trial; use it only for play money"

// RefuseDuringAlarm fails while the ledger, a watcher or a provider has an alarm. It also fails if none vouches, unless
// the guest is a trusted one and no watcher is named. With DespiteAlarm it only tells of that.
// While one vouches, another that does not only gets a note, so no single watcher can stop all deposits by silence.
func (w *Wallet) RefuseDuringAlarm(ctx context.Context, providers ...*client.Watcher) error {
	status, err := w.status(ctx)
	if err != nil {
		return err
	}
	asset, err := w.listed(ctx)
	if err != nil {
		return err
	}
	alarms := w.alarmsOf(ctx, status, asset, providers)
	if status.TrustedGuest && len(w.Watchers) == 0 {
		alarms.Unknown = false // Providers may be named only for their quotes.
	}
	if err := alarms.Err(); err != nil && !w.DespiteAlarm {
		if errors.Is(err, client.ErrAlarmUnknown) {
			err = fmt.Errorf("%w\nName one that does with --watchers, or to take the risk, pass --despite-alarm", err)
		}
		return fmt.Errorf("nothing was deposited, since the money could be lost while %w", err)
	}
	w.noteAlarms(alarms)
	return nil
}

// NoteAlarms tells of every alarm that stands, and of a chain that is a trial. It fails if the ledger does not answer, but asks the others all the same.
func (w *Wallet) NoteAlarms(ctx context.Context, providers ...*client.Watcher) error {
	status, err := w.status(ctx)
	w.noteAlarms(w.alarms(ctx, status, providers))
	if status.GetTrial() {
		w.note("%s", trialLine)
	}
	return err
}

// NoteRaised tells only of the alarms that are raised, for a command that has waited since it called NoteAlarms.
func (w *Wallet) NoteRaised(ctx context.Context, providers ...*client.Watcher) {
	status, _ := ask(ctx, w, w.Ledger.Status) // The others are asked all the same.
	w.noteAlarms(client.Alarms{Raised: w.alarms(ctx, status, providers).Raised})
}

func (w *Wallet) alarms(ctx context.Context, status *api.StatusResponse, providers []*client.Watcher) client.Alarms {
	return w.alarmsOf(ctx, status, nil, providers)
}

func (w *Wallet) alarmsOf(ctx context.Context, status *api.StatusResponse, asset *api.Asset, providers []*client.Watcher) client.Alarms {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	return client.GatherAlarmsOf(ctx, status, asset, slices.Concat(w.Watchers, providers)...)
}

func (w *Wallet) noteAlarms(alarms client.Alarms) {
	if text := describeAlarms(alarms); text != "" {
		w.note("%s", strings.TrimSuffix(text, "\n"))
	}
}

func describeAlarms(alarms client.Alarms) string {
	var text strings.Builder
	for _, a := range alarms.Raised {
		fmt.Fprintf(&text, "ALARM    %s says: %s\n", a.Source, a.Text)
	}
	if len(alarms.Raised) > 0 {
		text.WriteString("         Do not deposit. Money in Kestrel may not be paid out.\n")
	}
	for _, a := range alarms.Threats {
		fmt.Fprintf(&text, "Warning  %s says: %s\n", a.Source, a.Text)
	}
	for _, a := range alarms.Unheard {
		fmt.Fprintf(&text, "Unheard  %s does not vouch for the chain: %s\n", a.Source, a.Text)
	}
	if alarms.Unknown && len(alarms.Raised) == 0 {
		text.WriteString("         Whether an alarm stands is not known. Do not deposit until a watcher vouches.\n")
	}
	return text.String()
}
