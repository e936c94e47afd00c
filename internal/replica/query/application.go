package query

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Application implements api.LedgerHandler.
func (q *Service) Application(ctx context.Context, request *api.ApplicationRequest) (*api.ApplicationResponse, error) {
	_, byNumber := request.By.(*api.ApplicationRequest_Number)
	parsed, err := parseID("id", request.GetId())
	if err != nil && !byNumber {
		return nil, err
	}
	id, answer := chain.AppID(parsed), new(api.ApplicationResponse)
	return answer, q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		if number := request.GetNumber(); number > 0 && number <= l.Applications() {
			id = l.ApplicationAt(number).ID
		}
		if app, ok := l.Application(id); ok {
			answer.Application = &api.Application{
				Id: app.ID.String(), Number: app.Number, Deployer: l.AccountAt(app.Deployer).Key.String(), Deployed: app.Height, Room: app.Room,
			}
		}
	})
}
