package claims

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// The clock of generator 1 is an hour ahead of that of generator 0, which checks.
const testClockLead = time.Hour

func makeTestHeader(generatorIndex int, sequence uint64) simdata.Header {
	return simdata.Header{Writer: makeWriter(1, generatorIndex), Sequence: sequence}
}

// makeAccess returns an access of 100 ms from second on, on the clock of generator 0.
func makeAccess(second int, header simdata.Header, isWrite bool) access {
	start := time.Duration(second) * time.Second
	return access{Rank: overwrittenClass, Header: header, Start: start, End: start + time.Second/10, IsWrite: isWrite}
}

// orderAccesses joins the accesses of two generators, whose exchange bounds the clocks only to within 100 s.
func orderAccesses(own, other []access) *sharedDocument {
	for index := range other {
		other[index].Start += testClockLead
		other[index].End += testClockLead
	}
	messages := []accessMessage{{Accesses: own}, {SendTime: 150*time.Second + testClockLead, Accesses: other}}
	convertTimes(messages, 0, 100*time.Second, 200*time.Second)
	return groupAccesses(messages, newHistory(makeWriter(1, 0), 0, 0))[overwrittenClass]
}

func TestOlderVersionOfAnotherGeneratorIsAViolation(t *testing.T) {
	first, second, third := makeTestHeader(0, 7), makeTestHeader(1, 1), makeTestHeader(0, 8)
	orderWithRead := func(readSecond int, header simdata.Header, isSecondRetried bool) *sharedDocument {
		secondWrite := makeAccess(3, second, true)
		secondWrite.WasRetried = isSecondRetried
		return orderAccesses(
			[]access{makeAccess(1, first, true), makeAccess(3, second, false), makeAccess(5, third, true)},
			[]access{makeAccess(1, first, false), secondWrite, makeAccess(readSecond, header, false)},
		)
	}
	document := orderWithRead(6, third, false)
	require.Empty(t, document.findStaleReads())
	require.NoError(t, document.checkFinalVersion(third))
	for _, older := range []simdata.Header{{}, first, second} {
		require.ErrorContains(t, document.checkFinalVersion(older), "older than")
		require.Len(t, orderWithRead(6, older, false).findStaleReads(), 1)
	}
	require.ErrorContains(t, document.checkFinalVersion(makeTestHeader(1, 2)), "no generator wrote")
	require.Empty(t, orderWithRead(5, second, false).findStaleReads(), "the read overlaps the write")
	require.Empty(t, orderWithRead(6, second, true).findStaleReads(), "the first attempt can land late")
}

func TestAccessesHaveNoOrderWithinTheUncertaintyOfTheClocks(t *testing.T) {
	first, second := makeTestHeader(0, 1), makeTestHeader(1, 1)
	require.NoError(t, orderAccesses([]access{makeAccess(1, first, true)},
		[]access{makeAccess(40, second, true)}).checkFinalVersion(first))
	require.Error(t, orderAccesses([]access{makeAccess(1, first, true)},
		[]access{makeAccess(60, second, true)}).checkFinalVersion(first))
}
