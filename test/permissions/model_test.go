package permissions

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomChangesKeepTheLastAcknowledgedPermissions")
	seedCount = flag.Uint64("seed-count", 3, "number of its seeds, which share one cluster")
)

const modelStepCount = 10

// Each seed changes its own tree from both sides. All trees then pass a failover, a restore and a recovery together.
func TestRandomChangesKeepTheLastAcknowledgedPermissions(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 2, GatewayArgs: []string{"--shards=3"},
	})
	var trees []*modelTree
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		trees = append(trees, &modelTree{
			fixture: f, name: fmt.Sprint("seed-", seed), random: rand.New(rand.NewPCG(seed, 0)),
			expectedByPath: map[string]permissions{},
		})
	}
	runPhase := func(name string, run func(*modelTree)) {
		isPassed := t.Run(name, func(t *testing.T) {
			for _, tree := range trees {
				t.Run(tree.name, func(t *testing.T) {
					tree.t = t
					run(tree)
				})
			}
		})
		require.True(t, isPassed)
	}
	runPhase("changes", func(tree *modelTree) {
		tree.createDirectories()
		tree.runSteps()
	})

	runPhase("overwrites before a failover", (*modelTree).beginOverwrite)
	f.Gateways[1].Kill()
	runPhase("their saves", (*modelTree).finishOverwrite)
	require.NoError(t, f.Gateways[1].Restart(t.Context()))

	moment := f.MarkTime()
	runPhase("damage", (*modelTree).damageFiles)
	runPhase("restore", func(tree *modelTree) { tree.restoreFiles(moment) })

	runPhase("changes before a recovery", (*modelTree).runSteps)
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.WaitForStatusText("shards without a leader: 4")
	f.RequireCommand("recover", "--lost", "2,3")
	runPhase("recovery", (*modelTree).requireModel)
}

func (m *modelTree) runSteps() {
	steps := []func(){
		m.createFile, m.uploadNewKey, m.changeOnMount, m.changeByPut, m.putWithoutAttributes, m.repeatOutdatedAttributes,
		m.raceTouchWithPut, m.renameFile, m.changeDirectory, func() { m.beginOverwrite(); m.finishOverwrite() },
	}
	m.createFile()
	for range modelStepCount {
		steps[m.random.IntN(len(steps))]()
		m.requireModel()
	}
}

func (m *modelTree) createFile() {
	path := m.makeNewPath()
	require.NoError(m.t, os.WriteFile(m.getMountPath(m.random.IntN(2), path), []byte("created"), 0o600))
	m.changePermissions(m.random.IntN(2), path)
}

func (m *modelTree) uploadNewKey() {
	path := m.makeNewPath()
	m.syncTree()
	m.putObject(path, "uploaded", nil)
	directory := m.directories[strings.Split(path, "/")[0]]
	m.expectedByPath[path] = permissions{directory.uid, directory.gid, directory.mode & 0o666}
	m.syncTree()
}

func (m *modelTree) changeOnMount() { m.changePermissions(m.random.IntN(2), m.selectPath()) }

func (m *modelTree) changeByPut() {
	path, stated := m.selectPath(), m.selectPermissions()
	m.syncTree()
	m.putObject(path, m.makeContent(), stated.formatMetadata())
	m.expectedByPath[path] = stated
	m.syncTree()
}

// putWithoutAttributes races with the export of a change.
func (m *modelTree) putWithoutAttributes() {
	path := m.selectPath()
	m.syncTree()
	m.changePermissions(m.random.IntN(2), path)
	m.putObject(path, m.makeContent(), nil)
	m.syncTree()
}

func (m *modelTree) repeatOutdatedAttributes() {
	path := m.selectPath()
	require.NoError(m.t, os.WriteFile(m.getMountPath(0, path), []byte(m.makeContent()), 0))
	m.syncTree()
	read, err := m.fixture.Bucket.Head(m.t.Context(), m.name+"/"+path, "")
	require.NoError(m.t, err)
	m.changePermissions(m.random.IntN(2), path)
	if m.random.IntN(2) == 0 {
		m.syncTree()
	}
	m.putObject(path, m.makeContent(), read.Metadata.User)
	m.syncTree()
}

func (m *modelTree) raceTouchWithPut() {
	path, content, stated := m.selectPath(), m.makeContent(), m.selectPermissions()
	require.NoError(m.t, os.WriteFile(m.getMountPath(0, path), []byte(content), 0))
	m.syncTree()
	m.fixture.RunScript(0, `touch "$1"`, m.name+"/"+path)
	m.putObject(path, content, stated.formatMetadata())
	m.expectedByPath[path] = stated
	m.waitForPermissions(path) // A version below an export is known only from its event.
}

func (m *modelTree) renameFile() {
	source, target, host := m.selectPath(), m.makeNewPath(), m.random.IntN(2)
	require.NoError(m.t, os.Rename(m.getMountPath(host, source), m.getMountPath(host, target)))
	m.expectedByPath[target] = m.expectedByPath[source]
	delete(m.expectedByPath, source)
}

func (m *modelTree) changeDirectory() {
	name, changed := m.selectDirectory(), m.selectPermissions()
	changed.mode |= 0o111 // Every user can reach every file, so that its own mode decides.
	m.applyPermissions(m.random.IntN(2), name, changed)
	m.directories[name] = changed
}

// beginOverwrite changes the permissions of a file whose old bytes no further user may read.
func (m *modelTree) beginOverwrite() {
	path, host := m.selectPath(), m.random.IntN(2)
	require.NoError(m.t, os.WriteFile(m.getMountPath(host, path), []byte("old bytes"), 0))
	m.syncTree()
	file, err := os.OpenFile(m.getMountPath(host, path), os.O_WRONLY|os.O_TRUNC, 0)
	require.NoError(m.t, err)
	_, err = file.WriteString("new bytes")
	require.NoError(m.t, err)
	m.overwrite = &modelOverwrite{file, path, host}
	former := m.expectedByPath[path]
	for range 2 {
		m.changePermissions(m.random.IntN(2), path)
		readers := m.listReaders(1-host, path)
		require.Subset(m.t, former.listReaders(), readers, "%s had %v", path, former)
		require.Subset(m.t, m.expectedByPath[path].listReaders(), readers, path)
	}
}

// finishOverwrite lets the writer, another host or a PUT win.
func (m *modelTree) finishOverwrite() {
	overwrite := m.overwrite
	switch m.random.IntN(3) {
	case 1:
		require.NoError(m.t, os.WriteFile(m.getMountPath(1-overwrite.host, overwrite.path), []byte(m.makeContent()), 0))
	case 2:
		m.putObject(overwrite.path, m.makeContent(), nil)
	}
	require.NoError(m.t, overwrite.file.Close())
	m.syncTree()
	m.requireModel()
}

func (m *modelTree) damageFiles() {
	for _, path := range m.listPaths() {
		switch m.random.IntN(3) {
		case 1:
			m.applyPermissions(0, path, m.selectPermissions())
		case 2:
			require.NoError(m.t, os.Remove(m.getMountPath(0, path)))
		}
	}
}

// restoreFiles accepts other permissions only for a file that the report names, and only narrower ones.
func (m *modelTree) restoreFiles(moment string) {
	report, err := m.fixture.RunCommand("restore", m.name, "--at", moment)
	m.syncTree()
	for path, expected := range m.expectedByPath {
		if err != nil && strings.Contains(report+err.Error(), path) {
			require.Subset(m.t, expected.listReaders(), m.listReaders(0, path), path)
			m.expectedByPath[path] = m.readPermissions(0, path)
		}
	}
	m.requireModel()
}
