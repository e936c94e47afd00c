package consensus

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads lets many read barriers share one question to the leader, which is how far
// the log is committed. The questions are numbered, and a reader waits for the next
// one that has not been asked yet. Its barrier passes once that question, or any
// later one, has an answer, and the log has been applied as far as the answer says.
type reads struct {
	wanted, asked, answered, freed uint64
	// The last question went to askedOf at askedAt.
	askedOf ID
	askedAt uint64
	// index is the answer to question number held, which waits to be applied.
	// The newest of the later answers waits in latest, so that a replica that always
	// trails the leader still frees its readers.
	held, index, latest uint64
}

// readRetryTicks is how long a question may go unanswered.
const readRetryTicks = 3

// read starts a barrier, which has passed once reads.freed reaches the result.
func (c *core) read() (uint64, error) {
	if c.raft == nil {
		return 0, ErrGateShut
	}
	c.reads.wanted = c.reads.asked + 1
	return c.reads.wanted, nil
}

func (c *core) serveReads() {
	r := &c.reads
	for r.freed < r.answered && r.index <= c.done.Index {
		r.freed, r.held, r.index = r.held, r.answered, r.latest
	}
	if r.wanted <= r.answered || c.hang != nil {
		return
	}
	v := c.view()
	// A leader with no peers would answer at once, even before it has learnt
	// what earlier terms committed.
	if v.Leader == 0 || v.Leader == c.id && !v.Leading {
		return
	}
	if r.asked > r.answered && r.askedOf == v.Leader && c.now < r.askedAt+readRetryTicks {
		return
	}
	r.asked, r.askedOf, r.askedAt = r.asked+1, v.Leader, c.now
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(c.questionPrefix(), r.asked))
}

// questionPrefix keeps an answer that was meant for an earlier boot, and is
// therefore old, from being taken for the answer to a new question.
func (c *core) questionPrefix() []byte { return binary.BigEndian.AppendUint64(nil, uint64(c.nonce)) }

func (c *core) takeReadIndex(answer raft.ReadState) {
	number, ok := bytes.CutPrefix(answer.RequestCtx, c.questionPrefix())
	if !ok || len(number) != 8 {
		return
	}
	if n := binary.BigEndian.Uint64(number); n > c.reads.answered {
		c.reads.answered, c.reads.latest = n, answer.Index
	}
}
