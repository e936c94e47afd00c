package daemon

import (
	"bytes"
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
