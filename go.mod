module github.com/kestrel-bridge/kestrel

go 1.26

require (
	github.com/alecthomas/kong v1.17.0
	github.com/hdevalence/ed25519consensus v0.2.0
	github.com/prysmaticlabs/gohashtree v0.0.4-beta
)

require (
	filippo.io/edwards25519 v1.0.0 // indirect
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
)
