package witness

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Config is a witness's settings. kestrel init and kestrel witnesses write them.
type Config struct {
	Chain     chain.Hash `toml:"chain" placeholder:"ID" help:"The chain's id."`
	Authority chain.Key  `toml:"authority" placeholder:"ADDRESS" help:"The chain's authority. Only replicas that it has certified can give the witness a head."`
	Key       string     `toml:"key" type:"path" placeholder:"FILE" help:"The witness's key file."`
	DataDir   string     `toml:"data_dir" type:"path" placeholder:"DIR" help:"Where it keeps its head. Never back this up, or put an older copy back."`
	Listen    string     `toml:"listen" default:":7702" placeholder:"ADDR" help:"The TCP address at which replicas reach it, and at which it serves /readyz and /metrics."`
	Exempt    []string   `toml:"exempt,omitempty" placeholder:"IP[/BITS]" help:"Callers that its port does not limit, such as the replicas."`

	// Env is the machine that it runs on. Only a test sets it.
	Env env.Env `toml:"-" kong:"-"`

	daemon.Logging
}

const recordFile = "head"

// Witness is a running witness.
type Witness struct {
	Config
	secret ed25519.PrivateKey
	log    *slog.Logger

	mu        wait.Lock // It is held through a flush, so no answer shows what a power cut could undo.
	record    record
	answer    Answer // It is of the record.
	unflushed error  // After a failed write the disk may hold either record, so the witness says nothing until one is flushed.
}

// Run runs a witness until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config, log *slog.Logger) error {
	if cfg.Chain == (chain.Hash{}) || cfg.Authority == (chain.Key{}) || cfg.DataDir == "" {
		return errors.New("a witness needs chain, authority and data_dir; give --config the file that kestrel init or kestrel witnesses wrote for it")
	}
	secret, err := client.ReadKey(cfg.Key)
	if err != nil {
		return daemon.BadKey("key", "%v; kestrel witnesses reissue writes a lost key again", err)
	}
	port, err := daemon.NewPort(daemon.Public{Exempt: cfg.Exempt}, log)
	if err != nil {
		return err
	}
	w := &Witness{Config: cfg, secret: secret, log: log}
	lock, err := w.open()
	if err != nil {
		return daemon.BadKey("data_dir", "%v", err)
	}
	defer lock.Close()
	listener, err := cfg.Env.Listen(cfg.Listen)
	if err != nil {
		return daemon.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	registry := daemon.NewRegistry()
	scrape.Register(registry, "kestrel_witness_", w.scrape)
	mux := daemon.NewMux(registry, w.ready)
	mux.Handle("POST "+path, w)
	log.Info("listening", "witness", chain.KeyOf(secret), "address", listener.Addr().String(), "height", w.record.Height)
	return port.Serve(ctx, listener, mux)
}

// open reads the record, and writes it again, since the last process may have died before its flush.
func (w *Witness) open() (io.Closer, error) {
	disk := w.Env.Disk()
	if err := storage.MakeDir(disk, w.DataDir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(w.DataDir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("%w; is another witness using it?", err)
	}
	var r record
	data, err := storage.Read(disk, disk.PathJoin(w.DataDir, recordFile))
	switch {
	case err == nil:
		r, err = decodeRecord(data, chain.ID(w.Chain), chain.KeyOf(w.secret))
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case storage.IsDamage(err):
		w.log.Warn("its file is damaged, so it is empty until the replicas refill it", "error", err)
		err = nil
	}
	if err == nil {
		err = w.keep(r)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (w *Witness) keep(r record) error {
	id := chain.ID(w.Chain)
	if w.unflushed = r.store(w.Env.Disk(), w.DataDir, id, chain.KeyOf(w.secret)); w.unflushed != nil {
		return w.unflushed
	}
	w.record, w.answer = r, Answer{Held: r.Held, Token: Nonce()}
	if !r.Empty() {
		w.answer.Voucher = r.Incarnation.Vouch(w.secret, id)
	}
	return nil
}

func (r record) store(disk vfs.FS, dir string, id chain.ID, witness chain.Key) error {
	return storage.Write(disk, disk.PathJoin(dir, recordFile), r.encode(id, witness))
}

// Reseed writes the data directory of a witness that no quorum can refill. No history holds its head, so the ledger serves a whole wait.
func Reseed(disk vfs.FS, dir string, id chain.ID, witness chain.Key, newest chain.WitnessList) error {
	if err := storage.MakeDir(disk, dir); err != nil {
		return err
	}
	return record{Held: Held{Head: nowhere, Incarnation: chain.Incarnation(Nonce()), Stage: newest.FirstStage()}}.store(disk, dir, id, witness)
}

func (w *Witness) ServeHTTP(out http.ResponseWriter, request *http.Request) {
	data, err := io.ReadAll(io.LimitReader(request.Body, maxMessage))
	r := wire.NewReader(data)
	version, challenge, sealed := r.U8(), r.B32(), r.Bytes()
	if err != nil || r.Done() != nil || version != messageVersion {
		http.Error(out, "this release cannot read that request", http.StatusBadRequest)
		return
	}
	var order *Order
	if len(sealed) > 0 {
		o, err := unsealOrder(sealed, chain.ID(w.Chain), w.Authority)
		if err != nil {
			http.Error(out, "the order: "+err.Error(), http.StatusForbidden)
			return
		}
		order = &o
	}
	switch answer, err := w.obey(order); {
	case errors.Is(err, errReplacedKey):
		http.Error(out, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(out, "the witness cannot write to its disk", http.StatusServiceUnavailable)
	default:
		_, _ = out.Write(answer.seal(challenge, w.secret, chain.ID(w.Chain))) // The leader asks again.
	}
}

// obey answers an order that is out of date as it would no order.
func (w *Witness) obey(order *Order) (Answer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unflushed != nil && w.keep(w.record) != nil {
		return Answer{}, w.unflushed
	}
	if order == nil {
		return w.answer, nil
	}
	was := w.record.Head
	switch next, refusal := w.record.after(*order, w.answer.Token, w.Authority); {
	case errors.Is(refusal, errReplacedKey):
		return Answer{}, refusal
	case refusal != nil:
		w.log.Debug("refused an order", "reason", refusal)
	case w.keep(next) != nil:
		w.log.Error("cannot write to its disk, so it answers nobody", "error", w.unflushed)
		return Answer{}, w.unflushed
	case order.Conflict && !was.Reseeded():
		w.log.Warn("gave up a head that the ledger has lost", "height", was.Height, "hash", was.Hash)
	}
	return w.answer, nil
}

func (w *Witness) ready() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.unflushed != nil:
		return fmt.Errorf("it cannot write to its disk: %w", w.unflushed)
	case w.record.Empty():
		return errors.New("it is empty, and waits for the replicas to fill it")
	case w.record.Stage.Rank() == 0:
		return errors.New("the ledger has yet to take the first list of witnesses, for which all of them must be up")
	}
	return nil
}

func (w *Witness) scrape(s *scrape.Readings) {
	w.mu.Lock()
	defer w.mu.Unlock()
	height := w.record.Height
	if w.record.Reseeded() {
		height = 0
	}
	s.Gauge("height", "The block that it has flushed, or 0 if it has none.", float64(height))
	s.Gauge("lost_heads", "The heads that it has given up because the ledger lacked them.", float64(len(w.record.lost)))
}
