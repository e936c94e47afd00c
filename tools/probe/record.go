package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// A call is one line of the record. Its times are from the probe's monotonic clock.
type call struct {
	Began, Ended time.Duration
	Clock        time.Time `json:",omitzero"` // Only the first line has this, which is when the record began.
	Node, Method string
	About        intent `json:",omitzero"`
	Error        string `json:",omitzero"`
	Answer       answer `json:",omitzero"`
}

// An intent is what the probe knew of a call before it made it.
type intent struct {
	User   int    `json:",omitzero"` // counting from 1
	Number int    `json:",omitzero"` // of the user's withdrawals, counting from 1
	Amount uint64 `json:",omitzero"`
	Refuse string `json:",omitzero"` // the reason for which the move must be refused
	ID     string `json:",omitzero"` // by the probe's own hashing
	Price  uint64 `json:",omitzero"` // of the quote that some copy carries
	Again  bool   `json:",omitzero"` // the order is known to be saved
	Owner  bool   `json:",omitzero"` // the call is about the bond that is unbonding
}

// An answer holds the fields that are judged, of every kind of response.
type answer struct {
	Height    uint64 `json:"height,string,omitzero"`
	Head      string `json:"head,omitzero"`
	Chain     string `json:"chain,omitzero"`
	Bound     uint64 `json:"dispute_bound,string,omitzero"`
	Confirmed uint64 `json:"confirmed_epoch,string,omitzero"`
	Constants struct {
		Window    uint64 `json:"window,string"`
		Bond      uint64 `json:"bond,string"`
		Lifetime  uint64 `json:"move_lifetime,string"`
		Fee       uint64 `json:"move_fee,string"`
		Unbond    uint64 `json:"unbond_blocks,string"`
		BlockTime int64  `json:"block_time_ns,string"`

		// The wait that is allowed follows from these.
		BlockMoves   uint64 `json:"block_moves,string"`
		LaneMoves    uint64 `json:"lane_moves,string"`
		LaneBytes    uint64 `json:"lane_bytes,string"`
		EpochBlocks  uint64 `json:"epoch_blocks,string"`
		TraceBits    uint64 `json:"trace_bits"`
		SplitLevels  uint64 `json:"split_levels"`
		Seats        uint64 `json:"seats,string"`
		ClaimQuota   uint64 `json:"claim_quota,string"`
		TicksPerMove uint64 `json:"ticks_per_move,string"`
		Censorship   uint64 `json:"censorship_budget,string"`
		Absence      uint64 `json:"absence_budget,string"`
	} `json:"constants,omitzero"`
	Refusal  string `json:"refusal,omitzero"`
	Receipts []struct {
		ID     string `json:"id"`
		Reason string `json:"reason"`
		Height uint64 `json:"height,string"`
	} `json:"receipts,omitzero"`
	Account struct {
		Index     uint32 `json:"index"`
		Balance   uint64 `json:"balance,string"`
		Unbonding uint64 `json:"unbonding,string"`
	} `json:"account,omitzero"`
	Withdrawal withdrawal `json:"withdrawal,omitzero"`
	Move       savedMove  `json:"move,omitzero"`
	Pruned     bool       `json:",omitzero"` // The probe sets this, on the error that says so.
	Quote      quote      `json:"quote,omitzero"`

	// Only a feed has these.
	Events []event `json:"events,omitzero"`
	Cursor string  `json:"cursor,omitzero"`
	More   bool    `json:"more,omitzero"`

	// Only a watcher gives these.
	Epoch       uint64 `json:"epoch,string,omitzero"`
	Balance     uint64 `json:"balance,string,omitzero"`
	Alarm       string `json:"alarm,omitzero"`
	Accepted    bool   `json:"accepted,omitzero"`
	Unconfirmed struct {
		Balance uint64 `json:"balance,string"`
		Height  uint64 `json:"height,string"`
	} `json:"unconfirmed,omitzero"`
}

type quote struct {
	Provider  string `json:"provider"`
	Seller    uint32 `json:"seller"`
	Price     uint64 `json:"price,string"`
	Height    uint64 `json:"height,string"`
	Block     string `json:"block"`
	Expiry    uint64 `json:"expiry,string"`
	Cover     uint64 `json:"cover,string"`
	Floor     uint64 `json:"floor,string"`
	Signature []byte `json:"signature"`
}

type event struct {
	Cursor   string `json:"cursor"`
	At       moment `json:"at"`
	Received uint64 `json:"received,string"`
	Sent     uint64 `json:"sent,string"`
}

type savedMove struct {
	Message map[string]any `json:"message"`
}

type withdrawal struct {
	Amount  uint64 `json:"amount,string"`
	Epoch   uint64 `json:"epoch,string"`
	Stage   string `json:"stage"`
	Saved   moment `json:"saved"`
	Closed  moment `json:"closed"`
	Settled moment `json:"settled"`
	Sale    struct {
		Price   uint64 `json:"price,string"`
		Arrived uint64 `json:"arrived,string"`
	} `json:"sale,omitzero"`
}

type moment struct {
	Height uint64 `json:"height,string"`
}

// verdict is the reason that a submission was given, and the block that holds it, if any.
func (a answer) verdict() (reason string, height uint64) {
	if len(a.Receipts) == 0 {
		return a.Refusal, 0
	}
	return a.Receipts[0].Reason, a.Receipts[0].Height
}

// A recorder makes calls, and writes each down.
type recorder struct {
	http   http.Client
	scheme string
	began  time.Time
	mu     sync.Mutex
	out    *json.Encoder
	lines  int
}

func newRecorder(out io.Writer, ca string) (*recorder, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	r := &recorder{http: http.Client{Transport: transport, Timeout: 10 * time.Second}, scheme: "http://", began: time.Now(), out: json.NewEncoder(out)}
	if ca == "" {
		return r, nil
	}
	certificates, err := os.ReadFile(ca)
	if err != nil {
		return nil, err
	}
	r.scheme, transport.TLSClientConfig = "https://", &tls.Config{RootCAs: x509.NewCertPool()}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no certificate", ca)
	}
	return r, nil
}

// call tries a method such as "Ledger/Status" once, and reports whether it was answered.
func (r *recorder) call(node, method string, about intent, request map[string]any) (answer, bool) {
	c := call{Began: time.Since(r.began), Node: node, Method: method, About: about}
	if err := r.post(r.scheme+node+"/kestrel.v1."+method, request, &c.Answer); err != nil {
		c.Error = err.Error()
		c.Answer.Pruned = strings.Contains(c.Error, `"out_of_range"`)
	}
	c.Ended = time.Since(r.began)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lines == 0 {
		c.Clock = r.began
	}
	r.lines++
	exitOn(r.out.Encode(c))
	return c.Answer, c.Error == ""
}

func (r *recorder) post(url string, request map[string]any, into *answer) error {
	body := []byte("{}")
	if request != nil {
		body, _ = json.Marshal(request) // strings, bytes and numbers only
	}
	response, err := r.http.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%d %s", response.StatusCode, strings.TrimSpace(string(body)))
	}
	return json.Unmarshal(body, into)
}

func readRecord(path string) ([]call, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var calls []call
	for d := json.NewDecoder(f); d.More(); {
		var c call
		if err := d.Decode(&c); err != nil {
			return nil, fmt.Errorf("%s, call %d: %w", path, len(calls)+1, err)
		}
		calls = append(calls, c)
	}
	return calls, nil
}

// An outage is a time in which the ledger had no leader, or the leader was starved or its link
// jammed. Whoever caused the faults must say when, and may not let two outages overlap.
type outage struct{ from, until time.Time }

func readOutages(path string) ([]outage, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var outages []outage
	for line := range strings.Lines(string(text)) {
		var from, until int64
		if _, err := fmt.Sscan(line, &from, &until); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(outages)+1, err)
		}
		outages = append(outages, outage{time.Unix(from, 0), time.Unix(until, 0)})
	}
	return outages, nil
}
