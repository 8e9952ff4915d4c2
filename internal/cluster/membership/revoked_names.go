package membership

import (
	"fmt"
	"strconv"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// A site does not know the serials that an earlier one has issued. So it also revokes a name, by a Revocation whose
// Serial is no hexadecimal number. That needs cluster version 5.

func formatNamePrefix(name string) string { return fmt.Sprintf("name-%x-", name) }

// FormatNameRevocation returns the Serial that revokes each certificate of name from before endTime, in Unix seconds.
func FormatNameRevocation(name string, endTime int64) string {
	return formatNamePrefix(name) + strconv.FormatInt(endTime, 10)
}

// isNameRevoked is false for a gateway and its NFS hosts, since the gateways of earlier sites are refused anyway.
func (t *Topology) isNameRevoked(identity pki.Identity) bool {
	if t.Site == 0 || identity.NodeID != 0 {
		return false
	}
	prefix := formatNamePrefix(identity.Name)
	start, _ := t.findRevocation(prefix)
	for _, revocation := range t.Revocations[start:] {
		suffix, hasName := strings.CutPrefix(revocation.Serial, prefix)
		if !hasName {
			break
		}
		endTime, err := strconv.ParseInt(suffix, 10, 64)
		if err != nil || identity.IssueTime < endTime {
			return true
		}
	}
	return false
}
