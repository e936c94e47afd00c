module github.com/kestrel-bridge/kestrel

go 1.26

require (
	github.com/alecthomas/kong v1.17.0
	github.com/prysmaticlabs/gohashtree v0.0.4-beta
)

require github.com/klauspost/cpuid/v2 v2.0.9 // indirect
