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
	LogViolation(t, caseID, violation)
}

// LogViolation is ExpectViolation for a known bug that shows in only some runs. It never fails the test.
func LogViolation(t testing.TB, caseID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Logf("known bug %s did not show in this run", caseID)
		return
	}
	t.Logf("known bug %s: %v", caseID, violation)
}
