// Package failover says how a caller finds that a replica has dropped it, and which it asks next. The Go client and the load's users share it.
package failover

import (
	"math/big"
	"net"
	"time"
)

// KeepAlive has a waiting caller learn soon that it was turned away. The public port does that with a reset, which TCP
// never sends again unless a packet of the caller's draws it. A path that loses every packet still gets the usual 150 s.
var KeepAlive = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: 2 * time.Second, Count: 74}

// Stride is how far a caller steps round a list of replicas, for a random draw. Every stride visits them all.
// If each caller stepped by 1, a dead replica's whole share would fall on its neighbour.
func Stride(replicas int, draw uint64) int {
	strides := []int{1}
	for stride := 2; stride < replicas; stride++ {
		if new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(replicas))).Int64() == 1 {
			strides = append(strides, stride)
		}
	}
	return strides[draw%uint64(len(strides))]
}
