package engine_test

import (
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The simulated programs read nothing, so each of their replacements falls under the rule for retained copies. This
// part of the oracle derives that rule's demands from the model of the bucket alone, and from the order of the users'
// calls.

const temporaryFileLifetime = 10 * time.Second

// recordDestruction records that the file operation id has taken token from its last name.
func (o *oracle) recordDestruction(id statemachine.OperationID, token string) {
	o.replacedFiles[token] = true
	first := o.findFirstVersion(token)
	isUnlink, isSave := id == namespace.Remove.ID, id == namespace.Save.ID
	switch {
	case token == "":
	case first == nil: // A save that the bucket does not have yet.
		isOlderSource := !isSave && o.renamedToken != "" && o.renamedToken < token
		o.retainedTokens[token] = o.retainedTokens[token] || isUnlink || isOlderSource
	case o.foreignVersions[first] && first.ETag == "e"+token && !isUnlink: // An imported PUT with new bytes.
		isInWindow := o.world.now-first.writeTime < o.world.raceWindow.Fixed
		o.retainedTokens[token] = o.retainedTokens[token] || isInWindow
	}
}

// findFirstVersion returns the oldest version with token under any key, or nil.
func (o *oracle) findFirstVersion(token string) (first *modelVersion) {
	for _, history := range o.world.bucket.histories {
		for _, version := range history {
			if version.token == token && (first == nil || version.number < first.number) {
				first = version
			}
		}
	}
	return first
}

// listRetainedTokens returns the tokens of the retained copies in objects, and deletes their keys from it.
func listRetainedTokens(objects map[string]string) (tokens []string) {
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if keymap.IsRetainedKey(key) {
			tokens = append(tokens, objects[key])
			delete(objects, key)
		}
	}
	return tokens
}
