package objects

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// A key lives on the home shard of its directory, so one shard lists a small directory. Two
// irreversible changes, both recorded on the home shard, make a listing consult every shard:
//
//   - The directory gets a subdirectory. MarkParent precedes the first write under it.
//   - The directory grows to splitThreshold keys and is split. The keys that it has by then stay,
//     and each later key lives on the shard of its own hash.
//
// Invariant: a key that has a record never changes its shard, so no data moves.
const (
	splitThreshold = 1024
	// splitCheckInterval is the mean number of writes on a shard between two size checks.
	splitCheckInterval = 512
)

// Misrouted is the Result.Code of a mutation that reached the home shard of a split directory for
// a key that lives elsewhere. The caller reads the Directory and sends the mutation again.
const Misrouted s3error.Code = "Misrouted"

// GetDirectoryName returns key up to and including its last slash.
func GetDirectoryName(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// GetHomeShard returns the home shard of the directory of key.
func GetHomeShard(key string, shardCount int) statemachine.ShardID {
	return statemachine.HashShard(GetDirectoryName(key), shardCount)
}

// GetShard returns the shard of key, a key in the directory d. d may be nil.
func (d *Directory) GetShard(key string, shardCount int) statemachine.ShardID {
	if d != nil && d.IsSplit {
		hash := hashResident(key)
		_, isResident := sort.Find(len(d.Residents)/4, func(index int) int {
			return cmp.Compare(hash, binary.BigEndian.Uint32(d.Residents[4*index:]))
		})
		if !isResident {
			return statemachine.HashShard(key, shardCount)
		}
	}
	return GetHomeShard(key, shardCount)
}

func hashResident(key string) uint32 { return uint32(xxhash.Sum64String(key) >> 32) }

func getDirectory(reader kv.Reader, bucket BucketID, key string) *Directory {
	return kv.GetRecord[Directory](reader, makeKey(tableDirectories, bucket, GetDirectoryName(key)))
}

func isMisrouted(view *statemachine.View, name *Name) bool {
	return GetHomeShard(name.Key, view.ShardCount) == view.Shard &&
		getDirectory(view.Reader, name.Bucket, name.Key).GetShard(name.Key, view.ShardCount) != view.Shard
}

func markParent(txn *statemachine.Txn, directory *Name) {
	if key := directory.makeKey(tableDirectories); txn.Get(key) == nil {
		kv.SetRecord(txn, key, &Directory{})
	}
}

// splitIfLarge splits the directory of name if it is large. It checks a sample of the writes.
func splitIfLarge(txn *statemachine.Txn, name *Name, rank Rank) {
	// Fibonacci hashing keeps the sample from locking onto a periodic workload.
	if uint64(rank)*0x9e3779b97f4a7c15 > 1<<64/splitCheckInterval || GetHomeShard(name.Key, txn.ShardCount) != txn.Shard {
		return
	}
	if directory := getDirectory(txn, name.Bucket, name.Key); directory != nil && directory.IsSplit {
		return
	}
	request := ListRequest{Bucket: name.Bucket, Prefix: GetDirectoryName(name.Key), Delimiter: "/"}
	keyCount, entryCount := 0, 0
	scanEntries(txn, &request, func(entry ListEntry) bool {
		if entryCount++; !entry.IsPrefix {
			keyCount++
		}
		return keyCount < splitThreshold && entryCount < 2*splitThreshold
	})
	if keyCount < splitThreshold {
		return
	}

	residents := map[uint32]bool{}
	for _, request.Listing = range []Listing{AllVersions, Uploads} {
		scanEntries(txn, &request, func(entry ListEntry) bool {
			if !entry.IsPrefix {
				residents[hashResident(entry.Key)] = true
			}
			return true
		})
	}
	directory := &Directory{IsSplit: true}
	for _, hash := range slices.Sorted(maps.Keys(residents)) {
		directory.Residents = binary.BigEndian.AppendUint32(directory.Residents, hash)
	}
	kv.SetRecord(txn, makeKey(tableDirectories, name.Bucket, request.Prefix), directory)
}
