package test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	// conditionTimeout is the limit of P3.
	conditionTimeout = 60 * time.Second
	pollInterval     = 100 * time.Millisecond
)

// fixture is the directory of one test. All paths and keys are relative to it.
//
// The test process itself opens nothing on a mount: a fork would flush such a descriptor, and block
// all tests while that mount is paused.
type fixture struct {
	t         *testing.T
	cluster   *devcluster.Cluster
	directory string
	bucket    *s3client.Client
	// hosts has one process on each of the cluster's initial mounts.
	hosts []*process
}

func newFixture(t *testing.T, cluster *devcluster.Cluster) *fixture {
	directory := fmt.Sprintf("%s-%08x", strings.ReplaceAll(t.Name(), "/", "-"), rand.Uint32())
	f := &fixture{t: t, cluster: cluster, bucket: s3client.New(&cluster.Info, directory+"/")}
	creator := f.startProcess(0)
	require.NoError(t, creator.Mkdir(directory))
	creator.Stop()
	f.directory = directory
	for host := range cluster.Info.Mounts {
		f.hosts = append(f.hosts, f.startProcess(host))
	}
	return f
}

// process is a program on one host. Its unexported methods fail the test on an error.
type process struct {
	*fileagent.Agent
	t         *testing.T
	directory string
	// scriptTimeout replaces conditionTimeout for scripts, unless it is 0.
	scriptTimeout time.Duration
}

func (f *fixture) startProcess(host int) *process {
	return f.startProcessOnMount(f.cluster.Info.Mounts[host].Path)
}

func (f *fixture) startProcessOnMount(mountPath string) *process {
	directory := filepath.Join(mountPath, f.directory)
	var agent *fileagent.Agent
	f.waitUntil(func() (err error) {
		agent, err = fileagent.Start(directory)
		return err
	})
	f.t.Cleanup(agent.Stop)
	return &process{Agent: agent, t: f.t, directory: directory}
}

func (p *process) openFile(path string, flags int) *fileagent.File {
	p.t.Helper()
	file, err := p.Open(path, flags)
	require.NoError(p.t, err)
	return file
}

// startWrite returns a handle with unsaved content.
func (p *process) startWrite(path string, flags int, content string) *fileagent.File {
	p.t.Helper()
	file := p.openFile(path, flags)
	require.NoError(p.t, file.WriteAll([]byte(content)))
	return file
}

func (p *process) writeFile(path, content string) {
	p.t.Helper()
	require.NoError(p.t, p.WriteFile(path, []byte(content)))
}

func (p *process) requireContent(path, expected string) {
	p.t.Helper()
	data, err := p.ReadFile(path)
	require.NoError(p.t, errors.Join(err, compareContent(expected, data)))
}

func requireHandleContent(t *testing.T, file *fileagent.File, expected string) {
	t.Helper()
	data, err := file.ReadToEnd(0)
	require.NoError(t, errors.Join(err, compareContent(expected, data)))
}

// tryScript runs a bash script in the test's directory, and returns its output.
func (p *process) tryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), cmp.Or(p.scriptTimeout, conditionTimeout))
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$0"; `+script, p.directory)
	command.WaitDelay = time.Minute
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (p *process) runScript(script string) string {
	p.t.Helper()
	output, err := p.tryScript(script)
	require.NoError(p.t, err)
	return output
}

// runTool runs an administrative command of duplexfs, and returns its JSON output.
func (f *fixture) runTool(arguments ...string) string {
	f.t.Helper()
	output, err := exec.CommandContext(f.t.Context(), f.cluster.Config.Binary, append(arguments, "--json", "--cluster", f.cluster.InfoPath())...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

func (f *fixture) putObject(key, body string) (versionID string) {
	f.t.Helper()
	versionID, err := f.bucket.PutObject(f.t.Context(), key, []byte(body))
	require.NoError(f.t, err)
	return versionID
}

func (f *fixture) deleteObject(key string) (markerID string) {
	f.t.Helper()
	markerID, err := f.bucket.DeleteObject(f.t.Context(), key)
	require.NoError(f.t, err)
	return markerID
}

// importObject puts an object and waits until the mounts have it, without reading it into a cache.
func (f *fixture) importObject(key, body string) {
	f.t.Helper()
	f.putObject(key, body)
	f.waitUntil(func() error {
		stat, err := f.hosts[0].Stat(key)
		if err == nil && stat.Size != int64(len(body)) {
			return fmt.Errorf("%s has size %d, expected %d", key, stat.Size, len(body))
		}
		return err
	})
}

// waitUntil polls until checkCondition returns nil.
func (f *fixture) waitUntil(checkCondition func() error) {
	f.t.Helper()
	err := checkCondition()
	for start := time.Now(); err != nil && time.Since(start) < conditionTimeout; err = checkCondition() {
		time.Sleep(pollInterval)
	}
	require.NoError(f.t, err, "the condition was not met within %s", conditionTimeout)
}

func (f *fixture) waitForObject(key, expected string) {
	f.t.Helper()
	f.waitUntil(func() error {
		data, err := f.bucket.GetObject(f.t.Context(), key, "")
		return errors.Join(err, compareContent(expected, data))
	})
}

// tree maps paths to contents. An empty directory is "name/". The unique part of a conflict copy's
// name is omitted, as in "scan.conflict.pdf". A path after retainedPrefix has the content of one of its retained
// copies. Comparisons ignore the other retained copies; see requireRetainedCopies.
type tree map[string]string

var conflictTagPattern = regexp.MustCompile(`\.conflict-\d{8}T\d{6}Z-[^./]+`)

func normalizeTree(files tree) tree {
	normalized := tree{}
	paths := slices.Sorted(maps.Keys(files))
	for index, path := range paths {
		if isParent := strings.HasSuffix(path, "/") && index+1 < len(paths) && strings.HasPrefix(paths[index+1], path); isParent || path == "" {
			continue
		}
		name := conflictTagPattern.ReplaceAllString(path, ".conflict")
		if _, isTaken := normalized[name]; isTaken {
			name = path
		}
		normalized[name] = abbreviateContent(files[path])
	}
	return normalized
}

func compareTrees(location string, expected, actual tree) error {
	if expected, actual = normalizeTree(expected), normalizeTree(actual); maps.Equal(expected, actual) {
		return nil
	}
	for path, content := range expected {
		if other, exists := actual[path]; exists && other == content {
			delete(expected, path)
			delete(actual, path)
		}
	}
	return fmt.Errorf("%s lacks %q and has unexpected %q", location, expected, actual)
}

func (f *fixture) compareMounts(expected tree) error {
	expected, _ = splitRetainedCopies(expected)
	for index, host := range f.hosts {
		paths, err := host.ListTree(".")
		if err != nil {
			return err
		}
		actual := tree{}
		for _, path := range paths {
			data, err := host.ReadTreeEntry(path)
			if err != nil {
				return err
			}
			actual[path] = string(data)
		}
		if err := compareTrees(fmt.Sprint("host ", index), expected, actual); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) compareBucket(expected tree) error {
	expected, retained := splitRetainedCopies(expected)
	err := f.findRetainedCopies(retained)
	if err != nil {
		return err
	}
	versionsByKey, err := f.bucket.ListVersions(f.t.Context())
	if err != nil {
		return err
	}
	actual := tree{}
	for key, versions := range versionsByKey {
		if current := versions[len(versions)-1]; !current.IsDeleteMarker {
			data, err := f.bucket.GetObject(f.t.Context(), key, current.ID)
			if err != nil {
				return err
			}
			actual[key] = string(data)
		}
	}
	return compareTrees("the bucket", expected, actual)
}

func (f *fixture) compareBothSides(expected tree) error {
	if err := f.compareBucket(expected); err != nil {
		return err
	}
	return f.compareMounts(expected)
}

// waitForTree waits until the bucket and every mount contain exactly expected.
func (f *fixture) waitForTree(expected tree) {
	f.t.Helper()
	f.waitUntil(func() error { return f.compareBothSides(expected) })
}

// readAllVersions returns the bodies that each key has ever had, oldest first.
func (f *fixture) readAllVersions() map[string][]string {
	f.t.Helper()
	versionsByKey, err := f.bucket.ListVersions(f.t.Context())
	require.NoError(f.t, err)
	bodies := map[string][]string{}
	for key, versions := range versionsByKey {
		for _, version := range versions {
			if version.IsDeleteMarker {
				continue
			}
			data, err := f.bucket.GetObject(f.t.Context(), key, version.ID)
			require.NoError(f.t, err)
			if isDirectoryMarker := len(data) == 0 && strings.HasSuffix("/"+key, "/"); !isDirectoryMarker {
				bodies[key] = append(bodies[key], string(data))
			}
		}
	}
	return bodies
}

func (f *fixture) setStoreFaults(faults control.Faults) {
	f.t.Helper()
	f.waitUntil(func() error { return f.cluster.StoreAdmin().SetFaults(context.Background(), faults) })
}

// applyToGateways makes rule the only fault, for the requests of all gateways.
func (f *fixture) applyToGateways(rule control.Rule) {
	f.t.Helper()
	for _, gateway := range f.cluster.Gateways {
		rule.AccessKeys = append(rule.AccessKeys, gateway.AccessKey)
	}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
}

var (
	writeOperations = []string{"PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject", "DeleteObjects"}
	// holdMutexes has a *sync.Mutex for each cluster, because a store has one fault configuration.
	holdMutexes sync.Map
)

// holdExports makes the store delay the gateways' writes below keyPrefix until release is called.
func (f *fixture) holdExports(keyPrefix string) (release func()) {
	f.t.Helper()
	skipOnExternalStore(f.t)
	mutex, _ := holdMutexes.LoadOrStore(f.cluster, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	release = sync.OnceFunc(func() {
		defer mutex.(*sync.Mutex).Unlock()
		f.setStoreFaults(control.Faults{})
		f.waitForHeldRequests(false)
	})
	f.t.Cleanup(release)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + keyPrefix})
	return release
}

func (f *fixture) waitForHeldRequests(isAnyExpected bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		statistics, err := f.cluster.StoreAdmin().GetStatistics(context.Background())
		if err == nil && (statistics.HeldRequests > 0) != isAnyExpected {
			return fmt.Errorf("the store holds %d requests", statistics.HeldRequests)
		}
		return err
	})
}

func generateContent(id payload.WriteID, size int) string { return string(payload.Generate(id, size)) }

func abbreviateContent(content string) string {
	if len(content) <= 80 {
		return content
	}
	return fmt.Sprintf("%d bytes with SHA-256 %x", len(content), sha256.Sum256([]byte(content)))
}

func compareContent(expected string, actual []byte) error {
	if expected != string(actual) {
		return fmt.Errorf("content is %q, expected %q", abbreviateContent(string(actual)), abbreviateContent(expected))
	}
	return nil
}
