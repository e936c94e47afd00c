package wait

import "sync"

// Lock is a mutex that may be held while a disk hangs, or while its holder waits for an [RWLock]. A wait for a sync.Mutex would stop a simulated clock, and so the hang
// would never end. Its zero value is unlocked.
type Lock struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until it has the lock.
func (l *Lock) Lock() {
	l.once.Do(func() { l.held = make(chan struct{}, 1) })
	l.held <- struct{}{}
}

// Unlock lets go of the lock.
func (l *Lock) Unlock() { <-l.held }
