package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// ErrAlarm says that money which is deposited now may be lost.
var ErrAlarm = errors.New("an alarm stands")

// ErrAlarmUnknown says that a watcher's word is needed, and that none vouches for the chain.
var ErrAlarmUnknown = errors.New("no watcher vouches for the chain")

// alarmPatience is how long a watcher has to say whether it has an alarm.
const alarmPatience = 4 * time.Second

// Alarm is what one node says is wrong. Its text is one plain line.
type Alarm struct {
	Source string `json:"source"` // "the ledger", or a watcher's address
	Text   string `json:"text"`
}

// Alarms is all that the ledger and some watchers say is wrong with a chain.
type Alarms struct {
	Raised []Alarm `json:"raised"`
	// Threats has the watchers that see a false claim ahead of the true one. That is no alarm
	// yet: it is usual early in a dispute, and any seat could otherwise stop all deposits.
	Threats []Alarm `json:"threats"`
	// Unheard has the watchers that have no alarm and yet do not vouch, or that gave no answer, and why.
	Unheard []Alarm `json:"unheard"`
	// Unknown says that no watcher vouches or has an alarm, though some were asked or the guest is not a trusted one.
	Unknown bool `json:"unknown,omitempty"`
}

// GatherAlarms takes the ledger's alarm from its status, which may be nil, and asks
// all the watchers for theirs at once. Providers answer as watchers do, so dial them with DialWatcher too.
// The ledger cannot tell that a lie has won, or that a guest has lost money; only they can.
func GatherAlarms(ctx context.Context, status *api.StatusResponse, watchers ...*Watcher) Alarms {
	return GatherAlarmsOf(ctx, status, nil, watchers...)
}

// GatherAlarmsOf is GatherAlarms before a deposit of any asset, which Client.Asset has just given. It adds the alarms that concern only that.
func GatherAlarmsOf(ctx context.Context, status *api.StatusResponse, asset *api.Asset, watchers ...*Watcher) Alarms {
	ctx, cancel := context.WithTimeout(ctx, alarmPatience)
	defer cancel()
	answers, failures := make([]*api.WatcherStatus, len(watchers)), make([]error, len(watchers))
	var asking sync.WaitGroup
	for i, w := range watchers {
		asking.Go(func() { answers[i], failures[i] = w.Status(ctx) })
	}
	asking.Wait()

	all := Alarms{Raised: []Alarm{}, Threats: []Alarm{}, Unheard: []Alarm{}}
	if text := cmp.Or(status.GetAlarm(), asset.GetAlarm()); text != "" {
		all.Raised = append(all.Raised, Alarm{"the ledger", text})
	}
	for i, w := range watchers {
		switch s := answers[i]; {
		case failures[i] != nil:
			all.Unheard = append(all.Unheard, Alarm{w.Addr(), failures[i].Error()})
		case s.Alarm != "":
			all.Raised = append(all.Raised, Alarm{w.Addr(), s.Alarm})
		case s.AssetAlarms[asset.GetNumber()] != "":
			all.Raised = append(all.Raised, Alarm{w.Addr(), s.AssetAlarms[asset.GetNumber()]})
		case !s.Vouches && (!s.VouchesForKept || !status.GetTrustedGuest()):
			all.Unheard = append(all.Unheard, Alarm{w.Addr(), cmp.Or(s.Doubt, s.Why, "it gives no reason, so it may need an upgrade")})
		}
		if s := answers[i]; s.GetAlarm() == "" && !s.GetAgrees() && s.GetFalseClaims() > 0 {
			text := fmt.Sprintf("a false claim about epoch %d is ahead, and can win in %d ticks unless an honest validator answers it", s.Epoch, s.TicksLeft)
			all.Threats = append(all.Threats, Alarm{w.Addr(), text})
		}
	}
	all.Unknown = (len(watchers) > 0 || !status.GetTrustedGuest()) && len(all.Unheard) == len(watchers)
	return all
}

// Err is an ErrAlarm that names each alarm that is raised, or else ErrAlarmUnknown if Unknown is set. Deposit only if it is nil.
func (a Alarms) Err() error {
	cause, list, line := ErrAlarm, a.Raised, "\n  %s says: %s"
	if len(a.Raised) == 0 {
		if !a.Unknown {
			return nil
		}
		if len(a.Unheard) == 0 {
			return fmt.Errorf("%w: none is named, and its guest is not one that is trusted with the money", ErrAlarmUnknown)
		}
		cause, list, line = ErrAlarmUnknown, a.Unheard, "\n  %s: %s"
	}
	var each strings.Builder
	for _, alarm := range list {
		fmt.Fprintf(&each, line, alarm.Source, alarm.Text)
	}
	return fmt.Errorf("%w:%s", cause, &each)
}
