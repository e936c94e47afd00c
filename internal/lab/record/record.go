// Package record keeps the evidence of a run: what clients sent and got back,
// the blocks that each replica served, and notes from whoever staged the run.
// It judges nothing; that is for package check.
//
// A record is a directory with the chain's genesis and one file of events for
// each client, so that several processes can add to it without a lock. A
// submission is written down before it is sent. A client that is killed may
// therefore leave a submission without an answer, but never a move on the
// ledger without a submission.
package record

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// Users is the client name under which ordinary users' traffic is recorded.
// The time that saving takes is measured on it alone.
const Users = "users"

// Record is a record in memory. Load reads all of it, and Scan leaves its bulk on disk.
type Record struct {
	Genesis *genesis.Genesis
	Blocks  []*chain.Block // every distinct block that was served, by height
	Clients []*Client
	Note    Note // all the notes, added up

	storedBlocks []Stored[*chain.Block]

	// ReferenceBlocks is for how long the ledger promised to remember a reference, or 0 for the whole run. No file holds it.
	ReferenceBlocks uint64
}

// Client is the events of one file, each kind in the order of writing.
type Client struct {
	Name string
	// Host is where it ran. Times from different hosts are not comparable.
	Host        string
	Submissions []Submission
	Given       []Given
	Reads       []Read
	Served      []Served
	FastExits   []FastExit

	batches []*batch
}

// Submission is an envelope that a client sent, and what came back.
type Submission struct {
	Envelope []byte
	Sent     time.Time

	// The rest is zero if no answer came.
	Answered time.Time
	Replica  string       // that answered
	Attempts int          // all but the last ended without an answer
	Refusal  chain.Reason // of the envelope as a whole
	Receipts []chain.Receipt
}

// Given is a move that a seat gave in answer to a question.
type Given struct {
	Seat chain.Key  `json:"seat"`
	Move chain.Hash `json:"move"` // the SHA-256 of its encoding
}

// GivenBy is how the record names a seat's move.
func GivenBy(seat chain.Key, m chain.Move) Given {
	return Given{seat, sha256.Sum256(chain.AppendMove(nil, m))}
}

// Read is a query that a replica or a watcher answered. One of its pointers is set.
type Read struct {
	Replica string    `json:"replica"`
	Began   time.Time `json:"began"`
	Ended   time.Time `json:"ended"`
	Height  uint64    `json:"height"` // the block after which the answer claims to hold

	Head       *chain.Hash `json:"head,omitempty"`
	Account    *Account    `json:"account,omitempty"`
	Withdrawal *Withdrawal `json:"withdrawal,omitempty"`
	Watched    *Watched    `json:"watched,omitempty"`
}

// Watched is what a watcher said of a message, and then of its sender.
type Watched struct {
	Epoch     uint64 `json:"epoch"`
	Number    uint32 `json:"number"`
	Accepted  bool   `json:"accepted"`
	Rejection string `json:"rejection,omitzero"`

	Account          chain.Account `json:"account"`
	Balance          uint64        `json:"balance"` // in Kestrel, at the read's height
	ConfirmedEpoch   uint64        `json:"confirmed_epoch"`
	ConfirmedBalance uint64        `json:"confirmed_balance"`

	Alarm string `json:"alarm,omitzero"`
}

// Account is what a replica said of an account.
type Account struct {
	Key     chain.Key     `json:"key"`
	Asset   chain.AssetID `json:"asset,omitzero"`
	Balance uint64        `json:"balance"` // on the ledger
}

// Withdrawal is what a replica said of a withdrawal.
type Withdrawal struct {
	ID      chain.MoveID `json:"id"`
	Saved   uint64       `json:"saved"`   // the block that holds it, or 0
	Settled uint64       `json:"settled"` // the block that paid or rejected it, or 0
	Paid    bool         `json:"paid"`
	Sale    Sale         `json:"sale,omitzero"`
	Owed    Owed         `json:"owed,omitzero"`
}

// Owed is what a replica said of a withdrawal that is a debt.
type Owed struct {
	Payee  chain.Key `json:"payee"`
	Amount uint64    `json:"amount"`
}

// Sale is what a replica said of a withdrawal's purchase.
type Sale struct {
	Buyer   chain.Key `json:"buyer"`
	Price   uint64    `json:"price"`
	Arrived uint64    `json:"arrived"`
}

// FastExit says that a user tried to sell a withdrawal, as a wallet does.
type FastExit struct {
	ID    chain.MoveID `json:"id"`
	Asked time.Time    `json:"asked"` // when it began
	Tries int          `json:"tries"` // how often it had gathered quotes when it last sent some
	// Unsold says why it gave up, for someone who reads the record.
	Unsold string `json:"unsold,omitempty"`
}

// Served says that a replica served a block.
type Served struct {
	Replica string     `json:"replica"`
	At      time.Time  `json:"at"`
	Height  uint64     `json:"height"`
	Hash    chain.Hash `json:"hash"` // of its header
}

// EveryBlock is a height that no block is above, and that any reader of JSON keeps exact.
const EveryBlock = 1 << 53

// Note tells the checker what the ledger's API cannot.
type Note struct {
	// Honest are the honest validators, whose submissions are not recorded.
	Honest []chain.Key `json:"honest,omitempty"`
	// Providers are the honest providers, who must buy no overdraft.
	Providers []chain.Key `json:"providers,omitempty"`
	// Complete says that everyone else's submissions are.
	Complete bool `json:"complete,omitempty"`
	// FaultyGuest says that the run installs a raw guest whose calls make money.
	FaultyGuest bool `json:"faulty_guest,omitempty"`
	// Unfinished counts the observers that have yet to fetch every block that an answer names. Each adds 1 as it starts, and -1 when it has.
	Unfinished int `json:"unfinished,omitempty"`
	// Epochs says that the run lasted until this many epochs should have been
	// paid in full.
	Epochs uint64 `json:"epochs,omitempty"`
	// UpgradedThrough says that no leader of an earlier release made a block up to this one. The blocks do not show that.
	UpgradedThrough uint64 `json:"upgraded_through,omitempty"`
	// Imposed are blocks in which every honest validator was censored or held down.
	Imposed []uint64 `json:"imposed,omitempty"`
	// Faulted are blocks in which a fault was on an honest validator, or kept them all from a quorum.
	Faulted []uint64 `json:"faulted,omitempty"`
	// Hindered is when the ledger had no leader or no sound majority, or a fault starved its leader.
	Hindered []Lapse `json:"hindered,omitempty"`
	// These are what programs outside the drill were measured to take from the leader, and from the honest validators.
	StarvedLeader []Lapse `json:"starved_leader,omitempty"`
	StarvedHonest []Lapse `json:"starved_honest,omitempty"`
}

// Lapse says that so many milliseconds were lost between two times, which are counted as blocks count them.
// Those of one list are in order, and do not overlap.
type Lapse struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	Lost int64 `json:"lost"`
}

func (n *Note) add(more Note) {
	n.Honest = append(n.Honest, more.Honest...)
	n.Providers = append(n.Providers, more.Providers...)
	n.Complete = n.Complete || more.Complete
	n.FaultyGuest = n.FaultyGuest || more.FaultyGuest
	n.Unfinished += more.Unfinished
	n.Epochs = max(n.Epochs, more.Epochs)
	n.UpgradedThrough = max(n.UpgradedThrough, more.UpgradedThrough)
	n.Imposed = append(n.Imposed, more.Imposed...)
	n.Faulted = append(n.Faulted, more.Faulted...)
	n.Hindered = append(n.Hindered, more.Hindered...)
	n.StarvedLeader = append(n.StarvedLeader, more.StarvedLeader...)
	n.StarvedHonest = append(n.StarvedHonest, more.StarvedHonest...)
}

func genesisDir(dir string) string { return filepath.Join(dir, "genesis") }

// Create starts a record of g's chain in dir, or joins the one that is there.
func Create(dir string, g *genesis.Genesis) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if _, err := os.Stat(genesisDir(dir)); errors.Is(err, fs.ErrNotExist) {
		if err := placeGenesis(dir, g); err != nil {
			return err
		}
	}
	there, err := genesisdir.ReadManifest(genesisDir(dir))
	if err != nil {
		return err
	}
	if there.ID() != g.ID() {
		return fmt.Errorf("%s holds the record of another chain; name an empty directory", dir)
	}
	return nil
}

// Remove deletes the record in dir, if there is one, and nothing else.
func Remove(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if filepath.Ext(e.Name()) == eventsSuffix {
			err = errors.Join(err, os.Remove(filepath.Join(dir, e.Name())), os.RemoveAll(genesisDir(dir)))
		}
	}
	return err
}

// placeGenesis makes the genesis appear all at once, unless another process's
// copy gets there first.
func placeGenesis(dir string, g *genesis.Genesis) error {
	draft, err := os.MkdirTemp(dir, "draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := genesisdir.Write(genesisDir(draft), g); err != nil {
		return err
	}
	if err := os.Rename(genesisDir(draft), genesisDir(dir)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
