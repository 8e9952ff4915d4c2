package e2e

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
	// ConditionTimeout is the limit of P3.
	ConditionTimeout = 60 * time.Second
	PollInterval     = 100 * time.Millisecond
)

// Fixture is the directory of one test. All paths and keys are relative to it.
//
// The test process itself opens nothing on a mount: a fork would flush such a descriptor, and block
// all tests while that mount is paused.
type Fixture struct {
	T         *testing.T
	Cluster   *devcluster.Cluster
	Directory string
	Bucket    *s3client.Client
	// Hosts has one process on each of the cluster's initial mounts.
	Hosts []*Process
}

func NewFixture(t *testing.T, cluster *devcluster.Cluster) *Fixture {
	directory := fmt.Sprintf("%s-%08x", strings.ReplaceAll(t.Name(), "/", "-"), rand.Uint32())
	f := &Fixture{T: t, Cluster: cluster, Bucket: s3client.New(&cluster.Info, directory+"/")}
	creator := f.StartProcess(0)
	require.NoError(t, creator.Mkdir(directory))
	creator.Stop()
	f.Directory = directory
	for host := range cluster.Info.Mounts {
		f.Hosts = append(f.Hosts, f.StartProcess(host))
	}
	return f
}

// Process is a program on one host. Its own methods fail the test on an error, unless their names
// begin with Try. Those of the embedded agent return the error.
type Process struct {
	*fileagent.Agent
	T         *testing.T
	Directory string
	// ScriptTimeout replaces ConditionTimeout for scripts, unless it is 0.
	ScriptTimeout time.Duration
}

func (f *Fixture) StartProcess(host int) *Process {
	return f.StartProcessOnMount(f.Cluster.Info.Mounts[host].Path)
}

func (f *Fixture) StartProcessOnMount(mountPath string) *Process {
	directory := filepath.Join(mountPath, f.Directory)
	var agent *fileagent.Agent
	f.WaitUntil(func() (err error) {
		agent, err = fileagent.Start(directory)
		return err
	})
	f.T.Cleanup(agent.Stop)
	return &Process{Agent: agent, T: f.T, Directory: directory}
}

func (p *Process) OpenFile(path string, flags int) *fileagent.File {
	p.T.Helper()
	file, err := p.Open(path, flags)
	require.NoError(p.T, err)
	return file
}

// StartWrite returns a handle with unsaved content.
func (p *Process) StartWrite(path string, flags int, content string) *fileagent.File {
	p.T.Helper()
	file := p.OpenFile(path, flags)
	require.NoError(p.T, file.WriteAll([]byte(content)))
	return file
}

func (p *Process) MustWriteFile(path, content string) {
	p.T.Helper()
	require.NoError(p.T, p.WriteFile(path, []byte(content)))
}

func (p *Process) RequireContent(path, expected string) {
	p.T.Helper()
	data, err := p.ReadFile(path)
	require.NoError(p.T, errors.Join(err, CompareContent(expected, data)))
}

func RequireHandleContent(t *testing.T, file *fileagent.File, expected string) {
	t.Helper()
	data, err := file.ReadToEnd(0)
	require.NoError(t, errors.Join(err, CompareContent(expected, data)))
}

// TryScript runs a bash script in the test's directory, and returns its output.
func (p *Process) TryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(p.T.Context(), cmp.Or(p.ScriptTimeout, ConditionTimeout))
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$0"; `+script, p.Directory)
	command.WaitDelay = time.Minute
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (p *Process) RunScript(script string) string {
	p.T.Helper()
	output, err := p.TryScript(script)
	require.NoError(p.T, err)
	return output
}

// RunTool runs an administrative command of duplexfs, and returns its JSON output.
func (f *Fixture) RunTool(arguments ...string) string {
	f.T.Helper()
	output, err := f.TryTool(arguments...)
	require.NoError(f.T, err, output)
	return output
}

// TryTool returns the standard output and the standard error of a command of duplexfs.
func (f *Fixture) TryTool(arguments ...string) (string, error) {
	output, err := exec.CommandContext(f.T.Context(), f.Cluster.Config.Binary,
		append(arguments, "--json", "--cluster", f.Cluster.InfoPath())...).CombinedOutput()
	return string(output), err
}

func (f *Fixture) PutObject(key, body string) (versionID string) {
	f.T.Helper()
	versionID, err := f.Bucket.PutObject(f.T.Context(), key, []byte(body))
	require.NoError(f.T, err)
	return versionID
}

func (f *Fixture) DeleteObject(key string) (markerID string) {
	f.T.Helper()
	markerID, err := f.Bucket.DeleteObject(f.T.Context(), key)
	require.NoError(f.T, err)
	return markerID
}

// ImportObject puts an object and waits until the mounts have it, without reading it into a cache.
func (f *Fixture) ImportObject(key, body string) {
	f.T.Helper()
	f.PutObject(key, body)
	f.WaitUntil(func() error {
		stat, err := f.Hosts[0].Stat(key)
		if err == nil && stat.Size != int64(len(body)) {
			return fmt.Errorf("%s has size %d, expected %d", key, stat.Size, len(body))
		}
		return err
	})
}

// WaitUntil polls until checkCondition returns nil.
func (f *Fixture) WaitUntil(checkCondition func() error) {
	f.T.Helper()
	err := checkCondition()
	for start := time.Now(); err != nil && time.Since(start) < ConditionTimeout; err = checkCondition() {
		time.Sleep(PollInterval)
	}
	require.NoError(f.T, err, "the condition was not met within %s", ConditionTimeout)
}

func (f *Fixture) WaitForObject(key, expected string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		data, err := f.Bucket.GetObject(f.T.Context(), key, "")
		return errors.Join(err, CompareContent(expected, data))
	})
}

// Tree maps paths to contents. An empty directory is "name/". The unique part of a conflict copy's
// name is omitted, as in "scan.conflict.pdf". A path after RetainedPrefix has the content of one of its retained
// copies. Comparisons ignore the other retained copies; see RequireRetainedCopies.
type Tree map[string]string

var conflictTagPattern = regexp.MustCompile(`\.conflict-\d{8}T\d{6}Z-[^./]+`)

func normalizeTree(files Tree) Tree {
	normalized := Tree{}
	paths := slices.Sorted(maps.Keys(files))
	for index, path := range paths {
		if isParent := strings.HasSuffix(path, "/") && index+1 < len(paths) &&
			strings.HasPrefix(paths[index+1], path); isParent || path == "" {
			continue
		}
		name := conflictTagPattern.ReplaceAllString(path, ".conflict")
		if _, isTaken := normalized[name]; isTaken {
			name = path
		}
		normalized[name] = AbbreviateContent(files[path])
	}
	return normalized
}

func compareTrees(location string, expected, actual Tree) error {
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

func (f *Fixture) CompareMounts(expected Tree) error {
	expected, _ = splitRetainedCopies(expected)
	for index, host := range f.Hosts {
		paths, err := host.ListTree(".")
		if err != nil {
			return err
		}
		actual := Tree{}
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

func (f *Fixture) CompareBucket(expected Tree) error {
	expected, retained := splitRetainedCopies(expected)
	err := f.findRetainedCopies(retained)
	if err != nil {
		return err
	}
	versionsByKey, err := f.Bucket.ListVersions(f.T.Context())
	if err != nil {
		return err
	}
	actual := Tree{}
	for key, versions := range versionsByKey {
		if current := versions[len(versions)-1]; !current.IsDeleteMarker {
			data, err := f.Bucket.GetObject(f.T.Context(), key, current.ID)
			if err != nil {
				return err
			}
			actual[key] = string(data)
		}
	}
	return compareTrees("the bucket", expected, actual)
}

func (f *Fixture) CompareBothSides(expected Tree) error {
	if err := f.CompareBucket(expected); err != nil {
		return err
	}
	return f.CompareMounts(expected)
}

// WaitForTree waits until the bucket and every mount contain exactly expected.
func (f *Fixture) WaitForTree(expected Tree) {
	f.T.Helper()
	f.WaitUntil(func() error { return f.CompareBothSides(expected) })
}

// ReadAllVersions returns the bodies that each key has ever had, oldest first.
func (f *Fixture) ReadAllVersions() map[string][]string {
	f.T.Helper()
	versionsByKey, err := f.Bucket.ListVersions(f.T.Context())
	require.NoError(f.T, err)
	bodies := map[string][]string{}
	for key, versions := range versionsByKey {
		for _, version := range versions {
			if version.IsDeleteMarker {
				continue
			}
			data, err := f.Bucket.GetObject(f.T.Context(), key, version.ID)
			require.NoError(f.T, err)
			if isDirectoryMarker := len(data) == 0 && strings.HasSuffix("/"+key, "/"); !isDirectoryMarker {
				bodies[key] = append(bodies[key], string(data))
			}
		}
	}
	return bodies
}

func (f *Fixture) SetStoreFaults(faults control.Faults) {
	f.T.Helper()
	f.WaitUntil(func() error { return f.Cluster.StoreAdmin().SetFaults(context.Background(), faults) })
}

// ApplyToGateways makes rule the only fault, for the requests of all gateways.
func (f *Fixture) ApplyToGateways(rule control.Rule) {
	f.T.Helper()
	for _, gateway := range f.Cluster.Gateways {
		rule.AccessKeys = append(rule.AccessKeys, gateway.AccessKey)
	}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
}

var (
	WriteOperations = []string{"PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject", "DeleteObjects"}
	// holdMutexes has a *sync.Mutex for each cluster, because a store has one fault configuration.
	holdMutexes sync.Map
)

// HoldExports makes the store delay the gateways' writes below keyPrefix until release is called.
func (f *Fixture) HoldExports(keyPrefix string) (release func()) {
	f.T.Helper()
	SkipOnExternalStore(f.T)
	mutex, _ := holdMutexes.LoadOrStore(f.Cluster, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	release = sync.OnceFunc(func() {
		defer mutex.(*sync.Mutex).Unlock()
		f.SetStoreFaults(control.Faults{})
		f.WaitForHeldRequests(false)
	})
	f.T.Cleanup(release)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: WriteOperations, KeyPrefix: f.Bucket.Prefix + keyPrefix,
	})
	return release
}

func (f *Fixture) WaitForHeldRequests(isAnyExpected bool) {
	f.T.Helper()
	f.WaitUntil(func() error {
		statistics, err := f.Cluster.StoreAdmin().GetStatistics(context.Background())
		if err == nil && (statistics.HeldRequests > 0) != isAnyExpected {
			return fmt.Errorf("the store holds %d requests", statistics.HeldRequests)
		}
		return err
	})
}

func GenerateContent(id payload.WriteID, size int) string { return string(payload.Generate(id, size)) }

func AbbreviateContent(content string) string {
	if len(content) <= 80 {
		return content
	}
	return fmt.Sprintf("%d bytes with SHA-256 %x", len(content), sha256.Sum256([]byte(content)))
}

func CompareContent(expected string, actual []byte) error {
	if expected != string(actual) {
		return fmt.Errorf("content is %q, expected %q", AbbreviateContent(string(actual)), AbbreviateContent(expected))
	}
	return nil
}
