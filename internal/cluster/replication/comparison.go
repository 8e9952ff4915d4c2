package replication

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// Comparison says which values of one row on two replicas agree.
type Comparison string

const (
	// NoComparison is the zero value.
	NoComparison Comparison = ""
	// ExactComparison requires equal bytes.
	ExactComparison Comparison = "exact"
	// UpgradeComparison ignores zero fields at the end of a tuple, which the previous cluster version does not encode.
	UpgradeComparison Comparison = "upgrade"
)

// AreEqual reports whether two values agree. An absent row is nil.
func (c Comparison) AreEqual(first, second []byte) bool {
	return bytes.Equal(first, second) || c == UpgradeComparison && areEncodingsEquivalent(first, second)
}

func areEncodingsEquivalent(first, second []byte) bool {
	firstTuple, isFirstTuple := decodeTuple(first)
	secondTuple, isSecondTuple := decodeTuple(second)
	return isFirstTuple && isSecondTuple && areFieldsEquivalent(firstTuple, secondTuple)
}

func decodeTuple(encoded []byte) (tuple []any, isTuple bool) {
	rest, err := msgp.Skip(encoded) // Unlike ReadIntfBytes, it allocates nothing for the lengths in other data.
	if err != nil || len(rest) > 0 {
		return nil, false
	}
	decoded, _, _ := msgp.ReadIntfBytes(encoded) // An error leaves no tuple.
	tuple, isTuple = decoded.([]any)
	return tuple, isTuple
}

func areFieldsEquivalent(first, second any) bool {
	switch first := first.(type) {
	case []any:
		second, isTuple := second.([]any)
		count := min(len(first), len(second))
		return isTuple && slices.EqualFunc(first[:count], second[:count], areFieldsEquivalent) &&
			isZeroField(first[count:]) && isZeroField(second[count:])
	case []byte: // The payload of a message between shards is an encoded tuple.
		second, isBytes := second.([]byte)
		return isBytes && UpgradeComparison.AreEqual(first, second)
	}
	return reflect.DeepEqual(first, second)
}

func isZeroField(field any) bool {
	switch field := field.(type) {
	case nil:
		return true
	case []any:
		return !slices.ContainsFunc(field, func(element any) bool { return !isZeroField(element) })
	case []byte:
		return len(bytes.TrimLeft(field, "\x00")) == 0
	case map[string]any:
		return len(field) == 0
	}
	return reflect.ValueOf(field).IsZero()
}
