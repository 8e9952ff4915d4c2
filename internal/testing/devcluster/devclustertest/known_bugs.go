package devclustertest

import "testing"

// ExpectViolation ends the test of a known bug. violation describes the wrong behaviour that the
// test observed. The test fails if violation is nil, so that a fix also removes the known issue.
func ExpectViolation(t testing.TB, caseID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not show: if it is fixed, "+
			"assert the correct behaviour and remove it from the known issues in README.md", caseID)
	}
	t.Logf("known bug %s: %v", caseID, violation)
}
