package permissions

import (
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// waitForLaterStoreTime returns once a gateway's estimate of the store's clock, which has whole seconds, is later than
// the current version of key. It imports nothing.
func waitForLaterStoreTime(f *e2e.Fixture, key string) {
	time.Sleep(time.Until(f.HeadObject(key).LastModified.Add(3 * time.Second)))
}

func TestChangeOfADirectoryLeavesItsObjectsWhetherOrNotAHostHasReadThem(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, scripts := range map[string]struct{ before, after string }{
		"read":          {"ls -lR data", "true"},
		"listed":        {"ls -f data", "true"},
		"unread":        {"true", "true"},
		"listed later":  {"true", "ls -lR data"},
		"renamed later": {"true", "mv data moved && mv moved data"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartClusterWithUnlistedDirectory(t)
			f.PutObjectWithUserMetadata("data/", "", privateMarkerMetadata)
			for _, key := range []string{"data/doc", "data/rewritten", "data/plain/", "data/nested/doc"} {
				f.PutObject(key, "")
			}
			waitForLaterStoreTime(f, "data/nested/doc")
			f.Hosts = []*e2e.Process{f.StartProcess(0)}
			f.Hosts[0].RunScript(scripts.before + "; chown 1002:1002 data; chmod 755 data")
			for _, key := range []string{"data/rewritten", "data/new", "data/later/doc"} {
				f.PutObject(key, "body")
			}
			f.WaitForOutput(f.Hosts[0], "cat data/new data/later/doc", "bodybody")
			f.Hosts[0].RunScript(scripts.after)
			f.WaitForOutput(f.Hosts[0], "cat data/rewritten", "body")
			f.RequirePermissions(map[string]string{
				"data/doc": "1001:1001 600", "data/rewritten": "1001:1001 600", "data/plain": "1001:1001 700",
				"data/nested": "1001:1001 700", "data/nested/doc": "1001:1001 600",
				"data/new": "1002:1002 644", "data/later": "1002:1002 755", "data/later/doc": "1002:1002 644",
			})
		})
	}
}

func TestUnreadObjectsOfALargeDirectoryKeepThePermissionsOfTheirTime(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartClusterWithUnlistedDirectory(t)
	for range 130 { // A lookup lists no directory with more versions.
		f.PutObject("data/filler", "")
	}
	for _, step := range []struct{ key, owner string }{{"data/year/first", "1001"}, {"data/year/second", "1002"}} {
		for range 130 {
			f.PutObject(step.key, "")
		}
		waitForLaterStoreTime(f, step.key)
		f.Hosts = []*e2e.Process{f.StartProcess(0)}
		f.Hosts[0].RunScript("chown " + step.owner + " data")
	}
	f.PutObject("data/year/third", "")
	f.WaitForOutput(f.Hosts[0], "stat -c %u data/year/third", "1002")
	f.RequirePermissions(map[string]string{
		"data/filler": "0:0 644", "data/year": "0:0 755", "data/year/first": "0:0 644", "data/year/second": "1001:0 644",
	})
}
