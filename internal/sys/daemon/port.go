package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"time"
)

// Public is the part of a daemon's settings that concerns its public port.
type Public struct {
	TLSCert string `toml:"tls_cert,omitempty" name:"tls-cert" type:"path" placeholder:"FILE" help:"A certificate chain, in PEM. With it, the public port speaks only TLS."`
	TLSKey  string `toml:"tls_key,omitempty" name:"tls-key" type:"path" placeholder:"FILE" help:"That certificate's private key, in PEM."`

	Exempt      []string `toml:"exempt,omitempty" placeholder:"IP[/BITS]" help:"Callers that the public port does not limit, such as a proxy that limits its own."`
	PublicCores float64  `toml:"public_cores,omitempty" placeholder:"CORES" help:"The processor time that all other callers share; 0 means a quarter of the cores, and one at most."`

	Origins []string `toml:"origins,omitempty" placeholder:"URL" help:"The sites whose pages may call its API, such as https://wallet.example.com; * means any."`
}

// Limits on one connection. All but the last are chosen so that what a
// connection holds, apart from its calls, stays under connectionBytes.
const (
	maxHeaderBytes = 8 << 10
	maxFrameBytes  = 16 << 10
	receiveWindow  = 128 << 10

	// The kernel doubles these. Left alone, it would give each socket megabytes,
	// out of an allowance that the replicas' own links need too.
	socketReadBuffer  = 64 << 10
	socketWriteBuffer = 128 << 10

	maxStreams = 8192 // calls at once
)

const (
	headerTimeout = 5 * time.Second
	bodyTimeout   = 20 * time.Second
	writeTimeout  = 30 * time.Second // for each write, so that a stream can last
	idleTimeout   = 2 * time.Minute
	stopTimeout   = 250 * time.Millisecond
)

// Port serves HTTP to strangers.
//
// It shares two things among the hosts that call: memory and processor time.
// Whatever a connection or a call holds is counted against its host, and when
// the memory is used up, the host that holds the most loses its oldest
// connection (memory.go). Whatever a host makes the daemon do is paid for from
// that host's balance of time. A host whose balance is spent is neither read
// from nor written to, and the port tops up such hosts in turn, at a fixed rate
// (pace.go). So a flood costs a fixed amount however large it is, and someone at
// another host waits for one small turn of each flooding host.
//
// Handlers need no limits of their own. They only tell the port of costs that
// it cannot see, with Work, Hold and Pay (call.go).
type Port struct {
	log     *slog.Logger
	tls     *tls.Config // nil in the clear
	exempt  []netip.Prefix
	origins []string
	hosts   *hosts
	cores   chan struct{} // one for each call that is in Work
	self    *pipeListener

	idleAfter time.Duration
}

// NewPort returns a port with the given settings.
func NewPort(c Public, log *slog.Logger) (p *Port, err error) {
	cores := runtime.GOMAXPROCS(0)
	if !(c.PublicCores >= 0) {
		return nil, BadKey("public_cores", "is negative; leave it out, or give a number of cores, such as 0.5")
	} else if c.PublicCores == 0 {
		c.PublicCores = min(float64(cores)/4, 1)
	}
	p = &Port{
		log: log, hosts: newHosts(memoryBudget, c.PublicCores),
		cores: make(chan struct{}, max(cores/2, 1)), self: newPipeListener(), idleAfter: idleTimeout,
	}
	for _, text := range c.Exempt {
		prefix, err := netip.ParsePrefix(text)
		if addr, notAddr := netip.ParseAddr(text); notAddr == nil {
			prefix, err = addr.Prefix(addr.BitLen())
		}
		if err != nil {
			return nil, BadKey("exempt", "%q is not an address; write each as 10.0.0.7 or 10.0.0.0/24", text)
		}
		p.exempt = append(p.exempt, prefix)
	}
	if p.origins, err = c.allowedOrigins(); err != nil {
		return nil, err
	}
	p.tls, err = c.loadTLS()
	return p, err
}

func (c Public) loadTLS() (config *tls.Config, err error) {
	switch {
	case c.TLSCert == "" && c.TLSKey != "":
		err = BadKey("tls_cert", "is not set, though tls_key is; set both or neither")
	case c.TLSCert != "" && c.TLSKey == "":
		err = BadKey("tls_key", "is not set, though tls_cert is; set both or neither")
	case c.TLSCert != "":
		pair, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return nil, BadKey("tls_cert", "%v; name a certificate in PEM, and its key in tls_key", err)
		}
		config = &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2", "http/1.1"}, MinVersion: tls.VersionTLS13}
	}
	return config, err
}

// Serve serves a handler in the clear to callers on this machine, whom it does
// not limit. It is for tests and tools; a daemon has a Port.
func Serve(ctx context.Context, l net.Listener, handler http.Handler, log *slog.Logger) error {
	p, err := NewPort(Public{Exempt: []string{"127.0.0.0/8", "::1"}}, log)
	if err != nil {
		return err
	}
	return p.Serve(ctx, l, handler)
}

// Serve serves HTTP/1.1 and HTTP/2 until ctx ends, which also ends the context
// of every request. It then returns nil. Call it only once.
func (p *Port) Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	server := p.newServer(ctx, handler)
	failed := make(chan error, 2)
	go func() { failed <- server.Serve(meteredListener{l, p}) }()
	go func() { failed <- server.Serve(p.self) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

func (p *Port) newServer(ctx context.Context, handler http.Handler) *http.Server {
	// The listener takes TLS off, so the server sees even HTTP/2 in the clear.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:           p.meter(allowOrigins(p.origins, handler)),
		Protocols:         &protocols,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConnection,
		ErrorLog:          slog.NewLogLogger(p.log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       -1, // see closeWhenIdle
		ConnState:         p.closeWhenIdle,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreams,
			MaxReadFrameSize:              maxFrameBytes,
			MaxReceiveBufferPerConnection: receiveWindow,
			MaxReceiveBufferPerStream:     receiveWindow,
			SendPingTimeout:               writeTimeout,
			PingTimeout:                   writeTimeout,
			WriteByteTimeout:              writeTimeout,
		},
	}
}

// closeWhenIdle stands in for the server's own timer. When HTTP/2 loses a
// connection that has calls open, it starts that timer again. All that the
// connection held would then stay in memory, uncounted, for idleTimeout.
func (p *Port) closeWhenIdle(conn net.Conn, state http.ConnState) {
	if c, ok := conn.(*meteredConn); ok && state == http.StateIdle && c.account.open.Err() == nil {
		c.account.idle.Reset(p.idleAfter)
	} else if ok {
		c.account.idle.Stop()
	}
}

func (p *Port) exempts(addr netip.Addr) bool {
	return slices.ContainsFunc(p.exempt, func(prefix netip.Prefix) bool { return prefix.Contains(addr) })
}

// SelfAddr is the address at which the client that Self returns finds the port.
const SelfAddr = "http://self"

// Self returns a client that reaches the port's handler from inside the
// process. It needs no certificate, and is not limited.
func (p *Port) Self() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: p.self.dial, DisableCompression: true}}
}

// pipeListener accepts connections that are dialled in this process.
type pipeListener struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func newPipeListener() *pipeListener {
	l := &pipeListener{conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	return l
}

func (l *pipeListener) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "self"} }
