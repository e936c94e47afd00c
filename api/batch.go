package api

// MaxBatch is the most envelopes in a SubmitBatch, and the most references or keys in a Lookup.
// So many withdrawals fit in one request to the public port, even in JSON.
const MaxBatch = 256
