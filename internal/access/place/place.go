// Package place is what a replica and the authority sign with their keys: credentials, statements and consents.
// Which key holds each place is decided by package roster, which clients need too.
package place

import "github.com/kestrel-bridge/kestrel/internal/rules/roster"

type (
	// Certificate gives a place to a key.
	Certificate = roster.Certificate
	// Roster holds the highest certificate that has been seen for each place.
	Roster = roster.Roster
)

// CertificateSize is the length of an encoded Certificate.
const CertificateSize = roster.CertificateSize

// These decode what Write wrote, and check no signature.
var (
	ReadCertificate = roster.ReadCertificate
	ReadRoster      = roster.ReadRoster
)
