package fuse

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// leaseIdleTime exceeds the last periodic round of an idle host and the lease that it has renewed.
const leaseIdleTime = 2*dirlease.RoundInterval + dirlease.Duration

// requestCounts has the gateways' counters of calls by method, and "commands" and "HeadObject".
type requestCounts map[string]int

func readRequestCounts(f *e2e.Fixture) requestCounts {
	counts := requestCounts{}
	for _, requests := range f.GetStoreStatistics().Requests {
		counts["HeadObject"] += int(requests["HeadObject"])
	}
	for _, gateway := range f.Cluster.Gateways {
		response, err := http.Get("http://" + gateway.DebugAddress + "/metrics")
		require.NoError(f.T, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(f.T, errors.Join(err, response.Body.Close()))
		for line := range strings.Lines(string(metrics)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			count, _ := strconv.Atoi(value)
			if method, isCall := strings.CutPrefix(name, `duplexfs_rpc_requests_total{method="`); isCall {
				counts[strings.TrimSuffix(method, `"}`)] += count
			} else if name == "duplexfs_mount_commands_total" {
				counts["commands"] += count
			}
		}
	}
	return counts
}

// countRequests returns the requests that were served during run.
func countRequests(f *e2e.Fixture, run func() error) requestCounts {
	before := readRequestCounts(f)
	require.NoError(f.T, run())
	counts := readRequestCounts(f)
	for name := range counts {
		if counts[name] -= before[name]; counts[name] == 0 {
			delete(counts, name)
		}
	}
	return counts
}

// countRoundTrips counts the requests that wait for each other. A page can overlap a lookup, and an early check
// overlaps one together with its requests to the bucket, of which a rename has two.
// All renewals of an idle host add one round trip.
func (c requestCounts) countRoundTrips() int {
	overlappedCount := c["mount.check_early"]
	if c["mount.create"] == 0 { // A temporary file has no object to check.
		overlappedCount += min(c["mount.check_early"], c["mount.rename"])
	}
	count := max(c["mount.lookup"], c["mount.lease_page"]) + max(0, c["HeadObject"]-overlappedCount)
	for _, name := range []string{
		"mount.lookup_file", "mount.get_file", "mount.read_directory", "mount.read_extent", "mount.create",
		"mount.save", "mount.set_lock", "mount.rename", "mount.remove", "mount.mutate_with_page", "commands",
		"resolver.resolve_name", "shard.execute",
	} {
		count += c[name]
	}
	return count
}

func saveAndKeepOpen(host *e2e.Process, path string, flags int, isLocked bool) error {
	file := host.OpenFile(path, flags)
	if isLocked {
		require.NoError(host.T, file.Lock(fileagent.Lock{Kind: fileagent.Flock}))
		_, err := file.ReadToEnd(0)
		require.NoError(host.T, err)
	}
	return errors.Join(file.WriteAll([]byte("new")), file.Sync())
}

// The host has used the directories above each claim, but not the claim. Background work and a page that expires on a
// busy machine only add requests, so one sample within the target proves it.
func TestActionsMeetTheirRoundTripTargets(t *testing.T) {
	f := e2e.StartDistantGateways(t)
	maker, host := f.Hosts[0], f.Hosts[1]
	getStat := func(claim string) error {
		_, err := host.Stat(claim + "/scan")
		return err
	}
	rename := func(claim string) error { return host.Rename(claim+"/scan", claim+"/old") }
	create := func(claim string) error {
		return saveAndKeepOpen(host, claim+"/new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, false)
	}
	f.ImportObject("north/2027/first/scan", "old")
	claimCount := 0
	for _, action := range []struct {
		name     string
		target   int
		idleTime time.Duration
		run      func(claim string) error
	}{
		{"stat", 1, 0, getStat},
		{"stat on an idle host", 1, leaseIdleTime, getStat},
		{"list", 1, 0, func(claim string) error {
			_, err := host.TryScript("exec ls -U " + claim)
			return err
		}},
		{"read", 2, 0, func(claim string) error {
			_, err := host.ReadFile(claim + "/scan")
			return err
		}},
		{"rename", 3, 0, rename},
		{"rename on an idle host", 3, leaseIdleTime, rename},
		{"unlink", 3, 0, func(claim string) error { return host.Unlink(claim + "/scan") }},
		{"create", 6, 0, create},
		{"locked edit", 6, 0, func(claim string) error {
			return saveAndKeepOpen(host, claim+"/scan", os.O_RDWR, true)
		}},
		{"replace", 9, 0, func(claim string) error {
			return errors.Join(create(claim), host.Rename(claim+"/new", claim+"/scan"))
		}},
	} {
		f.WaitUntil(func() error {
			claimCount++
			claim := fmt.Sprint("north/2027/", claimCount)
			f.ImportObject(claim+"/scan", "old")
			_, err := maker.ReadDirectory(claim)
			require.NoError(t, errors.Join(err, getStat("north/2027/first")))
			time.Sleep(action.idleTime)
			counts := countRequests(f, func() error { return action.run(claim) })
			t.Log(action.name, counts)
			if count := counts.countRoundTrips(); count > action.target {
				return fmt.Errorf("%s took %d round trips, expected %d: %v", action.name, count, action.target, counts)
			}
			return nil
		})
	}
}

func TestEarlyChecksSeeObjectWritesThatPrecedeTheirCalls(t *testing.T) {
	f := e2e.StartDistantGateways(t)
	host := f.Hosts[1]
	for _, claim := range []string{"first", "unused", "used", "edited"} {
		f.ImportObject("claims/"+claim+"/scan", "old")
	}
	f.RunTool("sync", f.Directory)
	host.RequireContent("claims/used/scan", "old")
	host.RequireContent("claims/first/scan", "old")
	// This rename fails in the kernel after its lookups, and its check must not serve the next one.
	host.RunScript("mkdir claims/used/directory")
	require.ErrorIs(t, host.Rename("claims/used/scan", "claims/used/directory"), syscall.EISDIR)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.DeleteObject("claims/used/scan")
	f.DeleteObject("claims/unused/scan")
	f.PutObject("claims/edited/scan", "new")
	counts := countRequests(f, func() error {
		for _, claim := range []string{"used", "unused"} {
			require.ErrorIs(t, host.Rename("claims/"+claim+"/scan", "claims/"+claim+"/renamed"), syscall.ENOENT, claim)
		}
		content, err := host.OpenFile("claims/edited/scan", os.O_RDWR).ReadToEnd(0)
		require.Equal(t, "new", string(content))
		return err
	})
	require.Positive(t, counts["mount.check_early"])
}

// The first page arrives with the lookup of the directory, and each later one before its first name is needed.
func TestLongListingLooksUpNoFileAtTheGateway(t *testing.T) {
	const fileCount, maxLookupCount = 300, 2
	f := e2e.StartDistantGateways(t)
	f.Hosts[0].RunScript(fmt.Sprintf("mkdir claim && cd claim && seq %d | xargs -P 8 -n 10 touch", fileCount))
	f.WaitUntil(func() error {
		time.Sleep(leaseIdleTime)
		counts := countRequests(f, func() error {
			_, err := f.Hosts[1].TryScript("LC_ALL=C exec ls -l claim")
			return err
		})
		if count := counts["mount.lookup"]; count > maxLookupCount {
			return fmt.Errorf("ls -l sent %d lookups, expected at most %d: %v", count, maxLookupCount, counts)
		}
		return nil
	})
}

// Each call gets a page of one name together with the lookup of its directory, which the host has not used.
func TestFirstCallInADirectorySeesEveryChangeThatHasReturned(t *testing.T) {
	e2e.StartDistantGateways(t).RunPython(`
for index in range(12):
    path = "claims/%d/scan" % index
    os.makedirs(remote + os.path.dirname(path))
    write_file(remote + path, b"old")
    if index % 3 == 0:
        os.unlink(remote + path)
        require_equal(os.path.exists(local + path), False)
        write_file(remote + path, b"newer")
    elif index % 3 == 1:
        require_equal(os.stat(local + path).st_size, 3)
        write_file(remote + path, b"newer")
    else:
        require_equal(os.path.exists(local + path + ".absent"), False)
        require_equal(os.stat(local + path).st_size, 3)
        require_equal(os.listdir(local + os.path.dirname(path)), ["scan"])
        write_file(remote + path, b"newer")
    require_equal(read_file(local + path), b"newer")`)
}
