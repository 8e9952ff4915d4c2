// Package ownership owns the record in the bucket that says which cluster serves each prefix. A gateway
// grants nothing unless it has read, within bucket.MaxContactAge, a record that names its cluster.
package ownership

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

const (
	recordFormat = 1
	// maxClaimCount bounds the clusters of one bucket, and maxFormerCount the remembered former owners.
	maxClaimCount  = 4096
	maxFormerCount = 256
)

// record is the body of the object. One object serves the whole bucket, so that a single conditional
// write decides between any two clusters whose prefixes overlap.
type record struct {
	Format int `json:"format"`
	// Revision orders the versions, and gives each another ETag.
	Revision uint64 `json:"revision"`
	// Invariant: no two prefixes overlap, and no cluster has two claims.
	Claims []claim `json:"owners"`
	// FormerClusters lists the clusters that a transfer has displaced, oldest first.
	FormerClusters []string `json:"former_owners,omitempty"`
}

// claim assigns a prefix to a cluster.
type claim struct {
	Prefix  string `json:"prefix"`
	Cluster string `json:"cluster"`
	// Gateway is the address of the gateway that wrote the claim. It only helps an operator find the cluster.
	Gateway string `json:"gateway"`
	// LeaseSeconds is the longest --lease that a gateway of the cluster has had.
	LeaseSeconds int64 `json:"lease_seconds"`
	// WaitSeconds is how long after a gateway first reads this claim a former owner can still act below WaitPrefix.
	WaitSeconds int64  `json:"wait_seconds,omitempty"`
	WaitPrefix  string `json:"wait_prefix,omitempty"`
	// HasGrown means that a second gateway has joined. An earlier disk of the first one would be a majority by itself.
	HasGrown bool `json:"has_grown,omitempty"`
	// Lineage is the token of the gateways that may serve, and Challenge is random while one without it waits. Both are
	// empty before cluster version 5. See lineage.go.
	Lineage   string `json:"lineage,omitempty"`
	Challenge string `json:"challenge,omitempty"`
	// DefaultSettings has the Config.DefaultSettings of the gateway that started last among those that have any. It is
	// empty before cluster version 5.
	DefaultSettings string `json:"default_settings,omitempty"`
}

func decodeRecord(body []byte) (*record, error) {
	decoded := &record{}
	err := json.Unmarshal(body, decoded)
	if err == nil && decoded.Format != recordFormat {
		err = fmt.Errorf("its format is %d, expected %d", decoded.Format, recordFormat)
	}
	return decoded, err
}

func areOverlapping(left, right string) bool {
	return strings.HasPrefix(left, right) || strings.HasPrefix(right, left)
}

func (r *record) clone() *record {
	return &record{recordFormat, r.Revision, slices.Clone(r.Claims), slices.Clone(r.FormerClusters)}
}

// findClaim returns the claim of cluster, or nil.
func (r *record) findClaim(cluster string) *claim {
	index := slices.IndexFunc(r.Claims, func(candidate claim) bool { return candidate.Cluster == cluster })
	if index < 0 {
		return nil
	}
	return &r.Claims[index]
}

// findOverlap returns a claim whose prefix overlaps prefix, or nil.
func (r *record) findOverlap(prefix string) *claim {
	index := slices.IndexFunc(r.Claims, func(candidate claim) bool { return areOverlapping(candidate.Prefix, prefix) })
	if index < 0 {
		return nil
	}
	return &r.Claims[index]
}

func (r *record) isFormer(cluster string) bool { return slices.Contains(r.FormerClusters, cluster) }

// addClaim adds added in place of every claim that overlaps it. added waits until those owners, and the
// ones that they displaced, can no longer act.
func (r *record) addClaim(added claim) error {
	var kept []claim
	added.WaitPrefix = added.Prefix
	for _, other := range r.Claims {
		if other.WaitSeconds > 0 && areOverlapping(other.WaitPrefix, added.Prefix) {
			added.extendWait(other.WaitSeconds, other.WaitPrefix)
		}
		if areOverlapping(other.Prefix, added.Prefix) {
			added.extendWait(other.getExpirySeconds(), other.Prefix)
			r.FormerClusters = append(r.FormerClusters, other.Cluster)
		} else {
			kept = append(kept, other)
		}
	}
	if len(kept) >= maxClaimCount {
		return fmt.Errorf("the bucket has %d owners, which is the limit", len(kept))
	}
	if added.WaitSeconds == 0 {
		added.endWait()
	}
	r.Claims = append(kept, added)
	r.FormerClusters = r.FormerClusters[max(0, len(r.FormerClusters)-maxFormerCount):]
	return nil
}

// getExpirySeconds returns how long the cluster of c can act after the record has ceased to name it. Its
// gateways admit requests and sign writes for bucket.MaxContactAge. A request then takes effect within
// one lease, and a write within bucket.WriteLifetime.
func (c *claim) getExpirySeconds() int64 {
	return roundUpToSeconds(bucket.MaxContactAge) + max(c.LeaseSeconds, roundUpToSeconds(bucket.WriteLifetime))
}

// extendWait takes a prefix that overlaps c.Prefix, so the shorter of it and c.WaitPrefix covers both.
func (c *claim) extendWait(seconds int64, prefix string) {
	c.WaitSeconds = max(c.WaitSeconds, seconds)
	if len(prefix) < len(c.WaitPrefix) {
		c.WaitPrefix = prefix
	}
}

func (c *claim) endWait() { c.WaitSeconds, c.WaitPrefix = 0, "" }

func roundUpToSeconds(duration time.Duration) int64 {
	return int64((duration + time.Second - 1) / time.Second)
}
