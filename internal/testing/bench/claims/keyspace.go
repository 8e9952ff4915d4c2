package claims

import (
	"math/big"
	"path"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// Both sides read every document, but its rank modulo classCount decides how it is written. If
// both sides wrote the popular documents, most saves would race with a PUT instead of 0.1%.
const (
	editedClass = iota
	overwrittenClass
	replacedClass
	classCount
)

const intakeDirectory = "claims/intake"

// keyspace maps popularity ranks to keys. The set of keys depends only on the counts, and the
// seed permutes it.
type keyspace struct {
	layer         simdata.Layer
	documentCount int
	// claimStride spreads the claims evenly over a layer that has more than documentCount documents.
	claimStride        int
	multiplier, offset int
	// inverse is that of multiplier, modulo documentCount.
	inverse int
}

func newKeyspace(config *Config) keyspace {
	count := config.DocumentCount
	keys := keyspace{layer: config.Cluster.BaseLayer, documentCount: count, offset: int(config.Seed % uint64(count))}
	if keys.layer.Count < count {
		keys.layer = simdata.Layer{Count: count, SizeDivisor: config.SizeDivisor}
	}
	keys.claimStride = keys.layer.Count / count
	// A multiplier that is coprime to count gives a permutation. One near the golden ratio of
	// count keeps the popular documents in different directories.
	for keys.multiplier = int(0.6180339887 * float64(count)); !areCoprime(keys.multiplier, count); {
		keys.multiplier++
	}
	keys.inverse = int(new(big.Int).ModInverse(big.NewInt(int64(keys.multiplier)), big.NewInt(int64(count))).Int64())
	return keys
}

func areCoprime(first, second int) bool {
	return new(big.Int).GCD(nil, nil, big.NewInt(int64(first)), big.NewInt(int64(second))).Int64() == 1
}

// getPosition returns the index of a document in key order.
func (k keyspace) getPosition(rank int) int { return (rank*k.multiplier + k.offset) % k.documentCount }

// findSiblingRank returns the rank of the document at index in the claim of rank. The last claim can lack it.
func (k keyspace) findSiblingRank(rank, index int) (sibling int, exists bool) {
	position := k.getPosition(rank)/simdata.DocumentsPerClaim*simdata.DocumentsPerClaim + index
	return (position + k.documentCount - k.offset) * k.inverse % k.documentCount, position < k.documentCount
}

func (k keyspace) getLayerIndex(rank int) int {
	position := k.getPosition(rank)
	document := position % simdata.DocumentsPerClaim
	return (position-document)*k.claimStride + document
}

func (k keyspace) getKey(rank int) string { return k.layer.GetKey(k.getLayerIndex(rank)) }

func (k keyspace) getDirectory(rank int) string { return path.Dir(k.getKey(rank)) }
