//go:build !amd64

package batchhash

func clearUpperHalves() {}
