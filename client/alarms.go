package client

import (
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
	// Unheard has the watchers that gave no answer, and why. They may have an alarm too.
	Unheard []Alarm `json:"unheard"`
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
		case !s.Agrees && s.FalseClaims > 0:
			text := fmt.Sprintf("a false claim about epoch %d is ahead, and can win in %d ticks unless an honest validator answers it", s.Epoch, s.TicksLeft)
			all.Threats = append(all.Threats, Alarm{w.Addr(), text})
		}
	}
	return all
}

// Err is nil unless an alarm is raised. It is then an ErrAlarm that names each.
func (a Alarms) Err() error {
	if len(a.Raised) == 0 {
		return nil
	}
	var each strings.Builder
	for _, alarm := range a.Raised {
		fmt.Fprintf(&each, "\n  %s says: %s", alarm.Source, alarm.Text)
	}
	return fmt.Errorf("%w:%s", ErrAlarm, &each)
}
