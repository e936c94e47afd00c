package storage

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each call that writing and reading a file makes is hung in its turn.
func TestAWatchdogNamesACallOnceItIsOverdueAndUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 3
		var dog Watchdog
		proceed, done := make(chan struct{}), make(chan error, 1)
		disk := dog.Watch(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			<-proceed
			return nil
		})))
		go func() {
			err := Write(Forgiving{disk}, "/data/file", []byte("text"))
			if err == nil {
				_, err = Read(disk, "/data/file")
			}
			done <- err
		}()
		calls := 0
		for synctest.Wait(); len(done) == 0; synctest.Wait() {
			for range patience {
				if err := dog.Tick(patience); err != nil {
					t.Errorf("call %d was named too soon: %v", calls, err)
				}
			}
			if err := dog.Tick(patience); err == nil || !strings.Contains(err.Error(), " /") {
				t.Errorf("call %d is overdue, and the watchdog says %v", calls, err)
			}
			calls++
			proceed <- struct{}{}
		}
		if err := <-done; err != nil || calls < 10 || dog.Tick(0) != nil {
			t.Errorf("it ended with %v after %d calls, and the watchdog says %v", err, calls, dog.Tick(0))
		}
	})
}
