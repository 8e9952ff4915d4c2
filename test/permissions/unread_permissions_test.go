package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutKeepsPermissionsThatNoGatewayHasRead(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	directories := []string{"unused", "in-use", "listed-before", "listed-after", "moved"}
	for _, directory := range directories {
		f.PutObject(directory+"/other", "body")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	private := map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600"}
	expected := map[string]string{}
	for _, directory := range directories {
		if directory == "in-use" {
			f.WaitForOutput(f.Hosts[0], "cat in-use/other", "body")
		}
		f.PutObjectWithUserMetadata(directory+"/replaced", "first", private)
		f.PutObjectWithUserMetadata(directory+"/replaced", "second", map[string]string{"file-group": "3000"})
		f.PutObjectWithUserMetadata(directory+"/deleted", "first", private)
		f.DeleteObject(directory + "/deleted")
		if directory == "listed-before" {
			f.RunTool("import", f.Directory+"/"+directory)
		}
		f.PutObject(directory+"/replaced", "third")
		f.PutObject(directory+"/deleted", "second")
		if directory == "listed-before" || directory == "listed-after" {
			f.RunTool("sync", f.Directory+"/"+directory)
		}
		if directory == "moved" {
			f.Hosts[0].RunScript("mv moved renamed")
			directory = "renamed"
			f.WaitForObject("renamed/replaced", "third")
		}
		expected[directory+"/replaced"], expected[directory+"/deleted"] = "1001:3000 600", "0:0 644"
	}
	f.RequirePermissions(expected)
}

func TestLongUnreadHistoryKeepsPermissions(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("unused/private", "first", map[string]string{
		"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600",
	})
	for range 70 {
		f.PutObject("unused/private", "later")
		f.PutObject("unused/plain", "later")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.RequirePermissions(map[string]string{"unused/private": "1001:2000 600", "unused/plain": "0:0 644"})
}
