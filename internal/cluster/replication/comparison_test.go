package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

func TestOnlyAnUpgradeToleratesZeroFieldsAtTheEndOfATuple(t *testing.T) {
	encodeTuple := func(fields ...any) []byte {
		encoded, err := msgp.AppendIntf(nil, fields)
		require.NoError(t, err)
		return encoded
	}
	previous := encodeTuple(1, []any{"a"}, encodeTuple(2))
	for name, test := range map[string]struct {
		value        []byte
		isEquivalent bool
	}{
		"zero fields":              {encodeTuple(1, []any{"a"}, encodeTuple(2), 0, nil, "", false, []any{0}), true},
		"in a nested tuple":        {encodeTuple(1, []any{"a", 0}, encodeTuple(2)), true},
		"in a payload":             {encodeTuple(1, []any{"a"}, encodeTuple(2, nil)), true},
		"a new field with a value": {encodeTuple(1, []any{"a"}, encodeTuple(2), 0, []any{7}), false},
		"another value":            {encodeTuple(1, []any{"b"}, encodeTuple(2)), false},
		"another payload":          {encodeTuple(1, []any{"a"}, encodeTuple(3)), false},
		"an absent row":            {nil, false},
		"no tuple":                 {[]byte{0xdd, 0xff, 0xff, 0xff, 0xff}, false},
	} {
		require.Equal(t, test.isEquivalent, UpgradeComparison.AreEqual(previous, test.value), name)
		require.Equal(t, test.isEquivalent, UpgradeComparison.AreEqual(test.value, previous), name)
		require.False(t, ExactComparison.AreEqual(previous, test.value), name)
	}
}
