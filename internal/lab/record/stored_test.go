package record

import (
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestBatchesAndBlocksStayOnDiskUntilTheyAreRead(t *testing.T) {
	dir, due := newRecord(t), time.Unix(5, 0)
	w, err := Open(dir, Users)
	must(t, err)
	var first, second, answers wire.Writer
	appendFrame(&first, kindSent, sent(1, due, []byte{1}))
	appendFrame(&first, kindSent, sent(2, due, []byte{2}))
	appendFrame(&second, kindSent, sent(3, due, []byte{3}))
	appendFrame(&answers, kindAnswered, answered(2, &attempts{count: 1, last: "r1"}, chain.OK, []chain.Receipt{{Height: 9}}))
	w.writeBatch(kindBatchSent, 1, first)
	w.writeBatch(kindBatchSent, 3, second)
	w.writeBatch(kindBatchAnswered, 1, answers)
	w.Block(&chain.Block{Header: chain.Header{Height: 7}})
	must(t, w.Close())

	whole, err := Load(dir)
	must(t, err)
	got := whole.Clients[0].Submissions
	if len(got) != 3 || got[1].Answered.IsZero() || len(whole.AllBlocks()) != 1 || whole.Blocks[0].Height != 7 {
		t.Fatalf("it has the submissions %+v, and the blocks %+v", got, whole.Blocks)
	}
	got[1].Answered = time.Time{}
	want := []Submission{
		{Envelope: []byte{1}, Sent: due},
		{Envelope: []byte{2}, Sent: due, Replica: "r1", Attempts: 1, Receipts: []chain.Receipt{{Height: 9}}},
		{Envelope: []byte{3}, Sent: due},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}

	scanned, err := Scan(dir)
	must(t, err)
	must(t, os.Truncate(w.file.Name(), 10))
	_, blockErr := scanned.AllBlocks()[0]()
	_, batchErr := scanned.Clients[0].AllSubmissions()[1]()
	if !errors.Is(blockErr, ErrDamaged) || !errors.Is(batchErr, ErrDamaged) {
		t.Errorf("once the file is cut, reading gives %v and %v", blockErr, batchErr)
	}
}
