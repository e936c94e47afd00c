package main

import (
	"bytes"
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
		BlockTime int64  `json:"block_time_ns,string"`
	} `json:"constants,omitzero"`
	Refusal  string `json:"refusal,omitzero"`
	Receipts []struct {
		ID     string `json:"id"`
		Reason string `json:"reason"`
		Height uint64 `json:"height,string"`
	} `json:"receipts,omitzero"`
	Account struct {
		Index   uint32 `json:"index"`
		Balance uint64 `json:"balance,string"`
	} `json:"account,omitzero"`
	Withdrawal withdrawal `json:"withdrawal,omitzero"`

	// Only a watcher gives these.
	Epoch   uint64 `json:"epoch,string,omitzero"`
	Balance uint64 `json:"balance,string,omitzero"`
	Alarm   string `json:"alarm,omitzero"`
}

type withdrawal struct {
	Amount  uint64 `json:"amount,string"`
	Epoch   uint64 `json:"epoch,string"`
	Stage   string `json:"stage"`
	Saved   moment `json:"saved"`
	Closed  moment `json:"closed"`
	Settled moment `json:"settled"`
	Sale    struct {
		Price uint64 `json:"price,string"`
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
	http  http.Client
	began time.Time
	mu    sync.Mutex
	out   *json.Encoder
}

// call tries a method such as "Ledger/Status" once, and reports whether it was answered.
func (r *recorder) call(node, method string, about intent, request map[string]any) (answer, bool) {
	c := call{Began: time.Since(r.began), Node: node, Method: method, About: about}
	if err := r.post("http://"+node+"/kestrel.v1."+method, request, &c.Answer); err != nil {
		c.Error = err.Error()
	}
	r.write(c)
	return c.Answer, c.Error == ""
}

// write records a call that has just ended.
func (r *recorder) write(c call) {
	c.Ended = time.Since(r.began)
	r.mu.Lock()
	defer r.mu.Unlock()
	exitOn(r.out.Encode(c))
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
