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

// ErrAlarmUnknown says that watchers were asked, and that none could tell whether an alarm stands.
var ErrAlarmUnknown = errors.New("no watcher can say whether an alarm stands")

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
	// Unheard has the watchers that gave no answer, are behind or cut off from the ledger, or are checking past epochs, and why. They may have an alarm too.
	Unheard []Alarm `json:"unheard"`
	// Unknown says that watchers were asked, and that all are unheard.
	Unknown bool `json:"unknown,omitempty"`
}

// GatherAlarms takes the ledger's alarm from its status, which may be nil, and asks
// all the watchers for theirs at once. Providers and validators answer as watchers do, so
// dial them with DialWatcher too. The ledger cannot tell that a lie has won; only they can.
func GatherAlarms(ctx context.Context, status *api.StatusResponse, watchers ...*Watcher) Alarms {
	ctx, cancel := context.WithTimeout(ctx, alarmPatience)
	defer cancel()
	answers, failures := make([]*api.WatcherStatus, len(watchers)), make([]error, len(watchers))
	var asking sync.WaitGroup
	for i, w := range watchers {
		asking.Go(func() { answers[i], failures[i] = w.Status(ctx) })
	}
	asking.Wait()

	all := Alarms{Raised: []Alarm{}, Threats: []Alarm{}, Unheard: []Alarm{}}
	if text := status.GetAlarm(); text != "" {
		all.Raised = append(all.Raised, Alarm{"the ledger", text})
	}
	for i, w := range watchers {
		switch s := answers[i]; {
		case failures[i] != nil:
			all.Unheard = append(all.Unheard, Alarm{w.Addr(), failures[i].Error()})
		case s.Alarm != "":
			all.Raised = append(all.Raised, Alarm{w.Addr(), s.Alarm})
		case !s.Ready:
			all.Unheard = append(all.Unheard, Alarm{w.Addr(), "it is not ready: " + s.Why})
		case s.Checking:
			all.Unheard = append(all.Unheard, Alarm{w.Addr(), fmt.Sprintf("it is still checking the epochs up to %d", cmp.Or(s.TrustedEpoch, s.ConfirmedEpoch))})
		}
		if s := answers[i]; s.GetAlarm() == "" && !s.GetAgrees() && s.GetFalseClaims() > 0 {
			text := fmt.Sprintf("a false claim about epoch %d is ahead, and can win in %d ticks unless an honest validator answers it", s.Epoch, s.TicksLeft)
			all.Threats = append(all.Threats, Alarm{w.Addr(), text})
		}
	}
	all.Unknown = len(watchers) > 0 && len(all.Unheard) == len(watchers)
	return all
}

// Err is an ErrAlarm that names each alarm that is raised, or else ErrAlarmUnknown if no watcher was heard. Deposit only if it is nil.
func (a Alarms) Err() error {
	cause, list, line := ErrAlarm, a.Raised, "\n  %s says: %s"
	if len(a.Raised) == 0 {
		if !a.Unknown {
			return nil
		}
		cause, list, line = ErrAlarmUnknown, a.Unheard, "\n  %s: %s"
	}
	var each strings.Builder
	for _, alarm := range list {
		fmt.Fprintf(&each, line, alarm.Source, alarm.Text)
	}
	return fmt.Errorf("%w:%s", cause, &each)
}
