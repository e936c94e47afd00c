package daemon

import (
	"slices"
	"testing"
	"time"
)

// A user's handshake and withdrawal take these of a turn and of the link.
var oneUser = usage{time: 700 * time.Microsecond, bytes: 5500}

// A download takes bytes and hardly any time, and a user mostly time, of which there are several turns at once.
func TestDownloadsLeaveUsersThreeQuartersOfTheLink(t *testing.T) {
	r := rehearse(4, 100)
	var downloads []*caller
	for host := range 8 {
		downloads = append(downloads, r.seat(host, time.Second, aside))
	}
	for host, c := range downloads {
		r.askAgain(c)
		r.come(10 + host)
	}
	downloaded, used := 0, 0
	for host := 100; host < 4000; {
		for len(r.granted) == 0 {
			r.now = r.again
			r.settle()
		}
		if slices.Contains(downloads, r.granted[0]) {
			downloaded += maxWrite
			r.askAgain(r.play(usage{time: 20 * time.Microsecond, bytes: maxWrite}, aside))
		} else {
			used, host = used+oneUser.bytes, host+1
			r.leave(r.play(oneUser, aside))
			r.come(host)
		}
	}
	if share := float64(used) / float64(used+downloaded); share < 0.74 || share > 0.76 {
		t.Errorf("users had %.2f of the link", share)
	}
}

func TestAReplicaOfEightCoresTakesInHalfASecondOfACrowd(t *testing.T) { // bug 1402
	r := rehearse(Public{}.ForCrowds(8).PublicCores, maxPlaces)
	came := 0
	for r.come(came) != nil {
		came++
	}
	if len(r.granted) != 4 || came != 4+2048 {
		t.Errorf("%d run, of %d who were let in", len(r.granted), came)
	}
	if small, set := (Public{}).ForCrowds(4), (Public{PublicCores: 2}).ForCrowds(8); small.PublicCores != 1 || set.PublicCores != 2 {
		t.Errorf("four cores give %d turns, and a setting of 2 gives %d", small.PublicCores, set.PublicCores)
	}
}
