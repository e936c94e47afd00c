package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

var paymentKinds = map[archive.PaymentKind]string{archive.Paid: "payment", archive.PaidOut: "payout", archive.Sold: "sale"}

// Payments implements api.LedgerHandler.
func (r *Replica) Payments(ctx context.Context, request *api.PaymentsRequest) (*api.PaymentsResponse, error) {
	key, keyErr := parseKey(request.Key)
	from, err := placeAfter(request.After)
	if err := cmp.Or(keyErr, err); err != nil {
		return nil, err
	}
	answer := new(api.PaymentsResponse)
	var account ledger.Account
	var known bool
	err = r.read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		account, known = l.Account(key)
	})
	if err != nil || !known {
		return answer, err
	}
	answer.Floor = r.state.listedFrom()
	if request.After == "" {
		from.Height = answer.Floor
	} else if max(from.Height, 1) < answer.Floor {
		return nil, archive.Pruned{Floor: answer.Floor}
	}
	limit := int(min(cmp.Or(request.Limit, maxListed), maxListed))
	list, err := r.state.archive.Payments(key, account.Index, from, answer.Height, limit+1)
	if err != nil {
		return nil, err
	}
	answer.More = len(list) > limit
	for _, p := range list[:min(len(list), limit)] {
		at, err := r.state.archive.Time(p.Height)
		if err != nil {
			return nil, err
		}
		answer.Payments = append(answer.Payments, &api.Payment{
			Cursor: cursorOf(p.Place), Kind: paymentKinds[p.Kind], Amount: p.Amount, Move: p.Move.ID.String(), Sender: p.Move.Sender.String(),
			Paid: &api.Moment{Height: p.Height, Time: timestamppb.New(at)},
		})
	}
	return answer, nil
}

func cursorOf(p archive.Place) string { return fmt.Sprintf("%d-%d", p.Height, p.Index) }

// placeAfter is where a list goes on after a cursor.
func placeAfter(cursor string) (p archive.Place, err error) {
	if cursor == "" {
		return p, nil
	}
	if _, err := fmt.Sscanf(cursor, "%d-%d", &p.Height, &p.Index); err != nil || cursorOf(p) != cursor || p.Index >= 1<<32 {
		return p, connect.NewError(connect.CodeInvalidArgument, errors.New("after must be the cursor of a payment"))
	}
	p.Index++
	return p, nil
}
