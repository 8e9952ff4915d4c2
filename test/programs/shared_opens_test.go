package programs

import "testing"

// TestSharedOpens repeats, with --shared-opens, the scenarios that do not expect one host's opens to be isolated.
func TestSharedOpens(t *testing.T) {
	scenarios := listSharingScenarios(t)
	for name, run := range listHandleScenarios() {
		scenarios[name] = run
	}
	for _, name := range []string{
		"lock-advances-one-handle", "concurrent-opens", "unsaved-visibility", "lock-scope",
		"extending-rewrite", "own-saves",
	} {
		delete(scenarios, name)
	}
	for name, test := range map[string]func(*testing.T){
		"programs": TestPrograms, "posix": TestPosixSuiteOfGoFuse, "options": TestOptions,
		"handles": func(t *testing.T) { runScenarios(t, scenarios) },
	} {
		t.Run(name, test)
	}
}
