package wallet

import (
	"crypto"
	"io"
	"sync"
	"time"
)

// timedSigner adds up how long a signer works. It takes one message at a time.
type timedSigner struct {
	crypto.Signer

	mu    sync.Mutex
	spent time.Duration
	since time.Time // It is zero unless a signature is being made.
}

func (s *timedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.mu.Lock()
	s.since = time.Now()
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spent, s.since = s.spent+time.Since(s.since), time.Time{}
	}()
	return s.Signer.Sign(random, message, options)
}

// take returns the time that it has worked since the last call.
func (s *timedSigner) take() (spent time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if spent, s.spent = s.spent, 0; !s.since.IsZero() {
		spent, s.since = spent+time.Since(s.since), time.Now()
	}
	return spent
}
