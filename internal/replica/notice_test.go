package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestANoticeDoesNotRunWhileFullDisksRefuseEveryWithdrawal(t *testing.T) { // bug 1841
	for name, fill := range map[string]func(*stream){
		"every disk": func(s *stream) {
			for _, m := range s.members {
				m.usedGB.Store(999)
			}
		},
		"all but the leader's": func(s *stream) {
			for _, m := range s.members {
				if m != s.leader {
					m.usedGB.Store(999)
				}
			}
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			const notice = 20
			s := newDefaultStream(t, func(c *chain.Constants) { c.UnbondBlocks, c.MoveLifetime = notice, 10*notice })
			fill(s)
			time.Sleep(5 * time.Second)
			s.amend(nil)
			announced := s.status().Height
			s.await("a notice's worth of blocks", func() bool { return s.status().Height > announced+notice })
			leaving := s.sign(streamUser, chain.Withdraw{To: account(streamUser), Amount: 1})
			if _, err := once(s.leader).Submit(s.ctx, &api.SubmitRequest{Envelope: leaving.Encode()}); err == nil {
				t.Fatal("the disks are not full")
			}
			if left := s.status().Amendments.NoticeLeft; left != notice {
				t.Fatalf("%d blocks of %d are left, though no withdrawal could be saved", left, notice)
			}
			for _, m := range s.members {
				m.usedGB.Store(0)
			}
			s.await("the end of the notice", func() bool { return s.status().Amendments.NoticeLeft == 0 })
		})
	}
}
