// Package pacing tells the kernel how to send on a connection.
//
// At a round trip of 100 ms and 0.1% loss, a sender that halves its rate at each loss cannot keep 2.2 MB/s, and BBR can.
package pacing
