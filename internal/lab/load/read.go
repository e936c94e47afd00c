package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	readPause   = 200 * time.Millisecond // at least, between rounds of reads on one replica
	readTimeout = 5 * time.Second
	oldReads    = 4       // in each round
	maxOld      = 1 << 16 // withdrawals that are remembered for them
)

// reader asks each replica about whatever changed last, which is where a
// stale answer would show, and about withdrawals of any age, which is where a
// damaged disk would.
type reader struct {
	writer  *record.Writer
	cluster *client.Client
	every   time.Duration

	latest atomic.Pointer[subject]
	firsts map[page]subject // the first withdrawal of each unpaid page

	mu     sync.Mutex
	height uint64         // the highest in any answer
	old    []chain.MoveID // an even sample of all the withdrawals seen
	seen   int
}

func newReader(w *record.Writer, cluster *client.Client, every time.Duration) *reader {
	return &reader{writer: w, cluster: cluster, every: every, firsts: map[page]subject{}}
}

// saw raises the highest block that an answer has shown, and returns it.
func (r *reader) saw(height uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.height = max(r.height, height)
	return r.height
}

func (r *reader) remember(id chain.MoveID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen++; len(r.old) < maxOld {
		r.old = append(r.old, id)
	} else if i := rand.IntN(r.seen); i < maxOld {
		r.old[i] = id
	}
}

func (r *reader) askOld(ctx context.Context, c *client.Client, s subject) (record.Read, error) {
	r.mu.Lock()
	if len(r.old) > 0 {
		s.id = r.old[rand.IntN(len(r.old))]
	}
	r.mu.Unlock()
	return askWithdrawal(ctx, c, s)
}

// subject is a withdrawal to ask about, and its recipient.
type subject struct {
	id chain.MoveID
	to chain.Holder
}

// follow picks a withdrawal that the block saved or settled.
func (r *reader) follow(b *chain.Block, id chain.ID) {
	number := b.Outcome.FirstWithdrawal
	for _, e := range b.Entries {
		w, ok := e.Move.(chain.Withdraw)
		if !ok {
			continue
		}
		r.remember(e.ID(id))
		if opensPage := number%abi.PageRecords == 0; opensPage || number == b.Outcome.FirstWithdrawal {
			s := subject{e.ID(id), chain.Recipient(w)}
			r.latest.Store(&s)
			if opensPage {
				r.firsts[page{b.Outcome.Epoch, number / abi.PageRecords}] = s
			}
		}
		number++
	}
	for _, e := range b.Entries {
		if m, ok := e.Move.(chain.PayPage); ok {
			r.latest.Store(new(r.firsts[page{m.Epoch, m.Number}]))
			delete(r.firsts, page{m.Epoch, m.Number})
		}
	}
}

type question func(context.Context, *client.Client, subject) (record.Read, error)

// run reads from one replica until ctx ends. Each read has a client of its
// own, since one that had seen a newer block would hide a stale answer.
func (r *reader) run(ctx context.Context, replica int) {
	round := append([]question{askHead, askAccount, askWithdrawal}, slices.Repeat([]question{r.askOld}, oldReads)...)
	for ; ctx.Err() == nil; wait.For(ctx, r.every) {
		for _, ask := range round {
			var s subject
			if latest := r.latest.Load(); latest != nil {
				s = *latest
			}
			c, began := r.cluster.Pin(replica), time.Now()
			askCtx, cancel := context.WithTimeout(ctx, readTimeout)
			read, err := ask(askCtx, c, s)
			cancel()
			if err == nil {
				read.Replica, read.Began, read.Ended = c.Addr(), began, time.Now()
				r.writer.Read(read)
				r.saw(read.Height)
			}
		}
	}
}

func askHead(ctx context.Context, c *client.Client, _ subject) (record.Read, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return record.Read{}, err
	}
	read := record.Read{Height: status.Height, Head: new(chain.Hash)}
	return read, read.Head.UnmarshalText([]byte(status.Head))
}

func askAccount(ctx context.Context, c *client.Client, s subject) (record.Read, error) {
	answer, err := c.Purse(ctx, s.to.Key, s.to.Asset)
	if err != nil {
		return record.Read{}, err
	}
	return record.Read{Height: answer.Height, Account: &record.Account{Key: s.to.Key, Asset: s.to.Asset, Balance: answer.Account.Value().Units}}, nil
}

func askWithdrawal(ctx context.Context, c *client.Client, s subject) (record.Read, error) {
	answer, err := c.Withdrawal(ctx, s.id)
	if err != nil {
		return record.Read{}, err
	}
	w := answer.Withdrawal
	said := &record.Withdrawal{
		ID: s.id, Saved: w.GetSaved().GetHeight(), Settled: w.GetSettled().GetHeight(), Paid: w.GetStage() == api.Stage_STAGE_PAID,
	}
	if sale := w.GetSale(); sale != nil {
		said.Sale = record.Sale{Price: sale.Price, Arrived: sale.Arrived}
		_ = said.Sale.Buyer.UnmarshalText([]byte(sale.Buyer)) // if it is no address, the checker finds the wrong buyer
	}
	if owed := w.GetOwed(); owed != nil {
		said.Owed.Amount = owed.Value().Units
		_ = said.Owed.Payee.UnmarshalText([]byte(owed.To)) // likewise
	}
	return record.Read{Height: answer.Height, Withdrawal: said}, nil
}
