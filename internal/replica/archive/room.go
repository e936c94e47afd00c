package archive

import (
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

const (
	// keyOverhead is what a table of the index adds to each key: its run, its lengths and its sequence number.
	keyOverhead = 16
	// postingBytes is the most that a posting takes on average, with its share of a page's key.
	postingBytes = 17
	// groupOverhead is the most that packing adds for each group: its offset, its checksum, its counters, its columns' lengths and the compressor's.
	groupOverhead = 64
	// assetBytes is the most that a move of another asset than dollars adds: the asset's id, its books in the outcome, and a posting for the fee.
	assetBytes = 32 + 28 + indexSlack*postingBytes
	// indexSlack allows for pruned keys whose run is still in use, and for lists that have been merged and still take room.
	// It is an allowance, and not a bound that Pebble promises.
	indexSlack = 1.5
)

// MostBytes is the room that an archive needs if it keeps a number of blocks, and each is as dear to store as the rules allow.
// It assumes that epochs are recorded, since nothing is pruned otherwise. The result is a float because no constants can make that overflow.
func MostBytes(c chain.Constants, blocks uint64) float64 {
	var extras chain.Extras
	if c.Has(chain.MoveExtras) {
		extras = longestExtras()
	}
	// The rest of a block is withdrawals without quotes.
	sale, withdrawal := moveBytes(extras)
	sales := min(c.BlockMoves, chain.MaxBlockSales)
	return bytesWith(c, blocks, float64(sales)*sale+float64(c.BlockMoves-sales)*withdrawal, 1)
}

// RationBurst is how many free withdrawals, and how many other moves, users can save up of their rations. It is more than the rules take at once.
const RationBurst = 1 << 22

// Rations are what each block gives users while the disks are tight; see package room.
type Rations struct {
	Free, Paid float64 // These count free withdrawals, and all other moves.
	Bytes      float64 // One of those takes at most this, in any edition.
}

// RationsOf gives a chain of large blocks more, and any chain a third more than 40,000 moves an hour of each sort.
// Free withdrawals get no less than the half of the reserve that the pool promises them.
func RationsOf(c chain.Constants) Rations {
	least, slots := 40_000*4/3*time.Duration(c.BlockTime).Hours(), float64(c.BlockMoves)
	sale, withdrawal := moveBytes(longestExtras())
	promised := min(slots, float64(c.BlockReserve()/abi.BasicAllowance)) / 2
	return Rations{Free: math.Ceil(max(least, slots/192, promised)), Paid: math.Ceil(max(least, slots/384)), Bytes: max(withdrawal, sale/2)} // A sale counts twice.
}

// RationedBytes is MostBytes for a share of the longest games, and for users who take only their rations, both bursts, and one exodus beyond those.
func RationedBytes(c chain.Constants, blocks uint64, games float64) float64 {
	r := RationsOf(c)
	c.BlockMoves = min(c.BlockMoves, uint64(r.Free+r.Paid))
	return bytesWith(c, blocks, (r.Free+r.Paid)*r.Bytes, games) + (2*RationBurst+abi.MaxAccounts)*r.Bytes
}

// bytesWith is MostBytes for blocks to which users add so many bytes, and for a share of the longest games.
func bytesWith(c chain.Constants, blocks uint64, bytes, games float64) float64 {
	// An epoch whose inbox is nearly full closes early, so every block can be full of withdrawals, and the games come that much more often.
	shortestEpoch := min(c.EpochBlocks, max(1, chain.MaxEpochMessages/c.BlockMoves-1))
	// The floor lies up to two epochs further back, and a file goes only once all of its blocks have.
	kept := float64(blocks) + float64(2*max(c.EpochBlocks, c.Window+c.Bounds().DisputeBound)+segmentBlocks)
	empty := storedBytes(blockOfSales(0, chain.Extras{}))
	if c.Continuous() {
		// Liars get their places back once an epoch is paid, and any block may hold an agreement, a roll, a claim and a page.
		shortestEpoch = min(shortestEpoch, c.Window)
		everySeat := chain.Size(chain.Agreement{Signers: make([]chain.Signer, c.Seats)}) + chain.Size(chain.Roll{Absent: make([]chain.Account, c.Seats)})
		if c.Voting() { // Each seat may have a tally of its own, on every epoch that can be pending.
			everySeat = int(c.Seats) * (chain.Entry{Move: chain.Tally{Signers: make([]chain.Signer, 1)}}.Size() + chain.MaxVoteSize)
		}
		empty += float64(everySeat + 2*chain.MaxMoveSize)
	}
	return kept * (empty + bytes + games*gameBytes(c)/float64(shortestEpoch))
}

func longestExtras() chain.Extras {
	return chain.Extras{Tag: chain.Tag(make([]byte, chain.MaxTag)), MaxAccountFee: 1}
}

// moveBytes is the most room that a withdrawal takes with its payout, if it has quotes and if it has none.
func moveBytes(extras chain.Extras) (sale, withdrawal float64) {
	const sample = abi.PageRecords
	b, empty := blockOfSales(sample, extras), storedBytes(blockOfSales(0, extras))
	sale = (storedBytes(b) - empty) / sample
	for i := range b.Entries {
		b.Entries[i].Move = extras.On(chain.Withdraw{To: chain.Key{1}, Amount: math.MaxUint64})
	}
	return sale, (storedBytes(b)-empty)/sample + assetBytes
}

// ExodusBytes is the room for a withdrawal by each of the most accounts, and for its payout.
func ExodusBytes() float64 {
	b := blockOfSales(abi.PageRecords, chain.Extras{})
	for i := range b.Entries {
		b.Entries[i].Move = chain.Withdraw{}
	}
	return abi.MaxAccounts / abi.PageRecords * storedBytes(b)
}

// CompactionBytes is the size of the index's largest run. A merge may write all of a run again before it deletes the old copy.
func (a *Archive) CompactionBytes() (most uint64) {
	for _, r := range a.index.current.Load().contents.Load().runs {
		most = max(most, r.bytes)
	}
	return most
}

// HeldBytes is the room that the blocks and the index take. It leaves out any file that cannot be measured, which the scrub will find.
func (a *Archive) HeldBytes() (held uint64) {
	for _, dir := range []string{a.blocks.dir, a.indexDir()} {
		names, _ := a.fs.List(dir)
		for _, name := range names {
			if info, err := a.fs.Stat(a.fs.PathJoin(dir, name)); err == nil {
				held += uint64(info.Size())
			}
		}
	}
	return held
}

// gameBytes is the most that one game adds to the blocks.
func gameBytes(c chain.Constants) float64 {
	// A claim or a split is stored twice over again in the outcome at most, since each bisection there takes two of its spans.
	// The moves of the game are also counted among a block's sales, which covers their senders and their keys.
	bounds, pages := c.Bounds(), c.EpochMessages()/abi.PageRecords+1
	return float64((3*bounds.SmallMoves+pages)*chain.MaxMoveSize + bounds.Proofs*chain.MaxProofSize)
}

// SettlingBytes is the room that it takes to settle what is pending, if users make no more moves: two epochs, each with the longest game and a full outbox.
func SettlingBytes(c chain.Constants) float64 {
	page := &chain.Block{Outcome: chain.Outcome{Payouts: blockOfSales(abi.PageRecords, chain.Extras{}).Outcome.Payouts}}
	return 2 * (gameBytes(c) + float64(c.EpochMessages()/abi.PageRecords)*storedBytes(page))
}

// blockOfSales has the dearest moves of the users' lane, which are withdrawals with a reference and the most quotes, and pays out as many.
// Its numbers are large, since the index writes small ones in fewer bytes.
func blockOfSales(n int, extras chain.Extras) *chain.Block {
	const money, count, account = math.MaxUint64, math.MaxInt32, abi.MaxAccounts - 1
	b := &chain.Block{Header: chain.Header{Height: count}, Outcome: chain.Outcome{Epoch: count, FirstMessage: count, FirstWithdrawal: count}}
	out, move := &b.Outcome, extras.On(chain.Withdraw{To: chain.Key{1}, Amount: money, Quotes: make([]chain.Quote, chain.MaxQuotes)})
	for i := range n {
		b.Entries = append(b.Entries, chain.Entry{Tip: money, Reference: chain.ReferenceHash{1}, Move: move})
		out.Messages = append(out.Messages, chain.Message{From: account - 1, To: account})
		out.Charges = append(out.Charges, chain.Charge{Fee: money, Debit: money})
		out.Sales = append(out.Sales, chain.Sale{Buyer: account - 2, To: account, Price: money, Arrived: money})
		out.Payouts = append(out.Payouts, chain.Payout{Epoch: count, Number: 1<<24 + uint32(i), Record: chain.Record{Status: abi.Accepted, Amount: money}, Payee: account})
	}
	return b
}

// storedBytes is the room that a block takes with its keys, if nothing in it compresses.
func storedBytes(b *chain.Block) float64 {
	keys, postings := keysOf(chain.ID{}, b, true)
	return float64(slotSize+len(b.Encode())+groupOverhead*(groupsOf(b)+1)) + indexSlack*float64(keys.bytes+keyOverhead*len(keys.pairs)+postingBytes*len(postings))
}
