package load

// maxInFlight bounds the requests that await an answer.
const maxInFlight = 8192
