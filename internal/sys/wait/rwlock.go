package wait

import "sync"

// RWLock is a sync.RWMutex that may be held while its holder waits for a timer or the network. Like a [Lock], it lets a
// simulated clock go on. A writer that waits goes before new readers, and the readers that wait go before the next writer. Its zero value is unlocked.
type RWLock struct {
	mu      sync.Mutex
	changed sync.Cond

	readers, waitingReaders, waitingWriters int
	writing                                 bool
	writes                                  uint64 // counts those that have ended
}

func (l *RWLock) sleep() {
	if l.changed.L == nil {
		l.changed.L = &l.mu
	}
	l.changed.Wait()
}

// Lock waits until nobody else has the lock.
func (l *RWLock) Lock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waitingWriters++; l.writing || l.readers > 0; {
		l.sleep()
	}
	l.waitingWriters, l.writing = l.waitingWriters-1, true
}

// Unlock undoes Lock. Any goroutine may call it.
func (l *RWLock) Unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.writing {
		panic("the lock is not held for writing")
	}
	l.readers, l.waitingReaders, l.writing, l.writes = l.waitingReaders, 0, false, l.writes+1
	l.changed.Broadcast()
}

// TryRLock is RLock if that would not wait. It reports whether it has the lock.
func (l *RWLock) TryRLock() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.letReaderIn()
}

func (l *RWLock) letReaderIn() bool {
	if l.writing || l.waitingWriters > 0 {
		return false
	}
	l.readers++
	return true
}

// RLock waits until it shares the lock with other readers.
func (l *RWLock) RLock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.letReaderIn() {
		return
	}
	l.waitingReaders++
	for seen := l.writes; l.writes == seen; { // Unlock then counts it among the readers.
		l.sleep()
	}
}

// RUnlock undoes RLock.
func (l *RWLock) RUnlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers--; l.readers < 0 {
		panic("the lock is not held for reading")
	}
	if l.readers == 0 && l.waitingWriters > 0 {
		l.changed.Broadcast()
	}
}
