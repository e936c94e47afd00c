package applied

import "testing"

func TestReplicasTakeTheirSnapshotsApartAndSoon(t *testing.T) {
	for height := range uint64(30) {
		taken := map[uint64]bool{}
		for place := uint64(1); place <= 5; place++ {
			at := nextTurn(place, height)
			if at < height || at >= height+10 || taken[at] || taken[at-1] || taken[at+1] {
				t.Fatalf("from block %d, replica %d has block %d, beside %v", height, place, at, taken)
			}
			taken[at] = true
		}
	}
}
