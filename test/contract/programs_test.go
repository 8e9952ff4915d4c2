package contract

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestEditorsLeaveOnlyFinalNamesAndNoEmptyObjects(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, key := range []string{"vim.txt", "temporary.txt", "inplace.txt"} {
		f.ImportObject(key, "old text\n")
	}
	f.Hosts[0].RunScript(fmt.Sprintf(`
		vim -Nes -u NONE -i NONE --cmd 'set swapfile directory=. updatecount=1 writebackup backupskip=' \
			-c 's/old/new/' -c preserve -c wq vim.txt
		source=%q/source
		echo 'replacement text' > "$source"
		mkdir staging
		rsync --temp-dir="$PWD/staging" "$source" temporary.txt
		rsync --inplace "$source" inplace.txt
		rmdir staging`, t.TempDir()))
	f.WaitForTree(e2e.Tree{
		"vim.txt": "new text\n", "temporary.txt": "replacement text\n", "inplace.txt": "replacement text\n",
	})
	for key, bodies := range f.ReadAllVersions() {
		require.NotContains(t, bodies, "", key)
	}
}

func TestSQLiteWithWritersOnThreeHosts(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	const rowsPerHost = 30
	f.Hosts[0].RunScript(`sqlite3 claims.db 'CREATE TABLE claims (host, sequence, body, PRIMARY KEY (host, sequence))'`)
	var group errgroup.Group
	for index, host := range f.Hosts {
		group.Go(func() error {
			_, err := host.TryScript(fmt.Sprintf(`
				for sequence in $(seq %d); do
					echo "BEGIN IMMEDIATE; INSERT INTO claims VALUES (%d, $sequence, randomblob(3000)); COMMIT;"
				done | sqlite3 -bail -cmd '.timeout 120000' claims.db`, rowsPerHost, index))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, host := range f.Hosts {
		output := host.RunScript(
			`sqlite3 -cmd '.timeout 120000' claims.db 'PRAGMA integrity_check; SELECT count(*) FROM claims'`)
		require.Equal(t, fmt.Sprint("ok\n", rowsPerHost*len(f.Hosts)), output)
	}
	database, err := f.Hosts[0].ReadFile("claims.db")
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"claims.db": string(database)})
}

func TestShellToolsAndBucketSeeEachOther(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	scan := e2e.GenerateContent(1, 9<<20)
	f.ImportObject("intake/scan.pdf", scan)
	f.Hosts[0].RunScript("mkdir -p claims/1 empty; cp intake/scan.pdf claims/1/; echo opened > claims/1/notes; touch flag")
	f.Hosts[1].RunScript("echo closed >> claims/1/notes; mv claims/1 claims/2; rm -r intake")
	f.WaitForTree(e2e.Tree{"claims/2/scan.pdf": scan, "claims/2/notes": "opened\nclosed\n", "empty/": "", "flag": ""})
}
