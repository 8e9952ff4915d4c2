package engine

import (
	"context"
	"strings"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A refresh costs one request for each directory. In a tree of small directories, one listing without a delimiter
// shows which of them need it. See journal/bugs/rename-without-feed.md.

// maxDigestCount bounds the memory of one import.
const maxDigestCount = 1 << 20

// prefixDigests has, by prefix, the sum of the hashes of the current versions and the subdirectories directly under it.
type prefixDigests map[string]uint64

func hashKeyVersion(key string, version model.VersionID) uint64 {
	return xxhash.Sum64String(key + "\x00" + string(version))
}

// addPrefix requires that root is a prefix of prefix.
func (d prefixDigests) addPrefix(root, prefix string) {
	if _, isKnown := d[prefix]; isKnown {
		return
	}
	if d[prefix] = 0; prefix != root {
		parent, _ := keymap.SplitKey(prefix[:len(prefix)-1])
		d.addPrefix(root, parent)
		d[parent] += hashKeyVersion(prefix, "")
	}
}

// listDigests lists root for as long as each page replaces more requests than the import sends at once.
// It omits the prefixes whose listing is incomplete.
func (e *Engine) listDigests(ctx context.Context, root string) (prefixDigests, error) {
	digests := prefixDigests{}
	for query := (bucket.VersionsRequest{Prefix: root}); ; {
		page, err := e.Store.ListVersions(ctx, query)
		if err != nil {
			return nil, err
		}
		previousCount := len(digests)
		for index := range page.Versions {
			if version := &page.Versions[index]; isCurrentObject(version) {
				prefix, _ := keymap.SplitKey(version.Key)
				digests.addPrefix(root, prefix)
				if digests[prefix] += hashKeyVersion(version.Key, version.Version); version.Version == bucket.NullVersion {
					digests[prefix]++ // That id does not identify the bytes, so the digest must not match.
				}
			}
		}
		if !page.IsTruncated {
			return digests, nil
		}
		if query.KeyMarker = page.NextKeyMarker; len(digests)-previousCount < subtreeConcurrency ||
			len(digests) >= maxDigestCount {
			for prefix := range digests {
				if strings.HasPrefix(query.KeyMarker, prefix) {
					delete(digests, prefix)
				}
			}
			return digests, nil
		}
	}
}

// matchesDigest reports whether directory has exactly the keys and subdirectories that digests has for its prefix.
func (e *Engine) matchesDigest(
	ctx context.Context, directory *namespace.Directory, digests prefixDigests,
) (bool, error) {
	remainder, isListed := digests[directory.Prefix]
	if !isListed {
		return false, nil
	}
	bases, err := (&Repair{Engine: e}).listBases(ctx, &keytable.RangeQuery{
		Prefix: directory.Prefix, Limit: basePageLength,
	})
	if err != nil || len(bases) == basePageLength {
		return false, err
	}
	for _, base := range bases {
		remainder -= hashKeyVersion(base.Key, base.Version)
	}
	for query := (bucketsync.SummaryQuery{Directory: directory.ID, Limit: 2000, OnlyDirectories: true}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, e.Caller, directory.ID.Home(), &query)
		if err != nil {
			return false, err
		}
		for _, entry := range page.Entries {
			remainder -= hashKeyVersion(directory.GetKey(entry.Location.Name, model.KindDirectory), "")
		}
		if query.After = page.Next; query.After == "" {
			return remainder == 0, nil
		}
	}
}
