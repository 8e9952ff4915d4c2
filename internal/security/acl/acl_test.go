package acl

import (
	"encoding/binary"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

type entry struct {
	kind, mask uint32
	who        string
}

func encodeEntries(entries ...entry) []byte {
	encoded := binary.BigEndian.AppendUint32(nil, uint32(len(entries)))
	for _, entry := range entries {
		for _, field := range []uint32{entry.kind, 0, entry.mask, uint32(len(entry.who))} {
			encoded = binary.BigEndian.AppendUint32(encoded, field)
		}
		encoded = append(append(encoded, entry.who...), make([]byte, -len(entry.who)&3)...)
	}
	return encoded
}

func TestNFS4ListIsEquivalentOnlyIfTheModeOpensNothing(t *testing.T) {
	owner, everyone := entry{typeAllow, maskRead | maskWrite, "OWNER@"}, entry{typeAllow, maskRead, "EVERYONE@"}
	for name, test := range map[string]struct {
		encoded      []byte
		mode         fs.FileMode
		isEquivalent bool
	}{
		"plain":           {encodeEntries(owner, entry{typeAllow, maskRead, "GROUP@"}, everyone), 0o644, true},
		"private":         {encodeEntries(owner, entry{typeAllow, 0, "GROUP@"}), 0o600, true},
		"named user":      {encodeEntries(owner, entry{typeAllow, maskRead, "1001"}), 0o600, false},
		"mask above list": {encodeEntries(owner, entry{typeAllow, maskRead, "GROUP@"}), 0o660, false},
		"denied group":    {encodeEntries(owner, entry{typeDeny, maskRead, "GROUP@"}, everyone), 0o644, false},
		"truncated":       {encodeEntries(owner)[:22], 0o600, false},
	} {
		require.Equal(t, test.isEquivalent, isEquivalentToMode(test.encoded, test.mode), name)
	}
}
