package client

import (
	"context"
	"crypto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Deploy sends an application's image, as `kestrel app build` writes it, with room for so many cells of storage.
// It is Send for a chain.Deploy, so a second call deploys a second application. To call it, send a chain.Call with that App.
func (c *Client) Deploy(ctx context.Context, signer crypto.Signer, image []byte, cells uint64) (chain.AppID, error) {
	receipt, err := c.Send(ctx, signer, chain.Deploy{Image: string(image), Room: chain.Room{Cells: cells}})
	if err != nil {
		return chain.AppID{}, err
	}
	return chain.AppID(receipt.ID), nil
}

// Application reads what the ledger knows of an application. The answer's Application is nil if there is none.
func (c *Client) Application(ctx context.Context, id chain.AppID) (*api.ApplicationResponse, error) {
	return query(ctx, c, api.LedgerClient.Application, &api.ApplicationRequest{By: &api.ApplicationRequest_Id{Id: id.String()}})
}

// ApplicationAt is Application for the one with a number. They count from 1.
func (c *Client) ApplicationAt(ctx context.Context, number uint32) (*api.ApplicationResponse, error) {
	return query(ctx, c, api.LedgerClient.Application, &api.ApplicationRequest{By: &api.ApplicationRequest_Number{Number: number}})
}

// RoomPrice is what a move's cells cost as of a status. It is 0 if the move buys none, or more than are left.
func RoomPrice(move chain.Move, status *api.StatusResponse) uint64 {
	sold, cells := min(status.CellsSold, abi.HeapCells), chain.CellsOf(move)
	if cells > abi.HeapCells-sold {
		return 0
	}
	return chain.CellPrice(sold, cells)
}

// LimitRoomFee gives a move that buys cells, and names no Room.MaxFee, a quarter more than their
// present price, which may rise while it waits. It returns any other move as it is.
func LimitRoomFee(move chain.Move, status *api.StatusResponse) chain.Move {
	room, price := chain.RoomOf(move), RoomPrice(move, status)
	if room.MaxFee == 0 {
		room.MaxFee = price + price/4
	}
	return chain.WithRoom(move, room)
}
