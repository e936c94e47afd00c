package guest

import "crypto/sha256"

// KeepsMoney reports whether the guest that some terms name is trusted with the money: whatever users send, it makes
// none, loses none, and answers every message. Under any other guest only a watcher can tell that all is well.
func KeepsMoney(sum [sha256.Size]byte) bool { return IsBuiltIn(sum) || IsKernel(sum) }
