package replica

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

// describeRefund adds to a deposit's description what had become of it by some block.
func (r *Replica) describeRefund(head uint64, deposit archive.Move, described *api.Move) error {
	refund, err := r.applied.Archive.Refund(deposit)
	described.Refundable = refund.Refundable
	if err != nil || refund.Height == 0 || refund.Height > head {
		return err
	}
	at, err := r.applied.Archive.Time(refund.Height)
	described.Refund = api.NewRefund(refund.Status, &api.Moment{Height: refund.Height, Time: timestamppb.New(at)})
	return err
}
