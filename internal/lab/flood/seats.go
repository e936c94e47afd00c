package flood

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// What seats do on their playing connections.

// call connects with the line's seat. Whatever comes of it, the replica has had to judge an initiation.
func (l *line) call(ctx context.Context, purpose seatwire.Purpose) (*seatwire.Conn, error) {
	if l.caller == nil {
		l.caller = seatwire.NewCaller(l.seat.secret, l.id, l.Genesis.Authority)
	}
	l.caller.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return l.dial(ctx) }
	l.counts.calls.Add(1)
	conn, err := l.caller.Call(ctx, l.addr(), purpose)
	if err == nil {
		l.counts.answered.Add(1)
	}
	return conn, err
}

// conduct is how a seat treats a replica.
type conduct struct {
	backs  func(view) []chain.Node
	wavers bool          // It backs afresh after every head.
	tardy  time.Duration // It backs so long after each block, and not before.
	// answer deals with one question, which came at a time. If it is nil, the seat gives no answer at all.
	answer func(conn *seatwire.Conn, q seatwire.Question, asked time.Time) error
}

// play keeps a playing connection until the replica resets it.
func (l *line) play(ctx context.Context, c conduct) error {
	conn, err := l.call(ctx, seatwire.Play)
	if err != nil {
		return err
	}
	type asked struct {
		seatwire.Question
		at time.Time
	}
	var head wait.Latest[seatwire.Head]
	questions := make(chan asked, 2*seatwire.MaxAsked)
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	tasks.Go(func() error { return l.keepBacking(ctx, conn, c, &head) })
	tasks.Go(func() error {
		for q := range questions {
			if c.answer == nil {
				continue
			}
			if err := c.answer(conn, q.Question, q.at); err != nil {
				return err
			}
			l.counts.replies.Add(1)
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(questions)
		for {
			m, err := conn.Receive(0)
			switch m := m.(type) {
			case seatwire.Head:
				head.Set(m)
			case seatwire.Ask:
				l.counts.questions.Add(int64(len(m.Questions)))
				for _, q := range m.Questions {
					questions <- asked{q, time.Now()}
				}
			default:
				return err
			}
		}
	})
	return tasks.Wait()
}

// keepBacking backs afresh after each block, so as to be asked something in every round.
//
// A seat has one turn, which one that also plays lies must leave to those. So it backs only
// while the game stands still, and only from the middle of a round until shortly before the next.
func (l *line) keepBacking(ctx context.Context, conn *seatwire.Conn, c conduct, head *wait.Latest[seatwire.Head]) error {
	lying := l.seat.index < l.Lying
	if lying {
		c.tardy, c.wavers = l.blockTime()/2, false
	}
	for backed := uint64(0); ; {
		h, next := head.Get()
		v, _ := l.view.Get()
		if s := h.Standing; s.Stage == chain.Disputing && (h.Height > backed || c.wavers) && (!lying || v.still) {
			backed = h.Height
			wait.For(ctx, c.tardy)
			l.counts.backings.Add(1)
			err := conn.Send(seatwire.Backing{Epoch: s.Closed.Epoch, Start: s.State, Inbox: s.Closed.Root, Nodes: c.backs(v)})
			if c.tardy > 0 {
				wait.For(ctx, l.blockTime()/10)
				err = errors.Join(err, conn.Send(seatwire.Backing{}))
			}
			if err != nil {
				return err
			}
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// claimsAndDue backs the largest moves that are due, and new claims for the rest, since those always are.
func (l *line) claimsAndDue(v view) []chain.Node {
	nodes := slices.Clone(v.largest[:min(len(v.largest), seatwire.MaxNodes/2)])
	for len(nodes) < seatwire.MaxNodes {
		nodes = append(nodes, l.root(v, randomSpan()))
	}
	return nodes
}

func (l *line) root(v view, span chain.Span) chain.Node {
	return seatwire.BackClaim(v.standing, l.Genesis.Constants.TraceBits, span).Nodes[0]
}

// falseAnswer is as long as may be, and is found out only by the replica's last check.
func (l *line) falseAnswer(q seatwire.Question) seatwire.Answer {
	if q.ForPart() {
		return append([]byte{1}, noise()[:q.MaxSize()-1]...)
	}
	return chain.AppendMove(nil, l.falseMove(q.Move))
}

func (l *line) answerFalsely(conn *seatwire.Conn, q seatwire.Question, _ time.Time) error {
	return conn.Send(l.falseAnswer(q))
}

// sendGarbageFrames gives false answers, or sends what nobody asked for as fast as it is
// taken: the smallest frames, the largest, or bytes that are no frames.
func (l *line) sendGarbageFrames(ctx context.Context) error {
	sort := (l.number + l.earlier) % 4
	if sort == 0 {
		return l.play(ctx, conduct{backs: l.claimsAndDue, answer: l.answerFalsely})
	}
	conn, err := l.call(ctx, []seatwire.Purpose{seatwire.Play, seatwire.Fetch}[rand.N(2)])
	for err == nil {
		frames := noise()[:1<<20]
		switch sort {
		case 1:
			frames = nil
			for range 4096 {
				frames = conn.Cipher.Seal(frames, seatwire.Answer{})
			}
		case 2:
			frames = conn.Cipher.Seal(nil, seatwire.Answer(frames))
		}
		_, err = conn.Write(frames)
	}
	return err
}

// giveCopies backs the truth, and answers truly.
func (l *line) giveCopies(ctx context.Context) error {
	return l.play(ctx, conduct{
		wavers: true, // The truth may become known between two blocks.
		backs:  func(v view) []chain.Node { return v.roots[:min(len(v.roots), seatwire.MaxNodes)] },
		answer: func(conn *seatwire.Conn, q seatwire.Question, asked time.Time) error {
			brief, cancel := context.WithDeadline(ctx, asked.Add(l.blockTime()/2))
			defer cancel()
			_ = l.view.Await(brief, func(v view) bool { return v.answers[q.Move] != nil }) // Otherwise it passes.
			v, _ := l.view.Get()
			move := v.answers[q.Move]
			if move == nil {
				return conn.Send(seatwire.Answer{})
			}
			if l.Record != nil {
				l.Record.Answer(chain.KeyOf(l.seat.secret), move)
			}
			return conn.Send(seatwire.Answer(chain.AppendMove(nil, move)))
		},
	})
}

// withhold has itself asked, and then never answers, or passes as late as it may. Seats differ in how late in the round they back.
func (l *line) withhold(ctx context.Context) error {
	c := conduct{backs: l.claimsAndDue, tardy: l.blockTime() * time.Duration(l.number/2%4) / 5}
	if l.number%2 == 1 {
		c.answer = func(conn *seatwire.Conn, _ seatwire.Question, asked time.Time) error {
			wait.For(ctx, time.Until(asked.Add(l.blockTime()*3/2)))
			return conn.Send(seatwire.Answer{})
		}
	}
	return l.play(ctx, c)
}

// dribbleAnswers gives every sweep one more byte to read.
func (l *line) dribbleAnswers(ctx context.Context) error {
	return l.play(ctx, conduct{backs: l.claimsAndDue, answer: func(conn *seatwire.Conn, q seatwire.Question, _ time.Time) error {
		return conn.SendBy(l.falseAnswer(q), func(frames []byte) error { return l.crumble(ctx, conn, frames, 1) })
	}})
}

// crumble sends each byte in a packet of its own, so many in each sweep.
func (l *line) crumble(ctx context.Context, conn net.Conn, data []byte, perSweep int) (err error) {
	for i := 0; i < len(data) && err == nil; i++ {
		if i%perSweep == 0 && !wait.For(ctx, seatwire.TimingOf(l.blockTime()).Sweep) {
			return ctx.Err()
		}
		_, err = conn.Write(data[i : i+1])
	}
	return err
}

// supplyFalseParts answers falsely, or stops a byte short of that.
func (l *line) supplyFalseParts(ctx context.Context) error {
	c := conduct{backs: l.claimsAndDue, answer: l.answerFalsely}
	if l.number%2 == 1 {
		c.answer = func(conn *seatwire.Conn, q seatwire.Question, _ time.Time) error {
			err := conn.SendBy(l.falseAnswer(q), func(frames []byte) error {
				_, err := conn.Write(frames[:len(frames)-1])
				return err
			})
			wait.For(ctx, 3*l.blockTime())
			return errors.Join(err, errors.New("it has stalled for long enough"))
		}
	}
	return l.play(ctx, c)
}

// burnSweeps has the loop do the most for the fewest bytes. A turn that begins by itself costs a pass over the whole
// game, so the seats back at moments spread over the round. Then they have the judge run, or send a packet for each byte.
func (l *line) burnSweeps(ctx context.Context) error {
	c := conduct{backs: l.claimsAndDue, answer: l.answerFalsely, tardy: 1 + rand.N(l.blockTime()*3/4)}
	switch l.number % 3 {
	case 1:
		c.tardy, c.wavers = 0, true
	case 2:
		c.answer = func(conn *seatwire.Conn, q seatwire.Question, _ time.Time) error {
			return conn.SendBy(l.falseAnswer(q), func(frames []byte) error { return l.crumble(ctx, conn, frames, 50) })
		}
	}
	return l.play(ctx, c)
}

// leech has every seat back the same few of the largest moves. A copy is not checked, and earns credit. So each waits until someone
// else is likely to have answered, and then sends bytes of the greatest length. The seats that hold lies do better; see attack.Attacker.Leech.
func (l *line) leech(ctx context.Context) error {
	const few = 1 + 4 + 16 // Three round trips ask for so many proofs.
	return l.play(ctx, conduct{
		backs: func(v view) []chain.Node {
			if len(v.largest) == 0 {
				return l.claimsAndDue(v)
			}
			return v.largest[:min(len(v.largest), few)]
		},
		answer: func(conn *seatwire.Conn, q seatwire.Question, asked time.Time) error {
			wait.For(ctx, time.Until(asked.Add(l.blockTime()*time.Duration(1+l.number%8)/40)))
			return conn.Send(seatwire.Answer(noise()[:q.MaxSize()]))
		},
	})
}

// hoardQuestions has itself asked all that it can be, and reads nothing.
func (l *line) hoardQuestions(ctx context.Context) error {
	conn, err := l.call(ctx, seatwire.Play)
	if v, _ := l.view.Get(); err == nil && l.seat.index >= l.Lying {
		l.counts.backings.Add(1)
		err = conn.Send(seatwire.Backing{Epoch: v.standing.Closed.Epoch, Start: v.standing.State, Inbox: v.standing.Closed.Root, Nodes: l.claimsAndDue(v)})
	}
	if err == nil {
		wait.For(ctx, rand.N(5*l.blockTime()))
	}
	return err
}
