package validator

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// longInbox is a replica whose i'th message has the amount i. It gives no page
// but the first until every replica that runs has been asked for one.
type longInbox struct {
	api.UnimplementedLedgerHandler
	asked    func()
	allAsked chan struct{}
}

const longTotal, longFirst = 9*inboxPage + 7, 5

func (longInbox) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func (l longInbox) Inbox(ctx context.Context, r *api.InboxRequest) (*api.InboxResponse, error) {
	if r.First > longFirst {
		l.asked()
		select {
		case <-l.allAsked:
		case <-ctx.Done():
		}
	}
	answer := &api.InboxResponse{Total: longTotal}
	for i := r.First; i < min(r.First+r.Limit, longTotal); i++ {
		answer.Messages = append(answer.Messages, &api.Message{Amount: uint64(i)})
	}
	return answer, nil
}

func TestALongInboxComesFromEveryReplicaThatRuns(t *testing.T) {
	var unasked sync.WaitGroup
	var addrs []string
	allAsked := make(chan struct{})
	for i := range 5 {
		_, handler := api.NewLedgerHandler(longInbox{asked: sync.OnceFunc(unasked.Done), allAsked: allAsked})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = client.NewTransport().Protocols
		server.Start()
		defer server.Close()
		if addrs = append(addrs, server.URL); i%2 == 1 {
			server.Close()
		} else {
			unasked.Add(1)
		}
	}
	go func() {
		unasked.Wait()
		close(allAsked)
	}()
	c, err := client.Dial(addrs, client.InOrder())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	messages, err := replicas{c}.Inbox(ctx, 1, longFirst)
	if err != nil || len(messages) != longTotal-longFirst {
		t.Fatalf("got %d messages: %v", len(messages), err)
	}
	for i, m := range messages {
		if m.Amount != uint64(longFirst+i) {
			t.Fatalf("message %d is %d", longFirst+i, m.Amount)
		}
	}
}
