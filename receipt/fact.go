package receipt

import (
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
)

// Fact is Saved, Paid, Rejected, Expired or Balance, whatever the statement's asset. Only for dollars does it equal the statement's "fact".
func Fact(statement map[string]string) string {
	return strings.TrimPrefix(statement["fact"], api.AssetPrefix)
}
