package main

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// This file works out what a chain of testdata/puppet.c must do, from the signed moves and docs/applications.md. It runs no guest.

// What a row of a call's data has the puppet do.
const (
	puppetTake = iota
	puppetPay
	puppetStore
	puppetEmit
	puppetReject
	puppetFault
	puppetLoop
	puppetSprawl
)

// puppetWords is how many words of its storage a puppet's calls use.
const puppetWords = 16

type puppet struct {
	holds   uint64
	storage [puppetWords]uint64
}

// puppetAnswer is what Kestrel says of a move.
type puppetAnswer struct {
	status uint32
	result string
	events [][]uint64
}

// emission is an event as an application's feed lists it.
type emission struct {
	height, caller uint64
	words          []uint64
}

type puppetModel struct {
	indexes  map[chain.Key]uint64
	opened   uint64 // how many accounts there are
	balances map[uint64]uint64
	puppets  map[chain.AppID]puppet
	answers  map[chain.MoveID]puppetAnswer
	changes  map[uint64]map[uint64]int64 // what each block did to each balance, by account and height
	emitted  map[chain.AppID][]emission
}

func (m *puppetModel) apply(id chain.ID, b *chain.Block) {
	before := maps.Clone(m.balances)
	for _, e := range b.Entries {
		answer, from := puppetAnswer{status: abi.Accepted}, m.indexes[e.Sender]
		to, amount := chain.Money(e.Move)
		switch move := e.Move.(type) {
		case chain.Pay:
			if _, known := m.indexes[to]; !known {
				m.indexes[to] = m.opened
				m.opened++
			}
		case chain.Deposit:
			m.balances[m.indexes[to]] += amount
		case chain.Transfer, chain.Withdraw:
			if m.balances[from] < amount {
				answer.status = abi.Overdraft
			} else if m.balances[from] -= amount; move.Kind() == chain.KindTransfer {
				m.balances[m.indexes[to]] += amount
			}
		case chain.Call:
			answer = m.call(from, b.Height, move)
			for _, words := range answer.events {
				m.emitted[move.App] = append(m.emitted[move.App], emission{b.Height, from, words})
			}
		}
		m.answers[e.ID(id)] = answer
	}
	for account, balance := range m.balances {
		if m.changes[account] == nil {
			m.changes[account] = map[uint64]int64{}
		}
		if balance != before[account] {
			m.changes[account][b.Height] = int64(balance - before[account])
		}
	}
}

func (m *puppetModel) call(from, height uint64, call chain.Call) puppetAnswer {
	p, balances, limit := m.puppets[call.App], maps.Clone(m.balances), call.Limit
	var statuses uint64
	var events [][]uint64
	for row := range slices.Chunk([]byte(call.Data), 24) {
		a, b := binary.LittleEndian.Uint64(row[8:]), binary.LittleEndian.Uint64(row[16:])
		switch op := row[0]; {
		case op == puppetTake && a != from, op == puppetPay && a >= m.opened:
			statuses = statuses<<4 | abi.Invalid
		case op == puppetTake && b > limit:
			statuses = statuses<<4 | abi.OverLimit
		case op == puppetTake && b > balances[a], op == puppetPay && b > p.holds:
			statuses = statuses<<4 | abi.Overdraft
		case op == puppetTake:
			statuses, limit, balances[a], p.holds = statuses<<4|abi.Accepted, limit-b, balances[a]-b, p.holds+b
		case op == puppetPay:
			statuses, balances[a], p.holds = statuses<<4|abi.Accepted, balances[a]+b, p.holds-b
		case op == puppetStore:
			p.storage[a] += b
		case op == puppetEmit && len(events) < appabi.MaxEvents:
			events = append(events, []uint64{from, height, balances[a], b})
		case op == puppetReject:
			return puppetAnswer{status: abi.Invalid, result: "no"}
		case op == puppetLoop:
			return puppetAnswer{status: abi.OutOfFuel}
		case op == puppetSprawl:
			return puppetAnswer{status: abi.NoRoom}
		default:
			return puppetAnswer{status: abi.Fault}
		}
	}
	m.puppets[call.App], m.balances = p, balances
	return puppetAnswer{abi.Accepted, wordsAsBytes(statuses, p.holds), events}
}

func wordsAsBytes(words ...uint64) string {
	var b []byte
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return string(b)
}
