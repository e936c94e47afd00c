package explorer

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/voters"
)

const (
	recentEpochs      = 6
	recentWithdrawals = 20
	recentEvents      = 30
	troubledSeats     = 6
)

// apiJSON is a message of the API, in the JSON that the API itself speaks.
type apiJSON struct{ proto.Message }

func (m apiJSON) MarshalJSON() ([]byte, error) {
	if m.Message == nil || !m.ProtoReflect().IsValid() {
		return []byte("null"), nil
	}
	return daemon.JSON.Marshal(m.Message)
}

// overview is how the bridge is. Whatever did not answer is null, since the
// health of the replicas matters most when the ledger is down.
type overview struct {
	Status   apiJSON        `json:"status"`
	Epochs   []apiJSON      `json:"epochs"` // the newest first
	Bonds    *bonds         `json:"bonds"`
	Troubled []voters.Voter `json:"troubled"` // the worst few of the seats that are not on time
	Replicas []apiJSON      `json:"replicas"`
	Watcher  apiJSON        `json:"watcher"`
}

// bonds sums up the seats. Money is in strings, which JavaScript does not round.
type bonds struct {
	Seats  int    `json:"seats"`
	OnTime int    `json:"on_time"`
	Claims uint64 `json:"claims"`
	Stake  uint64 `json:"stake,string"`
	Locked uint64 `json:"locked,string"`
}

func (e *Explorer) survey() overview {
	// A replica that is down would otherwise hold up every answer for long.
	brief, cancel := context.WithTimeout(e.ctx, patience/4)
	defer cancel()
	o := overview{Replicas: make([]apiJSON, len(e.Replicas))}
	var asking sync.WaitGroup
	for i := range o.Replicas {
		asking.Go(func() { o.Replicas[i] = orNull(e.Replicas[i].Replica(brief)) })
	}
	if e.Watcher != nil {
		asking.Go(func() { o.Watcher = orNull(e.Watcher.Status(brief)) })
	}
	if status, err := e.chainStatus(); err == nil {
		ctx, cancel := context.WithTimeout(e.ctx, patience)
		defer cancel()
		o.Status, o.Epochs = apiJSON{status}, make([]apiJSON, min(status.OpenEpoch, max(recentEpochs, status.OpenEpoch-status.ConfirmedEpoch)))
		for i := range o.Epochs {
			asking.Go(func() {
				answer, err := e.Ledger.Epoch(ctx, status.OpenEpoch-uint64(i))
				o.Epochs[i] = orNull(answer.GetEpoch(), err)
			})
		}
		if answer, err := e.Ledger.Seats(ctx); err == nil {
			list := voters.List(answer.Seats)
			troubled := voters.Troubled(list)
			o.Bonds, o.Troubled = sumSeats(answer.Seats), troubled[:min(len(troubled), troubledSeats)]
			o.Bonds.OnTime = len(list) - len(troubled)
		}
	}
	asking.Wait()
	o.Epochs = slices.DeleteFunc(o.Epochs, func(m apiJSON) bool { return m.Message == nil })
	return o
}

func orNull(m proto.Message, err error) apiJSON {
	if err != nil || !m.ProtoReflect().IsValid() {
		return apiJSON{}
	}
	return apiJSON{m}
}

func sumSeats(seats []*api.Seat) *bonds {
	b := &bonds{Seats: len(seats)}
	for _, s := range seats {
		b.Claims, b.Stake, b.Locked = b.Claims+s.Claims, b.Stake+s.Stake, b.Locked+s.Locked
	}
	return b
}

// found is the answer to a search: a move, an account, an asset, or none of those.
type found struct {
	Move    apiJSON `json:"move"`
	Verdict apiJSON `json:"verdict"` // on it, if a watcher serves the page and knows
	foundApplication

	Asset apiJSON `json:"asset"`

	Account     apiJSON        `json:"account"`
	Purses      []apiJSON      `json:"purses"`      // its key's accounts of other assets than dollars
	Voters      []voters.Voter `json:"voters"`      // its seat, if it has one that votes
	Withdrawals apiJSON        `json:"withdrawals"` // the account's last
	// Verdicts has, by id, what a watcher that serves the page knows of those that are not settled.
	Verdicts  map[string]apiJSON `json:"verdicts"`
	Feed      apiJSON            `json:"feed"`       // its last events
	FeedLacks bool               `json:"feed_lacks"` // They lack what calls did to it, which only a watcher knows.
	InKestrel apiJSON            `json:"in_kestrel"` // its balance, if a watcher serves the page

	UnsavedAt uint64 `json:"unsaved_at,omitempty,string"` // no block up to this one holds a move with that id
	Mistake   string `json:"mistake,omitempty"`           // why the query is neither an id nor an address
}

var hexadecimal = regexp.MustCompile(`^[0-9a-f]+$`)

// search looks for a move's id, an account's address or index, or an asset's symbol or id.
func (e *Explorer) search(ctx context.Context, query string) (found, error) {
	query = strings.TrimPrefix(strings.ToLower(strings.TrimSpace(query)), "0x")
	if asset := e.asset(query); asset != nil {
		return found{Asset: apiJSON{asset}}, nil
	}
	var id chain.MoveID
	if id.UnmarshalText([]byte(query)) == nil {
		return e.move(ctx, id)
	}
	// The pages write "Account 1,281".
	if index, err := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(query, "account "), ",", ""), 10, 32); err == nil {
		return e.account(ctx, func() (*api.AccountResponse, error) { return e.accountAt(ctx, chain.Account(index)) })
	}
	if hexadecimal.MatchString(query) {
		return found{Mistake: fmt.Sprintf("not the id of a move, since it has %s", phrase.Count(len(query), "digit"))}, nil
	}
	var key chain.Key
	if mistake := key.UnmarshalText([]byte(query)); mistake != nil {
		return found{Mistake: mistake.Error()}, nil
	}
	return e.account(ctx, func() (*api.AccountResponse, error) { return e.Ledger.Purses(ctx, key) })
}

// accountAt gives a dollar account with its key's other assets, as a search for its address does.
func (e *Explorer) accountAt(ctx context.Context, index chain.Account) (*api.AccountResponse, error) {
	answer, err := e.Ledger.AccountAt(ctx, index)
	if err != nil || answer.Account == nil || answer.Account.Asset.GetId() != "" {
		return answer, err
	}
	var key chain.Key
	if err := key.UnmarshalText([]byte(answer.Account.Key)); err != nil {
		return nil, err
	}
	return e.Ledger.Purses(ctx, key)
}

func (e *Explorer) move(ctx context.Context, id chain.MoveID) (found, error) {
	answer, err := e.Ledger.Move(ctx, id)
	if answer.GetMove() == nil {
		if app := e.application(ctx, id, nil); app != (foundApplication{}) {
			return found{foundApplication: app}, nil
		}
		return found{UnsavedAt: answer.GetHeight()}, err
	}
	f := found{Move: apiJSON{answer.Move}, foundApplication: e.application(ctx, id, answer.Move)}
	if m := answer.Move.Message; m != nil && e.Watcher != nil {
		// The page asks again each second, so no desk need wait for a verdict.
		brief, cancel := context.WithTimeout(ctx, patience/4)
		defer cancel()
		f.Verdict = orNull(e.Watcher.Verdict(brief, m))
	}
	return f, nil
}

// verdicts has those that the watcher can give at once. The list is a moment old, and no restore is so quick, so it asks by places.
func (e *Explorer) verdicts(ctx context.Context, list []*api.Withdrawal) map[string]apiJSON {
	brief, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	verdicts := map[string]apiJSON{}
	for _, w := range list {
		if e.Watcher != nil && w.Sale == nil && !w.Stage.Final() {
			verdicts[w.Id] = orNull(e.Watcher.Verdict(brief, w.Message.Place()))
		}
	}
	return verdicts
}

// feed has verdicts if a watcher serves the page, and can answer at once.
func (e *Explorer) feed(ctx context.Context, a *api.Account) (_ *api.FeedResponse, lacksCalls bool, _ error) {
	request := &api.FeedRequest{Key: a.Key, Asset: a.Asset.GetId(), Limit: recentEvents, NewestFirst: true}
	if e.Watcher != nil {
		brief, cancel := context.WithTimeout(ctx, patience/4)
		defer cancel()
		if answer, err := e.Watcher.Feed(brief, request); err == nil {
			return answer, false, nil
		}
	}
	answer, err := e.Ledger.Feed(ctx, request)
	return answer, answer.GetCustomGuest(), err
}

func (e *Explorer) account(ctx context.Context, read func() (*api.AccountResponse, error)) (found, error) {
	answer, err := read()
	if err != nil || answer.Account == nil {
		return found{}, err
	}
	var key chain.Key
	if err := key.UnmarshalText([]byte(answer.Account.Key)); err != nil {
		return found{}, err
	}
	list, err := e.Ledger.WithdrawalsOf(ctx, chain.Holder{Key: key, Asset: answer.Account.Asset.Chain().ID}, chain.MoveID{}, recentWithdrawals)
	if err != nil {
		return found{}, err
	}
	feed, lacks, err := e.feed(ctx, answer.Account)
	f := found{Account: apiJSON{answer.Account}, Withdrawals: apiJSON{list}, Feed: apiJSON{feed}, FeedLacks: lacks, Verdicts: e.verdicts(ctx, list.Withdrawals)}
	for _, purse := range answer.Purses {
		f.Purses = append(f.Purses, apiJSON{purse})
	}
	if seat := answer.Account.Seat; seat != nil {
		f.Voters = voters.List([]*api.Seat{seat})
	}
	if status, unknown := e.chainStatus(); unknown == nil && e.Watcher != nil {
		f.InKestrel = orNull(e.Watcher.NewestBalance(ctx, status.ChainID(), chain.Account(answer.Account.Index)))
	}
	return f, err
}
