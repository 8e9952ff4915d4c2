package replication

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	// WriteCheckVariable is the environment variable that has the Config.WriteCheck of a process.
	WriteCheckVariable = "DUPLEXFS_CHECK_WRITES"
	// DivergenceMessage is logged for each entry that fails that check.
	DivergenceMessage = "a command had another effect on this replica than on its leader"

	maxLoggedValueBytes   = 1024
	maxLoggedCommandBytes = 256
)

// checkWrites compares the effect of entry, which txn has just run, with the write set of its leader. The replica keeps
// its own effect, as it would without that write set.
func (c Comparison) checkWrites(txn kv.Txn, position Position, entry, leaderWrites []byte) {
	checkedEntryCount.Inc()
	expected := state.DecodeWrites(leaderWrites, entry)
	actual := state.DecodeWrites(state.AppendWrites(nil, txn, entry), entry)
	txn.(kv.Reverter).RevertTo(0)
	getResult := func(writes map[string][]byte, key string) []byte {
		value, isWritten := writes[key]
		if isWritten {
			return value
		}
		return txn.Get([]byte(key))
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		expectedValue, actualValue := getResult(expected, key), getResult(actual, key)
		if !c.AreEqual(expectedValue, actualValue) {
			slog.Error(DivergenceMessage, "shard", position.Group, "index", position.Index, "key", fmt.Sprintf("%x", key),
				"leader_value", formatPrefix(expectedValue, maxLoggedValueBytes),
				"own_value", formatPrefix(actualValue, maxLoggedValueBytes), "commands", formatCommands(entry))
			break
		}
	}
	for key, value := range actual {
		if value == nil {
			txn.Delete([]byte(key))
		} else {
			txn.Set([]byte(key), value)
		}
	}
}

func formatPrefix(data []byte, maxBytes int) string {
	return hex.EncodeToString(data[:min(len(data), maxBytes)])
}

func formatCommands(entry []byte) (commands []string) {
	for command := range splitCommands(entry) {
		commands = append(commands, formatPrefix(command, maxLoggedCommandBytes))
	}
	return commands
}
