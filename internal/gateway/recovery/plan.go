package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// maxOrderedPassCount bounds the passes for a chain of renames. The rest of the chain uses backups, as a cycle does.
const maxOrderedPassCount = 16

// maxStoreClockSkew is the difference between clocks beyond which S3 refuses a signature.
const maxStoreClockSkew = 15 * time.Minute

// exportPlan decides what a recovery writes to the bucket. The shards can be from different times, so a
// file can have two entries or none, and no single shard can tell whether an object is still needed.
//
// Invariant: a current version is deleted or replaced only if a program has unlinked its file, or if
// afterwards another current version has that file, or the one that was renamed over it.
type exportPlan struct {
	*recovery
	tree  directoryTree
	keys  map[string]*inspectedKey
	files map[model.InodeID][]*survivingFile
	// referrers has the unexported files by the keys of their Sync.Source and Sync.Replaced.
	referrers map[string][]*survivingFile
	// formerShards and replacers have the departures that traceOwners has found. The replacer of an unlinked inode is 0.
	formerShards map[model.InodeID][]statemachine.ShardID
	replacers    map[model.InodeID]model.InodeID
	// isFinal has the keys that this run neither writes again nor deletes.
	isFinal map[string]bool
	backups []backup
	report  Report
	// exported has the versions with the bytes of saves and moved files, by the shards of their keys.
	exported map[statemachine.ShardID][]model.ObjectRef
	// hasLostPage means that the rows of an evicted page are missing.
	hasLostPage bool
}

type survivingFile struct {
	namespace.SurvivingEntry
	key string
	// isStored means that the current version of a final key has the file's bytes.
	isStored bool
}

// backup is the conflict copy of a replaced version. It has a row of the report on shard.
type backup struct {
	original *inspectedKey
	copy     model.ObjectRef
	shard    statemachine.ShardID
}

func (f *survivingFile) getShard() statemachine.ShardID { return f.File.Location.Directory.Home() }

// includes reports whether f has the content of owner, which may be nil, or a later one.
func (f *survivingFile) includes(owner *keytable.Owner) bool {
	return owner != nil && owner.Inode == f.File.Inode && f.Change >= owner.Change && f.Revision >= owner.Revision
}

// isVersion reports whether version, which may be nil, is current.
func (k *inspectedKey) isVersion(version *model.ObjectRef) bool {
	return version != nil && version.Key == k.Current.Key && bucket.IsSameVersion(version, &k.Current)
}

func newExportPlan(run *recovery) *exportPlan {
	return &exportPlan{
		recovery: run, tree: directoryTree{}, keys: map[string]*inspectedKey{}, files: map[model.InodeID][]*survivingFile{},
		referrers: map[string][]*survivingFile{}, formerShards: map[model.InodeID][]statemachine.ShardID{},
		replacers: map[model.InodeID]model.InodeID{}, isFinal: map[string]bool{},
		exported: map[statemachine.ShardID][]model.ObjectRef{},
	}
}

func (p *exportPlan) exportSaves(ctx context.Context) error {
	if err := p.scanShards(ctx); err != nil {
		return err
	}
	var names []string
	for _, files := range p.files {
		for _, file := range files {
			names = append(names, file.key)
		}
	}
	if err := p.inspectFurtherKeys(ctx, names); err != nil {
		return err
	}
	pending, isOrdered := p.selectUnexportedFiles(), true
	if err := p.keepDisplacedVersions(ctx, pending); err != nil {
		return err
	}
	for passCount := 1; len(pending) > 0; passCount++ {
		deferred, err := p.runExportPass(ctx, pending, isOrdered)
		if err != nil {
			return err
		}
		pending, isOrdered = deferred, len(deferred) < len(pending) && passCount < maxOrderedPassCount
	}
	return nil
}

// inspectFurtherKeys adds those of names to p.keys that it lacks.
func (p *exportPlan) inspectFurtherKeys(ctx context.Context, names []string) error {
	slices.Sort(names)
	uninspected := map[statemachine.ShardID][]string{}
	for _, name := range slices.Compact(names) {
		if shard := p.getKeyShard(name); p.keys[name] == nil {
			uninspected[shard] = append(uninspected[shard], name)
		}
	}
	return sendBatches(ctx, p.recovery, uninspected, func(keys []string) recoveryRequest {
		return recoveryRequest{Step: stepInspectKeys, Keys: keys}
	}, p.addKeys)
}

func (r *recovery) getKeyShard(key string) statemachine.ShardID {
	return keytable.GetShard(key, r.Router.ShardCount())
}

func (p *exportPlan) addKeys(_ *recoveryRequest, reply *recoveryReply) {
	for _, key := range reply.Keys {
		p.keys[key.Current.Key] = &key
	}
}

// scanShards reads the directories, marked keys and files of all shards, and stores their annotations.
func (p *exportPlan) scanShards(ctx context.Context) error {
	err := p.callShards(ctx, recoveryRequest{Step: stepScanDirectories}, func(_ *recoveryRequest, reply *recoveryReply) {
		p.tree.addRemainder(&reply.Remainder)
		p.hasLostPage = p.hasLostPage || reply.HasLostPage
	})
	if err != nil {
		return err
	}
	moved := map[statemachine.ShardID][]model.InodeID{}
	for _, id := range p.tree.resolvePrefixes() {
		moved[id.Home()] = append(moved[id.Home()], id)
	}
	notices, err := p.collectPendingChanges(ctx)
	if err == nil {
		err = p.callShards(ctx, recoveryRequest{Step: stepInspectMarkedKeys}, p.addKeys)
	}
	if err == nil {
		err = p.applyNotices(ctx, notices)
	}
	if err != nil {
		return err
	}
	owners, err := p.traceOwners(ctx)
	if err != nil {
		return err
	}
	annotated := map[statemachine.ShardID][]exportOrder{}
	err = p.runOnShards(ctx, func(ctx context.Context, shard statemachine.ShardID) error {
		request := recoveryRequest{Shard: shard, Step: stepScanFiles, Selected: slices.Concat(owners, moved[shard])}
		slices.Sort(request.Selected)
		return p.callShard(ctx, request, func(_ *recoveryRequest, reply *recoveryReply) {
			p.addFiles(shard, &reply.Remainder)
			for _, location := range reply.Remainder.Annotated {
				annotated[shard] = append(annotated[shard], p.makeOrder(location))
			}
		})
	})
	if err != nil {
		return err
	}
	return sendBatches(ctx, p.recovery, annotated, func(orders []exportOrder) recoveryRequest {
		return recoveryRequest{Step: stepStoreAnnotations, Orders: orders}
	}, nil)
}

func (p *exportPlan) makeOrder(location model.Location) exportOrder {
	order := exportOrder{Location: location}
	if node := p.tree[location.Directory]; node != nil {
		order.Prefix, order.UncheckedPrefixes = node.prefix, node.pendingPrefixes
		if location.Name == "" {
			order.FormerPermissions = node.formerPermissions
		}
	}
	return order
}

func (p *exportPlan) addFiles(shard statemachine.ShardID, remainder *namespace.Remainder) {
	if known, isBehind := p.completeUntil[shard]; isBehind {
		p.completeUntil[shard] = max(known, remainder.LastChangeTime)
	}
	for _, entry := range remainder.Entries {
		key := p.getKey(entry.File.Location)
		p.files[entry.File.Inode] = append(p.files[entry.File.Inode], &survivingFile{SurvivingEntry: entry, key: key})
	}
}

// traceOwners returns the owners of the marked keys and the inodes that have replaced them.
func (p *exportPlan) traceOwners(ctx context.Context) ([]model.InodeID, error) {
	var untraced []model.InodeID
	isListed := map[model.InodeID]bool{}
	addInode := func(inode model.InodeID) {
		if inode != 0 && !isListed[inode] {
			isListed[inode], untraced = true, append(untraced, inode)
		}
	}
	for _, key := range p.keys {
		if key.Owner != nil {
			addInode(key.Owner.Inode)
		}
	}
	for len(untraced) > 0 {
		request := recoveryRequest{Step: stepListDepartures, Selected: untraced}
		untraced = nil
		err := p.callShards(ctx, request, func(request *recoveryRequest, reply *recoveryReply) {
			for _, departure := range reply.Departures {
				if p.formerShards[departure.Inode] = append(p.formerShards[departure.Inode], request.Shard); departure.IsDestroyed {
					p.replacers[departure.Inode] = departure.Replacer
					addInode(departure.Replacer)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(isListed)), nil
}

// selectUnexportedFiles leaves out the old entry of a rename whose new entry has survived too.
func (p *exportPlan) selectUnexportedFiles() (pending []*survivingFile) {
	for _, files := range p.files {
		for _, file := range files {
			key := p.keys[file.key]
			latest := slices.MaxFunc(files, func(left, right *survivingFile) int {
				return cmp.Compare(left.RenameCount, right.RenameCount)
			})
			switch isRenamed := !file.HasOtherNames && latest.RenameCount > file.RenameCount; {
			case isRenamed && latest.Revision == file.Revision:
			case file.Sync.HasExported(file.key, file.Change) && !key.IsLate:
				if file.isStored = key.isVersion(file.Sync.Source) && !key.IsReleased && !isRenamed; file.isStored {
					p.isFinal[file.key] = true
				}
			default:
				pending = append(pending, file)
				for _, version := range []*model.ObjectRef{file.Sync.Source, file.Sync.Replaced} {
					if version != nil {
						p.referrers[version.Key] = append(p.referrers[version.Key], file)
					}
				}
			}
		}
	}
	return pending
}

// listSuccessors returns the files that have the content of the current version of key, or a later one.
func (p *exportPlan) listSuccessors(key *inspectedKey) (successors []*survivingFile) {
	candidates := p.referrers[key.Current.Key]
	if owner := key.Owner; owner != nil {
		candidates = slices.Concat(candidates, p.files[owner.Inode])
		if replacer := p.findLastReplacer(owner.Inode); replacer != owner.Inode {
			successors = slices.Clone(p.files[replacer])
		}
	}
	for _, file := range candidates {
		if key.isVersion(file.Sync.Source) || file.includes(key.Owner) {
			successors = append(successors, file)
		}
	}
	return successors
}

func (p *exportPlan) isStoredElsewhere(key *inspectedKey) bool {
	return slices.ContainsFunc(p.listSuccessors(key), func(file *survivingFile) bool { return file.isStored })
}

// findLastReplacer returns the last inode in the chain of renames over owner, or 0 if a program has unlinked that.
func (p *exportPlan) findLastReplacer(owner model.InodeID) model.InodeID {
	for range len(p.replacers) {
		replacer, isDestroyed := p.replacers[owner]
		if !isDestroyed {
			break
		}
		owner = replacer
	}
	return owner
}

func (p *exportPlan) isUnlinked(key *inspectedKey) bool {
	return key.IsUnlinked || key.Owner != nil && p.findLastReplacer(key.Owner.Inode) == 0
}

// isDeletedLater reports whether the lost gateways can have exported file, whose key has been deleted since.
func (p *exportPlan) isDeletedLater(key *inspectedKey, file *survivingFile) bool {
	completeUntil, isBehind := p.completeUntil[file.getShard()]
	return isBehind && key.UnknownDeleteTime > max(0, completeUntil-int64(maxStoreClockSkew))
}

// precedesFile reports whether the current version of key, or its absence, is known to be older than the name of file.
func (p *exportPlan) precedesFile(key *inspectedKey, file *survivingFile) bool {
	referrers := p.referrers[file.key]
	_, isBehind := p.completeUntil[file.getShard()]
	if key.Current.Version == "" {
		return !p.isDeletedLater(key, file) && (key.IsKnown || !slices.Contains(referrers, file))
	}
	return p.isUnlinked(key) || key.IsKnown && (!isBehind || p.getKeyShard(file.key) == file.getShard()) ||
		key.Owner != nil && slices.Contains(p.formerShards[key.Owner.Inode], file.getShard()) ||
		len(p.listSuccessors(key)) > 0 ||
		slices.ContainsFunc(referrers, func(other *survivingFile) bool { return key.isVersion(other.Sync.Replaced) })
}

// runExportPass exports at most one of pending to each key, and returns the others. With isOrdered it also
// defers each file whose key has a version that is still needed.
func (p *exportPlan) runExportPass(
	ctx context.Context, pending []*survivingFile, isOrdered bool,
) (deferred []*survivingFile, err error) {
	orders := map[statemachine.ShardID][]exportOrder{}
	fileAt := map[model.Location]*survivingFile{}
	isTaken := map[string]bool{}
	for _, file := range pending {
		key, order := p.keys[file.key], p.makeOrder(file.File.Location)
		if !p.isFinal[file.key] && p.precedesFile(key, file) {
			order.Replaceable, order.LastImport, order.ExportedInode = &key.Current, key.LastImport, key.ExportedInode
			order.NeedsBackup = key.Current.Version != "" && !p.isUnlinked(key) && !p.isStoredElsewhere(key) &&
				!slices.Contains(p.listSuccessors(key), file)
		}
		if isTaken[file.key] || order.NeedsBackup && isOrdered {
			deferred = append(deferred, file)
			continue
		}
		order.NeedsBackup = order.NeedsBackup && !isMarkerVersion(&key.Current)
		order.IsDeletedLater = order.Location.Name == "" && p.isDeletedLater(key, file)
		isTaken[file.key], fileAt[order.Location] = true, file
		orders[file.getShard()] = append(orders[file.getShard()], order)
	}
	makeRequest := func(orders []exportOrder) recoveryRequest { return recoveryRequest{Step: stepExport, Orders: orders} }
	return deferred, sendBatches(ctx, p.recovery, orders, makeRequest,
		func(request *recoveryRequest, reply *recoveryReply) {
			for index, result := range reply.Results {
				p.addResult(fileAt[request.Orders[index].Location], &result)
			}
		})
}

func (p *exportPlan) addResult(file *survivingFile, result *exportResult) {
	if p.isFinal[file.key], file.isStored = true, result.Stored != nil; file.isStored {
		p.isFinal[result.Stored.Key] = true
	}
	if stored := result.Stored; stored != nil && stored.Key == file.key && stored.Size > 0 {
		shard := p.getKeyShard(stored.Key)
		p.exported[shard] = append(p.exported[shard], *stored)
	}
	if result.Backup != nil {
		p.backups = append(p.backups, backup{p.keys[file.key], *result.Backup, file.getShard()})
	}
	if result.Save == (RecoveredSave{Key: file.key}) {
		p.report.ExportedCount++
	} else {
		p.report.Exceptions = append(p.report.Exceptions, result.Save)
	}
}

// deleteObsolete follows exportSaves, so the old key of a renamed file outlives the creation of its new one.
func (p *exportPlan) deleteObsolete(ctx context.Context) error {
	backups, err := p.releaseBackups(ctx)
	if err != nil {
		return err
	}
	// A marker stays while its prefix has other keys, so the deepest keys go first.
	byDepth := map[int]map[statemachine.ShardID][]model.ObjectRef{}
	for _, version := range append(p.listObsoleteVersions(), backups...) {
		depth, shard := strings.Count(strings.TrimSuffix(version.Key, "/"), "/"), p.getKeyShard(version.Key)
		if byDepth[depth] == nil {
			byDepth[depth] = map[statemachine.ShardID][]model.ObjectRef{}
		}
		byDepth[depth][shard] = append(byDepth[depth][shard], version)
	}
	makeRequest := func(versions []model.ObjectRef) recoveryRequest {
		return recoveryRequest{Step: stepDelete, Obsolete: versions}
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		err := sendBatches(ctx, p.recovery, byDepth[depth], makeRequest, func(_ *recoveryRequest, reply *recoveryReply) {
			p.report.UndeletedKeys = append(p.report.UndeletedKeys, reply.Undeleted...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// releaseBackups returns the backups that are no longer needed, also those of an interrupted run. Their rows say so
// before any is deleted.
func (p *exportPlan) releaseBackups(ctx context.Context) ([]model.ObjectRef, error) {
	rows := map[statemachine.ShardID][]namespace.ReportRow{}
	for _, backup := range p.backups {
		if p.isStoredElsewhere(backup.original) {
			row := makeReportRow(backupRowPrefix+backup.copy.Key, Report{ObsoleteBackup: &backup.copy})
			rows[backup.shard] = append(rows[backup.shard], row)
		}
	}
	err := p.storeRows(ctx, rows)
	if err != nil {
		return nil, err
	}
	report, err := p.readReport(ctx)
	return report.obsoleteBackups, err
}

// listObsoleteVersions also reports each released version that must stay.
func (p *exportPlan) listObsoleteVersions() []model.ObjectRef {
	obsolete := map[model.ObjectRef]bool{}
	for name, key := range p.keys {
		switch {
		case p.isFinal[name] || key.Current.Version == "":
		case p.isUnlinked(key) || p.isStoredElsewhere(key):
			obsolete[key.Current] = true
		case key.IsReleased:
			p.report.UndeletedKeys = append(p.report.UndeletedKeys, UndeletedKey{
				name, "its file was renamed or replaced, and the result can be among the missing changes",
			})
		}
	}
	for _, files := range p.referrers {
		for _, file := range files {
			if source := file.Sync.Source; file.isStored && source != nil && !p.isFinal[source.Key] {
				obsolete[*source] = true
			}
		}
	}
	return slices.Collect(maps.Keys(obsolete))
}
