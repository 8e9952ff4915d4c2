package devclustertest

import (
	"testing"
	"time"
)

// reproductionTimeout bounds the attempts of ExpectRepeatedViolation.
const reproductionTimeout = 3 * time.Minute

// ExpectRepeatedViolation is ExpectViolation for a known bug that shows in only some calls of findViolation.
func ExpectRepeatedViolation(t testing.TB, caseID string, findViolation func() error) {
	t.Helper()
	var violation error
	attemptCount := 0
	for deadline := time.Now().Add(reproductionTimeout); violation == nil && time.Now().Before(deadline); attemptCount++ {
		violation = findViolation()
	}
	t.Logf("known bug %s took %d attempts", caseID, attemptCount)
	ExpectViolation(t, caseID, violation)
}
