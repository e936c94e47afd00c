package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/caller"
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
	// because each chain has its own id. Set it whenever you know the id. See journal/bug-18-other-chain.md.
	Chain chain.ID `placeholder:"ID" help:"The chain's id. Without it, a key keeps to the first chain that it is used on."`

	Key     string        `type:"path" placeholder:"FILE" help:"Your key file."`
	Timeout time.Duration `default:"30s" help:"How long to try for an answer."`
	caFlag
	jsonFlag
}

// signFlags are for the commands that make a move.
type signFlags struct {
	walletFlags

	// Print gives a signed request that can be sent any number of times, by any program, and pays once. The gain was not measured. It
	// is off by default because nothing is then sent. Turn it on to send the move yourself. See
	// journal/bug-108-a-caller-that-leaves-no-trace.md.
	Print bool `help:"Print the signed request, as a body for curl, and do not send it."`

	MaxTip    uint64 `type:"dollars" default:"1.00" help:"The most dollars to bid for a place in a crowded block."`
	OrdersDir string `type:"path" placeholder:"DIR" help:"Where to keep an order until its fate is known. By default, beside the key file."`

	// Yes saves the question before signing. It is off by default so that a person sees the terms first. Turn it on in a script whose
	// input is a terminal. The gain was not measured, and no journal entry covers it.
	Yes bool `short:"y" help:"Sign without asking. A command asks only on a terminal."`

	// Anew lets equal payments be made side by side, or again after one has failed. With it, sixteen scripts made 2,400 equal payments
	// of $1, and $2,400 arrived. It is off by default because an equal command may be a retry, and a payment that is made twice cannot
	// be taken back. Turn it on only if you mean another payment. See journal/bug-109-payments-asked-for-anew-were-lost.md and
	// journal/mistakes.md.
	Anew bool `env:"-" help:"Make a new payment, though the same command is running, or its earlier order has expired or was rejected."`

	// Reference makes a retry safe whatever became of the first try. On real processes each of 40 references was run by three loops at
	// once and killed at random, and each paid once. It is empty by default because only the caller can tell a retry from a second
	// payment, and to demand a name would stop scripts that work today. Give one in every script that may retry. It costs a small file
	// for each payment, for good. See journal/bug-108-a-caller-that-leaves-no-trace.md.
	Reference reference `env:"-" placeholder:"TEXT" help:"Your own name for this payment. However often and whenever a command with it is run, the payment is made once."`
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

// keepOrderCmd is started only by a command that has made a move.
type keepOrderCmd struct {
	Path  string `arg:"" help:"Where the order was."`
	Trace string `arg:"" optional:"" help:"Where its trace was."`
}

func (c keepOrderCmd) Run(ctx context.Context) error { return wallet.Keep(ctx, c.Path, c.Trace) }

var errNoKey = errors.New("name your key file with --key or KESTREL_KEY; kestrel key new makes one")

// ProvideWallet is kong's hook for the wallet that a command's Run takes. This one can only read.
func (f walletFlags) ProvideWallet() (*wallet.Wallet, error) { return f.open(ordersBeside(f.Key)) }

const ordersSuffix = ".orders"

// ordersBeside is the directory for a key file's orders and its chain. A link shares its target's, unless it has its own.
func ordersBeside(keyFile string) string {
	target, err := filepath.EvalSymlinks(keyFile)
	if err != nil || exists(keyFile+ordersSuffix) {
		return keyFile + ordersSuffix
	}
	if exists(target+ordersSuffix) || unix.Access(filepath.Dir(keyFile), unix.W_OK) != nil {
		return target + ordersSuffix
	}
	return keyFile + ordersSuffix
}

// shareOrders lets the target of a link find the orders that are kept beside the link. They are not kept
// beside the target, since that may be in memory, or be made anew at each release, and would take them with it.
// A later link gets a way of its own to the orders, so that it does not need the target to find them.
func shareOrders(keyFile string) error {
	if err := checkOrdersRemain(keyFile + ordersSuffix); err != nil {
		return err
	}
	target, err1 := filepath.EvalSymlinks(keyFile)
	parent, err2 := filepath.EvalSymlinks(filepath.Dir(keyFile))
	own := filepath.Join(parent, filepath.Base(keyFile))
	if errors.Join(err1, err2) != nil || own == target {
		return nil //nolint:nilerr // Reading the key says what is wrong with its name.
	}
	ours, theirs := own+ordersSuffix, target+ordersSuffix
	if !exists(ours) {
		if err := checkOrdersRemain(theirs); err != nil {
			return err
		}
	}
	if unix.Access(parent, unix.W_OK) != nil {
		return nil //nolint:nilerr // The orders then lie beside the target.
	}
	// This fails if the target has orders already, which are then used, or if nothing can be written there, where it can have none.
	if os.Symlink(ours, theirs) == nil {
		return os.MkdirAll(ours, 0o700)
	}
	shared, err := filepath.EvalSymlinks(theirs)
	if err != nil {
		return nil //nolint:nilerr // The target has no orders to share.
	}
	err = os.Symlink(shared, ours)
	if err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("linking to this key's orders: %w", err)
	}
	return nil
}

// checkOrdersRemain fails if a path is a link to orders that have gone.
func checkOrdersRemain(path string) error {
	if _, err := os.Readlink(path); err == nil && !exists(path) {
		return fmt.Errorf("%s leads to this key's orders, which have gone; put them back, or delete that link if no payment may be tried again", path)
	}
	return nil
}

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
		OrdersDir: ordersDir, ChainID: id, ChainNamed: named,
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
func (f signFlags) ProvideWallet() (*wallet.Wallet, error) {
	if f.Key == "" {
		return nil, errNoKey
	}
	if f.Print && f.Reference != "" {
		return nil, errors.New("--print keeps no order, so it cannot honour --reference; keep its output instead")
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
	w.Signposts, w.OrdersNamed = wallet.UsersSignposts(), f.OrdersDir != ""
	w.PrintOnly, w.Anew, w.Reference = f.Print, f.Anew, string(f.Reference)
	w.Callers, w.Succeed = caller.Watch(), func() { os.Exit(0) }
	if f.Print {
		w.Notes = os.Stderr // so that the output is only the request
	}
	if !f.Yes && term.IsTerminal(int(os.Stdin.Fd())) {
		w.Confirm = confirm
	}
	w.Secret, err = client.ReadKey(f.Key)
	return w, err
}

// confirm asks at the terminal. Ctrl-C is a no.
func confirm(ctx context.Context, question string) bool {
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	typed := make(chan string, 1)
	go func() {
		var word string
		_, _ = fmt.Scanln(&word) // an empty line is a no
		typed <- word
	}()
	select {
	case word := <-typed:
		return strings.HasPrefix(strings.ToLower(word), "y")
	case <-ctx.Done():
		return false
	}
}

// orOwn is the account that was named, or else that of the key file.
func (f walletFlags) orOwn(named *chain.Key) (chain.Key, error) {
	if named != nil {
		return *named, nil
	}
	if f.Key == "" {
		return chain.Key{}, errNoKey
	}
	secret, err := client.ReadKey(f.Key)
	if err != nil {
		return chain.Key{}, err
	}
	return chain.KeyOf(secret), nil
}
