package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"os"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// walletFlags are shared by the users' commands.
type walletFlags struct {
	Replicas []string `default:"127.0.0.1:7401" placeholder:"ADDR" help:"The ledger's replicas; any of them will do. By default, ${default}."`

	// Watchers tell a command what Kestrel made of a move; without them an overdrawn transfer is only said to be saved. The gain was
	// not measured. There are none by default because the user must choose whose word to take. Name some to see balances and verdicts.
	// See journal/verdicts.md.
	Watchers []string `placeholder:"ADDR" help:"Watchers, which know Kestrel's balances and what it made of a move."`

	// Chain keeps even a key's first command from being answered by another chain. The gain was not measured. It is empty by default
	// because each chain has its own id. Set it whenever you know the id. See journal/bugs/bug-18-other-chain.md.
	Chain chain.ID `placeholder:"ID" help:"The chain's id. Without it, a key keeps to the first chain that it is used on."`

	Key     string        `type:"path" placeholder:"FILE" help:"Your key file."`
	Timeout time.Duration `default:"30s" help:"How long to try for an answer."`
	caFlag
	jsonFlag
}

// signFlags are for the commands that make a move.
type signFlags struct {
	walletFlags
	signerFlags

	// Print gives a signed request that can be sent any number of times, by any program, and pays once. The gain was not measured. It
	// is off by default because nothing is then sent. Turn it on to send the move yourself. See
	// journal/payment-names.md.
	Print bool `help:"Print the signed request, as a body for curl, and do not send it. With --reference, all requests that are printed for that name pay once."`

	MaxTip    uint64 `type:"dollars" default:"1.00" help:"The most dollars to bid for a place in a crowded block."`
	OrdersDir string `type:"path" notempty:"" placeholder:"DIR" help:"Where to keep this key's orders. By default, beside the key file."`

	// Yes saves the question before signing. It is off by default so that a person sees the terms first. Turn it on in a script whose
	// input is a terminal. The gain was not measured, and no journal entry covers it.
	Yes bool `short:"y" help:"Sign without asking. A command asks only on a terminal."`

	// Reference lets any machine retry a payment, and lets equal payments be told apart. It is empty by default because only the
	// caller has a name for its payment. Give one in every script. It costs a small file for each payment, for good.
	// See journal/payment-names.md, which has the measurements for this flag and the next two.
	Reference reference `env:"-" xor:"name" placeholder:"TEXT" help:"Your own name for this payment. Commands that give the same name make one payment, from any machine, for as long as the ledger keeps its blocks, up to 30 days."`

	// After makes a second equal payment that is safe to retry. It is empty by default because an equal command may be a retry.
	// Give it the id that exit 3 names.
	After chain.MoveID `env:"-" xor:"name" placeholder:"ID" help:"Make this payment though an equal one, with this id, has been made. It is safe to retry."`

	// Anew is off by default because a payment that is made twice cannot be taken back. Turn it on once a move has been rejected.
	Anew bool `env:"-" help:"Replace a payment that Kestrel rejected, up to three times for one --reference. If an equal one succeeded and this has no --reference, make another; do not retry such a command."`

	// Force keeps a lying watcher from holding anyone's money. It is off by default because an overdraft spends the epoch's free
	// withdrawal, and a lost seat may be taken. Turn it on when the warning is wrong. See journal/bugs/bug-614-small-slips-of-the-command.md.
	Force bool `env:"-" help:"Send it though a watcher calls it an overdraft, or it gives up your seat."`
}

// reference is never given empty. A shell variable that is not set would otherwise take its protection away in silence.
type reference string

func (r *reference) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errors.New("it is empty; name the payment, or leave the flag out")
	}
	if bytes.ContainsRune(text, utf8.RuneError) { // The parser of flags has put that in place of each bad byte, so two texts may have become one.
		return errors.New("it is not UTF-8, or has U+FFFD in it; spell it another way")
	}
	*r = reference(text)
	return nil
}

var errNoKey = errors.New("name your key file with --key or KESTREL_KEY; kestrel key new makes one")

// ProvideWallet is kong's hook for the wallet that a command's Run takes. This one can only read.
func (f walletFlags) ProvideWallet() (*wallet.Wallet, error) { return f.open(ordersBeside(f.Key)) }

func (f walletFlags) open(ordersDir string, options ...client.Option) (*wallet.Wallet, error) {
	id, named := f.Chain, f.Chain != chain.ID{}
	if !named && f.Key != "" {
		id = wallet.PinnedChain(ordersDir)
	}
	c, trust, err := f.dial(f.Replicas, append(options, client.WithChain(id))...)
	if err != nil {
		return nil, err
	}
	return &wallet.Wallet{
		Ledger: c, Watchers: dialEach(f.Watchers, client.DialWatcher, trust, client.WithChainOf(c)), Timeout: f.Timeout,
		OrdersDir: ordersDir, OlderState: storage.UsersState("orders"), ChainID: id, ChainNamed: named,
		Out: os.Stdout, Notes: f.narration(), JSON: f.JSON,
	}, nil
}

func dialEach[T any](addrs []string, dial func(string, ...client.Option) T, options ...client.Option) (dialled []T) {
	for _, addr := range addrs {
		dialled = append(dialled, dial(addr, options...))
	}
	return dialled
}

// ProvideWallet gives a command that makes a move a wallet that can sign.
func (f signFlags) ProvideWallet(ctx context.Context) (*wallet.Wallet, error) {
	if f.Key == "" {
		return nil, errNoKey
	}
	if f.OrdersDir == "" {
		if err := shareOrders(f.Key); err != nil {
			return nil, err
		}
	}
	w, err := f.open(cmp.Or(f.OrdersDir, ordersBeside(f.Key)), client.WithMaxTip(f.MaxTip))
	if err != nil {
		return nil, err
	}
	w.PrintOnly, w.Reference, w.After, w.Anew, w.Force = f.Print, string(f.Reference), f.After, f.Anew, f.Force
	if f.Print {
		w.Notes = os.Stderr // so that the output is only the request
	}
	if !f.Yes && term.IsTerminal(int(os.Stdin.Fd())) {
		askAtTerminal(w)
	}
	w.Signer, err = f.signerFor(ctx, f.Key)
	return w, err
}

// orSigner is the account that was named, or else the one that signs.
func orSigner(named *chain.Key, w *wallet.Wallet) chain.Key {
	if named != nil {
		return *named
	}
	return w.Key()
}

// orOwn is the account that was named, or else that of the key file. It is for a command that does not sign.
func (f walletFlags) orOwn(named *chain.Key) (chain.Key, error) {
	if named != nil {
		return *named, nil
	}
	own, err := f.readKey()
	if err != nil {
		return chain.Key{}, err
	}
	return signer.KeyOf(own), nil
}

// readKey is for a command that needs only the address.
func (f walletFlags) readKey() (crypto.Signer, error) {
	if f.Key == "" {
		return nil, errNoKey
	}
	return readKeyFile(f.Key)
}
