//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// perCrowd keeps a process of wallets within a limit of 20,000 open files, with three connections for each.
	perCrowd = 6250
	// atOnce bounds a crowd's wallets that are connecting. More would starve each other, and take that for the replicas' silence.
	atOnce = 2
)

// wallet is what one is to wait for, and then what it heard.
type wallet struct {
	User int
	ID   chain.MoveID

	PaidIn uint64
	// Arrived is when the kernel had the last answer, and Returned is when the client had read it. They differ if the wallets are short of cores.
	Arrived, Returned time.Time
	Wrong             string
}

func amountOf(user int) uint64 { return 1 + uint64(user)%999 }

// withdrawAll saves a withdrawal for each wallet, as a gateway would.
func withdrawAll(ctx context.Context) ([]wallet, error) {
	ca, err := trust()
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(addrs(), ca)
	if err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	all := make([]wallet, *wallets)
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(64)
	for first := 0; first < len(all); first += api.MaxBatch {
		batches.Go(func() error {
			var batch []chain.Envelope
			for user := first; user < min(first+api.MaxBatch, len(all)); user++ {
				secret := load.Secret(1, user)
				move := chain.Withdraw{To: chain.KeyOf(secret), Amount: amountOf(user)}
				batch = append(batch, chain.Envelope{Chain: status.ChainID(), Expiry: status.Height + status.Constants.MoveLifetime/2, Moves: []chain.Move{move}}.Sign(secret))
			}
			receipts, err := c.SubmitBatch(ctx, batch)
			for i, r := range receipts {
				if all[first+i] = (wallet{User: first + i, ID: r.ID}); err == nil && !r.Saved() {
					err = fmt.Errorf("a withdrawal was refused: %w", r.Reason)
				}
			}
			return err
		})
	}
	return all, batches.Wait()
}

// startCrowds returns once all the wallets wait, or have had their time to begin. The function gives them so much longer, and returns what they heard.
func startCrowds(ctx context.Context, all []wallet) (heard func(time.Duration) ([]wallet, error)) {
	ctx, giveUp := context.WithCancel(ctx)
	var crowds errgroup.Group
	var arriving []chan struct{}
	for part := range slices.Chunk(all, perCrowd) {
		begun := make(chan struct{})
		arriving = append(arriving, begun)
		crowds.Go(func() error { return runCrowd(ctx, part, sync.OnceFunc(func() { close(begun) })) })
	}
	began := time.Now()
	inTime, stop := context.WithTimeout(ctx, *arrival)
	defer stop()
	for _, begun := range arriving {
		select {
		case <-begun:
		case <-inTime.Done():
		}
	}
	fmt.Printf("after %.0f s, all have begun to wait: %t\n", time.Since(began).Seconds(), inTime.Err() == nil)
	return func(longest time.Duration) ([]wallet, error) {
		defer giveUp()
		defer time.AfterFunc(longest, giveUp).Stop()
		return all, crowds.Wait()
	}
}

// runCrowd runs some wallets in a process of their own, which prints a null once they all wait, and then what they heard.
func runCrowd(ctx context.Context, part []wallet, begun func()) error {
	defer begun()
	argv := slices.Concat([]string{"nice"}, os.Args, []string{"-crowd"}) // Real wallets take no core from a replica.
	if *cores != "" {
		argv = append([]string{"taskset", "-c", *cores}, argv...)
	}
	in, _ := json.Marshal(part) // Wallets are plain values.
	crowd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	crowd.Stdin, crowd.Stderr = bytes.NewReader(in), os.Stderr
	crowd.Cancel = func() error { return crowd.Process.Signal(os.Interrupt) }
	out, err := crowd.StdoutPipe()
	if err == nil {
		err = crowd.Start()
	}
	if err != nil {
		return err
	}
	defer crowd.Wait() //nolint:errcheck // A crowd that fails prints no results.
	said := json.NewDecoder(out)
	if err := said.Decode(new(any)); err != nil {
		return err
	}
	begun()
	return said.Decode(&part)
}

func beCrowd(ctx context.Context) error {
	var all []wallet
	ca, err := trust()
	if err := errors.Join(err, json.NewDecoder(os.Stdin).Decode(&all)); err != nil {
		return err
	}
	var waiting sync.WaitGroup
	connecting := make(chan struct{}, atOnce)
	for i := range all {
		connecting <- struct{}{}
		begun := sync.OnceFunc(func() { <-connecting })
		waiting.Go(func() {
			defer begun()
			if err := all[i].await(ctx, ca, begun); err != nil {
				all[i].Wrong = err.Error()
			}
		})
	}
	runtime.GC()
	debug.SetGCPercent(400) // Real wallets do not all stop for one collector.
	fmt.Println("null")
	waiting.Wait()
	wait.For(ctx, 2*time.Second) // The other crowds may still need the cores.
	return json.NewEncoder(os.Stdout).Encode(all)
}

func (w *wallet) await(ctx context.Context, ca client.Option, begun func()) error {
	own, arrived := chain.KeyOf(load.Secret(1, w.User)).String(), new(atomic.Int64)
	c, err := client.Dial(addrs()[:*among], ca, from(w.User, arrived))
	if err != nil {
		return err
	}
	if _, err := c.Status(ctx); err != nil { // A wallet that has sent a withdrawal has asked for this.
		return err
	}
	var d *api.Withdrawal
	if *poll {
		begun()
		d, err = awaitByPolling(ctx, c, w.ID)
	} else {
		d, err = c.AwaitWithdrawal(ctx, w.ID, func(*api.Withdrawal) { begun() })
	}
	if err != nil {
		return err
	}
	w.Returned, w.Arrived, w.PaidIn = time.Now(), time.Unix(0, arrived.Load()), d.Settled.GetHeight()
	if d.Id != w.ID.String() || d.Stage != api.Stage_STAGE_PAID || d.Payout.GetTo() != own || d.Payout.GetAmount() != amountOf(w.User) {
		return fmt.Errorf("it was told %v", d)
	}
	return nil
}

func awaitByPolling(ctx context.Context, c *client.Client, id chain.MoveID) (*api.Withdrawal, error) {
	for {
		answer, err := c.Withdrawal(ctx, id)
		if err != nil || answer.Withdrawal.GetStage().Final() {
			return answer.GetWithdrawal(), err
		}
		wait.For(ctx, time.Second)
	}
}

// from has a client call from a user's own address, and note when bytes last reached it.
func from(user int, arrived *atomic.Int64) client.Option {
	dialer := net.Dialer{KeepAliveConfig: failover.KeepAlive, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1+byte(user>>16), byte(user>>8), byte(user))}}
	return client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		raw, err := conn.(*net.TCPConn).SyscallConn()
		return &timedConn{conn, raw, arrived}, err
	})
}

type timedConn struct {
	net.Conn
	raw     syscall.RawConn
	arrived *atomic.Int64
}

func (c *timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		var ago time.Duration
		_ = c.raw.Control(func(fd uintptr) { // If the kernel does not say, the bytes count as having come just now.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				ago = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
		c.arrived.Store(time.Now().Add(-ago).UnixNano())
	}
	return n, err
}
