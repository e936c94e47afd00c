//go:build linux

// Command waiters measures how soon a crowd of wallets hears of its payouts. It founds a chain of five replicas on loopback, and
// saves a withdrawal for each wallet while the only validator is away. Each wallet then waits through a client of its own, at an
// address of its own, while other users send moves and read. Then the validator starts, and a few blocks pay them all.
// It exits 1 if a wallet was told anything false, or nothing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var (
	program  = flag.String("kestrel", "bin/kestrel", "the program that runs the nodes")
	dir      = flag.String("dir", "out/waiters", "where to found the chain; it must not exist")
	port     = flag.Int("port", 30401, "the first replica's port")
	wallets  = flag.Int("wallets", 10_000, "how many wait")
	among    = flag.Int("among", 5, "at how many of the replicas they wait")
	arrival  = flag.Duration("arrival", 2*time.Minute, "how long they have to begin waiting")
	stay     = flag.Duration("stay", 10*time.Second, "for how long they all wait")
	patience = flag.Duration("patience", time.Minute, "how long they then have to hear of their payouts")
	useTLS   = flag.Bool("tls", true, "use TLS")
	poll     = flag.Bool("poll", false, "ask each second, and make no held call")
	fault    = flag.String("fault", "", "kill or freeze one replica when the validator starts")
	cores    = flag.String("wallet-cores", "", "the cores for the wallets, as taskset takes them")
	asCrowd  = flag.Bool("crowd", false, "be one process of wallets; the command starts these itself")
)

// otherUsers have the accounts after the wallets'.
const otherUsers = 2000

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	role := measure
	if *asCrowd {
		role = beCrowd
	}
	err := role(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func measure(ctx context.Context) error {
	if !slices.Contains([]string{"", "kill", "freeze"}, *fault) {
		return errors.New("-fault is kill or freeze")
	}
	if *among < 1 || *among > len(addrs()) || *wallets < 1 {
		return errors.New("-among is from 1 to 5, and -wallets is at least 1")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes, err := found(ctx)
	if err != nil {
		return err
	}
	defer func() {
		for _, d := range nodes.Daemons() {
			d.Kill()
		}
	}()
	if err := nodes.Start(ctx, nodes.Replicas); err != nil {
		return err
	}
	saved, err := withdrawAll(ctx)
	if err != nil {
		return err
	}
	commits, before := timeCommits(ctx), sample(nodes.Replicas)
	heard := startCrowds(ctx, saved)
	wait.For(ctx, 2*time.Second)

	others, began := startOthers(ctx), sample(nodes.Replicas)
	wait.For(ctx, *stay)
	reportCosts(before, began, sample(nodes.Replicas))
	others.report("while they wait")
	switch *fault {
	case "kill":
		nodes.Replicas[0].Kill()
	case "freeze":
		nodes.Replicas[0].Pause()
	}
	if err := nodes.Validators[0].Start(); err != nil {
		return err
	}
	results, err := heard(*patience)
	others.report("while they are paid")
	return errors.Join(err, reportResults(results, commits))
}

func addrs() []string { return cluster.DevnetLayout(*port, 1, 0).Replicas }

func found(ctx context.Context) (*cluster.Cluster, error) {
	layout := cluster.DevnetLayout(*port, 1, 0)
	args := []string{"init", "--dir", *dir, "--accounts", strconv.Itoa(*wallets + otherUsers), "--replicas", strings.Join(layout.Replicas, ","), "--validators", layout.Validators[0]}
	if *useTLS {
		args = append(args, "--tls")
	}
	if out, err := exec.CommandContext(ctx, *program, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("founding the chain: %w: %s", err, out)
	}
	nodes, err := cluster.Open(*dir)
	if err != nil {
		return nil, err
	}
	for _, d := range nodes.Daemons() {
		if d.Program, err = filepath.Abs(*program); err != nil {
			return nil, err
		}
	}
	for _, d := range nodes.Replicas {
		name := filepath.Join(*dir, d.Name, setup.ConfigFile)
		config, err := os.ReadFile(name)
		if err == nil {
			err = os.WriteFile(name, append([]byte("exempt = ['127.0.0.1']\n"), config...), 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// trust is the option that has a client take the chain's certificates.
func trust() (client.Option, error) {
	if !*useTLS {
		return client.WithCAFile("")
	}
	return client.WithCAFile(filepath.Join(*dir, setup.GenesisDir, setup.CAFile))
}
