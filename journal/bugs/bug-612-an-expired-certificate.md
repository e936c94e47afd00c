# Bug 612: an expired certificate was served in silence

**How it showed.** Every client refused the node, while it said `ready`, logged nothing and had no metric.

**The fix** (`internal/sys/daemon/certificate.go`), for every kind of node. From three weeks before any certificate of its chain expires, it warns each hour. Once its own has expired, or while that is not yet valid, it logs an error and is not ready.
`kestrel_public_certificate_expiry_timestamp_seconds` feeds two alerts. The page comes two days early, since Prometheus may refuse the expired certificate too.

It still starts and runs. Seats and peers use other keys, so stopping would turn an expired certificate into a halted ledger or an absent validator. An expired issuer in the chain only warns, since clients may know another path.

**The tests** are `TestAPortWarnsBeforeItsCertificateExpiresAndIsNotReadyAfterwards`, on a simulated clock, and a case in `deploy/alerts_test.yml`.

**What is left.** A node does not watch the expiry of an authority in `ca.pem`. Those from `kestrel init` expire with the certificates that they issued.
