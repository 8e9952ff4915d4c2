package e2e

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// WaitForOutput waits until script prints expected on host.
func (f *Fixture) WaitForOutput(host *Process, script, expected string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		output, err := host.TryScript(script)
		if err == nil && output != expected {
			return fmt.Errorf("%s printed %q, expected %q", script, output, expected)
		}
		return err
	})
}

func (f *Fixture) RequirePermissions(expected map[string]string) {
	f.T.Helper()
	actual := map[string]string{}
	for path := range expected {
		actual[path] = f.Hosts[0].RunScript("stat -c '%u:%g %a' " + path)
	}
	require.Equal(f.T, expected, actual)
}

func SkipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test changes owners, which needs root")
	}
}

// FindViolation runs a Python program that must succeed, and compares its output with that of a correct mount.
func (f *Fixture) FindViolation(expected, program string) error {
	f.T.Helper()
	if actual := f.RunPython(program); actual != expected {
		return fmt.Errorf("the program printed %q, expected %q", actual, expected)
	}
	return nil
}

const ExclusiveCreateFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// SuspendedScript is a script that waits at its call of `suspend`.
type SuspendedScript struct {
	SignalDirectory string
	result          chan error
}

func (f *Fixture) StartSuspendedScript(script string) *SuspendedScript {
	s := &SuspendedScript{f.T.TempDir(), make(chan error, 1)}
	go func() {
		_, err := f.Hosts[0].TryScript("export signals=" + s.SignalDirectory + `
			suspend() { touch $signals/suspended; until [ -e $signals/resumed -o ! -d $signals ]; do sleep 0.1; done; }
			export -f suspend; ` + script)
		s.result <- err
	}()
	f.WaitUntil(func() error {
		_, err := os.Stat(s.SignalDirectory + "/suspended")
		return err
	})
	return s
}

func (s *SuspendedScript) FinishScript() error {
	return errors.Join(os.WriteFile(s.SignalDirectory+"/resumed", nil, 0o600), <-s.result)
}

func (f *Fixture) WaitForAbsence(host int, path string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if _, err := f.Hosts[host].Stat(path); !errors.Is(err, syscall.ENOENT) {
			return errors.Join(errors.New(path+" exists"), err)
		}
		return nil
	})
}

var (
	ExclusiveFlock   = fileagent.Lock{Kind: fileagent.Flock}
	NonBlockingFlock = fileagent.Lock{Kind: fileagent.Flock, IsNonBlocking: true}
)

const AppendFlags = os.O_WRONLY | os.O_CREATE | os.O_APPEND

func FormatAsUser(uid int, script string) string {
	return fmt.Sprintf("LC_ALL=C setpriv --reuid %d --regid %[1]d --clear-groups bash -ec '%s'", uid, script)
}

func (p *Process) RequireFailure(script, expectedMessage string) {
	p.T.Helper()
	output, err := p.TryScript("export LC_ALL=C; " + script)
	require.Error(p.T, err, script)
	require.Contains(p.T, output, expectedMessage, script)
}
