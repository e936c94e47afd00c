package daemontest

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

// Stranger calls a port from a machine.
type Stranger struct{ Env env.Env }

// Samples gives a value, as JSON has it, for any field of a request that has one of these
// names. Under the name of a request's type it may give other Samples, for that type alone.
type Samples map[string]any

// CallEveryProcedure makes so many calls to each procedure of the API and to each of
// the pages, as a stranger. It finds the procedures in the schema, so that a new one
// is not forgotten. The calls stay open until they are answered, or the test ends.
func (s Stranger) CallEveryProcedure(t testing.TB, addr string, calls int, samples Samples, pages ...string) {
	ctx, cancel := context.WithCancel(t.Context())
	web := &http.Client{Transport: &http.Transport{DialContext: s.Env.Dial, DisableKeepAlives: true}}
	var open sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		open.Wait()
	})
	call := func(method, path, codec string, body []byte) {
		for range calls {
			open.Go(func() {
				request, _ := http.NewRequestWithContext(ctx, method, "http://"+addr+path, bytes.NewReader(body)) // the URL is good
				request.Header.Set("Content-Type", codec)
				answer, err := web.Do(request)
				if err != nil {
					return
				}
				defer answer.Body.Close()
				text, _ := io.ReadAll(io.LimitReader(answer.Body, 64<<20))
				if bytes.Contains(text, []byte("invalid_argument")) {
					t.Errorf("%s needs better samples: %s", path, text)
				}
			})
		}
	}
	for _, page := range pages {
		call(http.MethodGet, page, "", nil)
	}
	for _, m := range Procedures(t) {
		path, body := "/"+string(m.Parent().FullName())+"/"+string(m.Name()), samples.request(m.Input())
		if m.IsStreamingServer() || m.IsStreamingClient() {
			call(http.MethodPost, path, "application/connect+json", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...))
		} else {
			call(http.MethodPost, path, "application/json", body)
		}
	}
}

// Procedures lists all that the API has.
func Procedures(t testing.TB) (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("kestrel.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				all = append(all, file.Services().Get(i).Methods().Get(j))
			}
		}
		return true
	})
	if len(all) == 0 {
		t.Fatal("the schema has no procedures")
	}
	return all
}

func (s Samples) request(message protoreflect.MessageDescriptor) []byte {
	if own, ok := s[string(message.Name())].(Samples); ok {
		s = own
	}
	fields := Samples{}
	for name, value := range s {
		if message.Fields().ByName(protoreflect.Name(name)) != nil {
			fields[name] = value
		}
	}
	body, _ := json.Marshal(fields) // samples are plain values
	return body
}

// ExpectNoneStuck fails if the port at addr has calls that wait inside their turns.
// A busy machine can make any turn overrun, but not for the whole of a second.
func (s Stranger) ExpectNoneStuck(t testing.TB, addr string) {
	t.Helper()
	for stuck, polls := 0, 0; polls < 20; polls++ {
		time.Sleep(100 * time.Millisecond)
		stuck++
		if strings.Contains(s.Get(t, addr, "/metrics"), "\nkestrel_public_stuck_calls 0\n") {
			stuck = 0
		}
		if stuck == 10 {
			t.Fatal("a handler waits inside its turn, and should use daemon.Aside")
		}
	}
}

// Get returns a page, and fails if it is not served within half a minute.
func (s Stranger) Get(t testing.TB, addr, path string) string {
	t.Helper()
	web := &http.Client{Transport: &http.Transport{DialContext: s.Env.Dial, DisableKeepAlives: true}, Timeout: 30 * time.Second}
	answer, err := web.Get("http://" + addr + path)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK {
		t.Fatalf("%s is answered %s: %s, %v", path, answer.Status, text, err)
	}
	return string(text)
}
