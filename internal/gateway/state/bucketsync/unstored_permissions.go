package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An object write without permissions keeps those of the file that it replaces. If the loss of the cluster and of the
// older versions would then expose the file, its import is refused until the bucket has a record of them.

// GetUnstoredPermissions returns the Attributes that an import needs in a record, or fails with status.NotFound.
// It changes nothing, but depends on the time of a command.
var GetUnstoredPermissions = statemachine.NewCommand[keytable.Import, namespace.Metadata](
	1066, "namespace.get_unstored_permissions")

func getUnstoredPermissions(txn *statemachine.Txn, request *keytable.Import) (*namespace.Metadata, error) {
	prefix, component := keymap.SplitKey(request.Key)
	directory, err := getPrefixDirectory(txn, request.Directory, prefix)
	if err == nil {
		location, entry := findComponentEntry(txn, directory.ID, component)
		permissions := findUnstoredPermissions(txn, directory, location, entry, request)
		if permissions != nil {
			return &namespace.Metadata{Attributes: *permissions}, nil
		}
	}
	return nil, status.Errorf(status.NotFound, "the import of key %q needs no permission record", request.Key)
}

// findUnstoredPermissions returns the permissions that request would give to the name at location, if
// request.StoredPermissions would expose them or no version has them, and otherwise nil. replaced is the entry there,
// or nil.
func findUnstoredPermissions(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, replaced *namespace.Entry,
	request *keytable.Import,
) *model.Attributes {
	if request.StoredPermissions == nil {
		return nil
	}
	preview := *request
	if replaced.IsVisible() && replaced.Stat.Kind == request.Kind {
		hasBase := replaced.Sync.RefersTo(request.Key, request.Previous)
		replaced.RestrictSkippedPermissions(txn, &preview.Attributes, request.Skipped, hasBase)
	} else if replaced == nil && request.Kind == model.KindFile && request.Previous != "" {
		_, former := namespace.FindFormerFile(txn, location)
		if former != nil { // resolveImportedAttributes would delete that record.
			replaced = &namespace.Entry{Stat: model.Stat{Kind: model.KindFile, Attributes: former.Attributes}}
		}
	}
	attributes, _ := resolveImportedAttributes(txn, directory, location, replaced, &preview)
	// Otherwise a restore or a new cluster would take outdated ones from an older version.
	isUnstated := hasUnexportedPermissions(replaced, request, attributes) && !request.HasPermissionRecord &&
		txn.ClusterVersion >= 5
	if !isUnstated && !attributes.IsExposedBy(*request.StoredPermissions) {
		return nil
	}
	return new(attributes.GetPermissions())
}

// hasUnexportedPermissions reports whether the version that request replaces can have other permissions than kept,
// which come from replaced.
func hasUnexportedPermissions(replaced *namespace.Entry, request *keytable.Import, kept model.Attributes) bool {
	if !replaced.IsVisible() || request.Previous == "" || replaced.Change <= replaced.Sync.Change {
		return false
	}
	if previous := replaced.Sync.ReplacedPermissions; previous != nil {
		return *previous != kept.GetPermissions()
	}
	return replaced.Sync.PermissionChange != nil
}
