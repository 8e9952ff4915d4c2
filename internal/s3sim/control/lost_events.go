package control

import (
	"errors"
	"os"
	"strconv"
	"strings"
)

// LostEventLog is the path of a file with the quoted key of each event that FeedFaults.LossRate has dropped, one per
// line. Nodes on one machine can share it, so it outlasts the loss of a node.
type LostEventLog string

// AppendKey does nothing if l is empty.
func (l LostEventLog) AppendKey(key string) error {
	if l == "" {
		return nil
	}
	file, err := os.OpenFile(string(l), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(strconv.Quote(key) + "\n")
	return errors.Join(err, file.Close())
}

// ReadKeys returns the logged keys, and the prefix of each up to its last slash.
func (l LostEventLog) ReadKeys() (map[string]bool, error) {
	content, err := os.ReadFile(string(l))
	keys := map[string]bool{}
	for line := range strings.SplitSeq(string(content), "\n") {
		if key, err := strconv.Unquote(line); err == nil {
			keys[key], keys[key[:strings.LastIndexByte(key, '/')+1]] = true, true
		}
	}
	return keys, err
}
