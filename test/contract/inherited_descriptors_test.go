package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestScriptReadsWhatItHasWrittenToItsRedirectedOutput(t *testing.T) {
	for name, variant := range map[string]struct{ commands, copy, final string }{
		"child":         {`echo today; cp doc copy; :`, "today\n", "today\n"},
		"last command":  {`echo today; exec cp doc copy`, "today\n", "today\n"},
		"pipeline":      {`echo today; cat doc | cat > copy; echo more`, "today\n", "today\nmore\n"},
		"longer":        {`echo today and tomorrow; cat doc > copy; :`, "today and tomorrow\n", "today and tomorrow\n"},
		"size by name":  {`echo today; stat -c %s doc > copy; :`, "6\n", "today\n"},
		"truncation":    {`cp doc copy; echo today`, "", "today\n"},
		"child appends": {`echo a; sh -c 'echo x >> doc'; cp doc copy; :`, "a\nx\n", "a\nx\n"},
		"child edits":   {`echo today; sh -c 'printf T 1<> doc'; cp doc copy; :`, "Today\n", "Today\n"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("doc", "yesterday\n")
			f.Hosts[0].RunScript("(exec > doc; " + variant.commands + ")")
			f.WaitForTree(e2e.Tree{"doc": variant.final, "copy": variant.copy})
		})
	}
}

func TestReadOfInheritedChangesPublishesNothing(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import subprocess
write_file(local + "doc", b"yesterday")
descriptor = os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"today")
require_equal(subprocess.check_output(["cat", local + "doc"], pass_fds=[descriptor]), b"today")
require_equal(subprocess.check_output(["cat", local + "doc"]), b"yesterday")
require_equal(subprocess.check_output(["stat", "-c%s", local + "doc"], pass_fds=[descriptor]), b"5\n")
require_equal(os.stat(local + "doc").st_size, 9)
os.set_inheritable(descriptor, True)
require_equal([read_file(host + "doc") for host in (local, remote)], [b"yesterday"] * 2)
os.close(descriptor)`)
}

func TestKillBeforeTheFirstWriteOfARedirectionLeavesThePreviousRevision(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("printf old | tee killed finished survived piped")
	_, err := f.Hosts[0].TryScript(`bash -c 'sh -c "kill -9 \$\$" > killed; exit $?'`)
	require.ErrorContains(t, err, "exit status 137")
	f.Hosts[0].RunScript(`bash -c 'sh -c : > finished; :'`)
	f.Hosts[0].RunScript(`bash -c 'env --default-signal=PIPE yes 2> piped | head -1'`)
	f.RunPython(`
import signal
(killed, killed_writer), (finished, finished_writer) = os.pipe(), os.pipe()
opener = os.fork()
if opener == 0:
    descriptor = os.open(local + "survived", os.O_WRONLY | os.O_TRUNC)
    os.close(os.dup(descriptor))
    if os.fork() == 0:
        os.read(killed, 1)
        os.write(descriptor, b"new")
        os.close(descriptor)
        os._exit(0)
    os.kill(os.getpid(), signal.SIGKILL)
os.close(finished_writer)
os.waitpid(opener, 0)
os.write(killed_writer, b"x")
os.read(finished, 1)`)
	f.WaitForTree(e2e.Tree{"killed": "old", "finished": "", "piped": "", "survived": "new"})
}

// dash opens the file of a redirection before its fork.
func TestKnownBugKillOfTheOpenersChildBeforeItsFirstWriteEmptiesTheFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "kill of a child before its first write",
		e2e.UseSharedCluster(t).FindViolation("old", `
import subprocess
write_file(local + "doc", b"old")
descriptor = os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
subprocess.run(["sh", "-c", "kill -9 $$"], stdout=descriptor)
os.close(descriptor)
print(read_file(local + "doc").decode())`))
}
