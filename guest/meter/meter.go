// Package meter holds the costs by which Kestrel's guest keeps a call within
// its allowance. The machine has no instruction counter, so the guest counts
// for itself. The costs are those of the committed build, and the tests of
// package guest fail if a rebuild changes them.
package meter

// What the parts of a call cost, in steps.
const (
	Overhead = 53  // reading the message, setting up and writing the verdict; one less if amount <= Costliest
	Round    = 267 // visiting one account
	Store    = 4   // more, for a round that writes a scratch word
)

// A call stores in min(amount, Costliest)+1 of every Period rounds.
const (
	Period    = 16
	Costliest = 3
)
