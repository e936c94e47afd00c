package daemon

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-bridge/kestrel/api"
)

func TestARequestMayHoldUnknownFieldsButNoGroups(t *testing.T) {
	_, handler := api.NewLedgerHandler(api.UnimplementedLedgerHandler{}, RPCOptions(maxBodyBytes))
	const unknown, depth = 15, 9000
	number := protowire.AppendVarint(protowire.AppendTag(nil, unknown, protowire.VarintType), 1)
	open, end := protowire.AppendTag(nil, unknown, protowire.StartGroupType), protowire.AppendTag(nil, unknown, protowire.EndGroupType)
	for want, body := range map[int][]byte{
		http.StatusNotImplemented: number,
		http.StatusBadRequest:     slices.Concat(number, bytes.Repeat(open, depth), bytes.Repeat(end, depth)),
	} {
		request, answer := httptest.NewRequest(http.MethodPost, api.LedgerSubmitProcedure, bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/proto")
		if handler.ServeHTTP(answer, request); answer.Code != want {
			t.Errorf("the answer is %d, and not %d: %s", answer.Code, want, answer.Body)
		}
	}
}

func TestNoRequestOfTheSchemaIsNested(t *testing.T) {
	protoregistry.GlobalFiles.RangeFilesByPackage("kestrel.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				fields := methods.Get(j).Input().Fields()
				for k := range fields.Len() {
					if fields.Get(k).Message() != nil {
						t.Errorf("flatCodec would refuse %s", fields.Get(k).FullName())
					}
				}
			}
		}
		return true
	})
}

func TestADaemonThatIsNotReadySaysWhyAndIsStillHealthy(t *testing.T) {
	for why, want := range map[error]int{nil: http.StatusOK, errors.New("no leader"): http.StatusServiceUnavailable} {
		mux := NewMux(nil, func() error { return why })
		ready, healthy := httptest.NewRecorder(), httptest.NewRecorder()
		mux.ServeHTTP(ready, httptest.NewRequest(http.MethodGet, "/readyz", nil))
		mux.ServeHTTP(healthy, httptest.NewRequest(http.MethodGet, "/healthz", nil))
		if ready.Code != want || healthy.Code != http.StatusOK || why != nil && ready.Body.String() != why.Error()+"\n" {
			t.Errorf("with the error %v it answers %d and %d: %s", why, ready.Code, healthy.Code, ready.Body)
		}
	}
}
