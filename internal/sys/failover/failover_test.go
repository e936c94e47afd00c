package failover

import "testing"

func TestEveryStrideVisitsEveryReplica(t *testing.T) {
	for replicas := 1; replicas <= 12; replicas++ {
		for draw := range uint64(replicas) {
			stride, visited := Stride(replicas, draw), map[int]bool{}
			for try := range replicas {
				visited[try*stride%replicas] = true
			}
			if len(visited) != replicas {
				t.Errorf("a stride of %d visits %d of %d", stride, len(visited), replicas)
			}
		}
	}
}
